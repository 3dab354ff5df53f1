// Command resends models a storm at five gateways, to rank the rules for resending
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
	dead        int     // gateways that die as the storm begins
	size        float64 // the homes of a node, over 48,000
	cores       float64 // that a node seems to have
}

type order int

const (
	inOrder order = iota
	reportsFirst
	acksFirst
	newestFirst
)

type policy struct {
	name string
	// timer is the wait before the first resend; zero goes by the crowd and the cores.
	// If fitted, it is the time that a gateway truly needs for its reports.
	timer  float64
	fitted bool
	growth float64 // of each wait over the last
	// returns is how many extra turns the first gateway gets.
	returns int
	// leaveAfter, unless zero, is the delay beyond which a gateway defers to the first gateway, if that is up.
	leaveAfter float64
	// told says that a reply's own delay lengthens the next timer.
	told bool
	// turns spreads the first sends over the time that a gateway truly needs.
	turns bool
	// receipts says that a late gateway answers a copy by naming its delay.
	receipts bool
	order    order
	// steady is how many resends later the wait begins to grow.
	steady int
	// quick says that the wait before an extra turn of the first gateway is a quarter as long.
	quick bool
	// ackTimer, unless zero, is the longest first wait of an acknowledgement.
	ackTimer float64
}

var chosen = policy{name: "chosen", growth: 4.0 / 3, returns: 2, leaveAfter: 0.25, told: true}

func but(name string, change func(*policy)) policy {
	p := chosen
	p.name = "  " + name
	change(&p)
	return p
}

var policies = []policy{
	{name: "before, with a timer of 300 ms", timer: 0.3, growth: 1.5},
	{name: "before, told the true rate", fitted: true, growth: 1.5},
	chosen,
	but("no gateway defers", func(p *policy) { p.leaveAfter = 0 }),
	but("a gateway always defers", func(p *policy) { p.leaveAfter = 1e-9 }),
	but("no extra turns", func(p *policy) { p.returns = 0 }),
	but("always 400 ms", func(p *policy) { p.timer, p.told = 0.4, false }),
	but("replies name no delay", func(p *policy) { p.told = false }),
	but("waits grow by half", func(p *policy) { p.growth = 1.5 }),
	but("receipts for copies", func(p *policy) { p.receipts = true }),
	but("reports first", func(p *policy) { p.order = reportsFirst }),
	but("acknowledgements first", func(p *policy) { p.order = acksFirst }),
	but("turns at the true rate", func(p *policy) { p.turns = true }),
	but("told the true rate", func(p *policy) { p.fitted = true }),
	but("newest first", func(p *policy) { p.order = newestFirst }),
	but("  and steady waits", func(p *policy) { p.order, p.steady = newestFirst, 3 }),
	but("  and quick extra turns", func(p *policy) { p.order, p.steady, p.quick = newestFirst, 3, true }),
	but("  and 1.2 s for an acknowledgement", func(p *policy) { p.order, p.steady, p.quick, p.ackTimer = newestFirst, 3, true, 1.2 }),
}

var named = []world{
	{"home 1", 0.12, 0.9, 0.01, 0, 3e-6, 12e-6, 0.04, 0, 1, 1},
	{"home 1 kill", 0.12, 0.9, 0.01, 0, 3e-6, 12e-6, 0.04, 1, 1, 1},
	{"field 1", 0.12, 0.9, 0.01, 2, 3e-6, 12e-6, 0.04, 0, 1, 1},
	{"starved", 0.12, 0.9, 0.01, 2, 3e-6, 12e-6, 0.04, 0, 1, 4},
	{"field 4", 0.12, 0.9, 0.01, 2, 0.8e-6, 3e-6, 0.04, 0, 1, 4},
	{"zone lost", 0.12, 0.9, 0.01, 2, 0.8e-6, 3e-6, 0.1, 2, 1, 4},
	{"slow net", 0.001, 0.001, 0, 0, 4e-6, 0, 0.04, 0, 1, 4},
	{"growth", 0.12, 0.9, 0.01, 0, 13e-6, 0, 0.06, 0, 3.33, 4},
}

func drawWorld(r *rand.Rand) world {
	between := func(least, most float64) float64 { return least * math.Pow(most/least, r.Float64()) }
	w := world{rtt: between(0.02, 0.3), loss: between(0.001, 0.03), commit: between(0.02, 0.15), dead: r.IntN(3), size: 1}
	w.cores = float64(int(1) << r.IntN(3)) // which says nothing of its speed
	w.rttP99 = w.rtt * between(2, 8)
	w.burst = float64(r.IntN(2)) * between(0.3, 3)
	w.request = between(2e-6, 30e-6)
	w.packet = w.request * between(0.1, 0.5)
	return w
}

func main() {
	draws := flag.Int("draws", 24, "how many worlds to draw at random")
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
