// Command resends models a storm at five doors, to rank the rules for resending
// before any is built. Each node is one server with a queue. journal/resends.md
// has the results.
//
// It plays each policy in a few named worlds, and then in worlds drawn at random,
// where it prints how far each policy falls behind the best.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// Times are in seconds. The costs are those of a node with 48,000 homes.
type world struct {
	name        string
	rtt, rttP99 float64
	loss, burst float64
	packet      float64 // to take a packet in, or send one
	request     float64 // to commit and apply a request
	commit      float64 // the delay of a commit
	dead        int     // doors that die as the storm begins
	size        float64 // the homes of a node, over 48,000. The timers grow with it.
}

type policy struct {
	name string
	// timer is the wait before the first resend. If fitted, it is at least the time that a door needs for its reports.
	timer  float64
	fitted bool
	// steady is how many waits pass before they start to grow, each by the factor growth.
	steady int
	growth float64
	// homeEvery says that every so many sends go to the first door. Zero visits all doors in turn.
	homeEvery int
	// leaveAfter, unless zero, is the delay beyond which a door leaves a resend to the first door, if that is up.
	leaveAfter float64
	// told says that a reply names its own delay as the next timer.
	told bool
	// turns spreads the first sends over the time that a door truly needs.
	turns bool
	// receipts says that a late door answers a copy by naming its delay.
	receipts bool
}

var policies = []policy{
	{name: "before: all doors in turn, 300 ms", timer: 0.3, steady: 1, growth: 1.5},
	{name: "  with the timer told the true rate", timer: 0.3, fitted: true, steady: 1, growth: 1.5},
	{name: "turns at the true rate", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2, turns: true},
	{name: "first door every other time, 400 ms", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2},
	{name: "  and a late door defers to it", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15},
	{name: "  and replies name their delay: chosen", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true},
	{name: "chosen, but 300 ms", timer: 0.3, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true},
	{name: "chosen, but 500 ms", timer: 0.5, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true},
	{name: "chosen, but waits grow by half", timer: 0.4, steady: 1, growth: 1.5, homeEvery: 2, leaveAfter: 0.15, told: true},
	{name: "chosen, but five waits are equal", timer: 0.4, steady: 5, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true},
	{name: "chosen, but all doors in turn", timer: 0.4, steady: 1, growth: 1.3, leaveAfter: 0.15, told: true},
	{name: "chosen, but a door always defers", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 1e-9, told: true},
	{name: "chosen, with receipts", timer: 0.4, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true, receipts: true},
	{name: "chosen, told the true rate", timer: 0.4, fitted: true, steady: 1, growth: 1.3, homeEvery: 2, leaveAfter: 0.15, told: true},
}

var named = []world{
	{"home 1", 0.12, 0.9, 0.01, 0, 3e-6, 12e-6, 0.04, 0, 1},
	{"home 1 kill", 0.12, 0.9, 0.01, 0, 3e-6, 12e-6, 0.04, 1, 1},
	{"field 1", 0.12, 0.9, 0.01, 2, 3e-6, 12e-6, 0.04, 0, 1},
	{"field 1 kill", 0.12, 0.9, 0.01, 2, 3e-6, 12e-6, 0.04, 1, 1},
	{"field 4", 0.12, 0.9, 0.01, 2, 0.8e-6, 3e-6, 0.04, 0, 1},
	{"zone lost", 0.12, 0.9, 0.01, 2, 0.8e-6, 3e-6, 0.1, 2, 1},
	{"slow net", 0.001, 0.001, 0, 0, 4e-6, 0, 0.04, 0, 1},
	{"growth", 0.12, 0.9, 0.01, 0, 13e-6, 0, 0.06, 0, 3.33},
}

func drawWorld(r *rand.Rand) world {
	between := func(least, most float64) float64 { return least * math.Pow(most/least, r.Float64()) }
	w := world{rtt: between(0.02, 0.3), loss: between(0.001, 0.03), commit: between(0.02, 0.15), dead: r.IntN(3), size: 1}
	w.rttP99 = w.rtt * between(2, 8)
	w.burst = float64(r.IntN(2)) * between(0.3, 3)
	w.request = between(2e-6, 30e-6)
	w.packet = w.request * between(0.1, 0.5)
	return w
}

func main() {
	draws := flag.Int("draws", 40, "how many worlds to draw at random")
	flag.Parse()
	worlds := slices.Clone(named)
	random := rand.New(rand.NewPCG(1, 2))
	for range *draws {
		worlds = append(worlds, drawWorld(random))
	}
	results := make([][]result, len(worlds))
	var all sync.WaitGroup
	for i, w := range worlds {
		all.Go(func() {
			for _, p := range policies {
				results[i] = append(results[i], play(w, p, uint64(i)))
			}
		})
	}
	all.Wait()

	fmt.Printf("%-38s", "p99, s (work over the least)")
	for _, w := range named {
		fmt.Printf("%13s", w.name)
	}
	fmt.Println("   at random, over the best: median, worst")
	for j, p := range policies {
		fmt.Printf("%-38s", p.name)
		for _, r := range results[:len(named)] {
			fmt.Printf("  %5.2f (%.1f)", r[j].p99, r[j].work)
		}
		var ratios []float64
		for _, r := range results[len(named):] {
			best := math.Inf(1)
			for _, other := range r {
				best = min(best, other.p99)
			}
			ratios = append(ratios, r[j].p99/best)
		}
		if slices.Sort(ratios); len(ratios) > 0 {
			fmt.Printf("   %.2f, %.2f", ratios[len(ratios)/2], ratios[len(ratios)-1])
		}
		fmt.Println()
	}
}
