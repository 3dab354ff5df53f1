// Command pacing is a model of a storm on links that homes and nodes share. It ranks ways to pace one: see journal/reminders.md.
//
//	go run ./experiments/pacing today window,timer=0.9,ack=1 turns,ack=1.5
//
// Each argument is a design. It prints p99, the p99 of "saved" and the packets that a home sends, as means of three seeds.
package main

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

var worlds = []world{
	{name: "dead", nodes: 7, homes: 3500, rate: 490, believed: 1, gone: 1},
	{name: "dead, doubting", nodes: 7, homes: 3500, rate: 490, believed: 0.8, gone: 1},
	{name: "dead, hopeful", nodes: 7, homes: 3500, rate: 490, believed: 1.3, gone: 1},
	{name: "killed", nodes: 7, homes: 3500, rate: 490, believed: 1, killed: 1},
	{name: "slow 50%", nodes: 7, homes: 3500, rate: 490, believed: 1, slow: 0.5},
	{name: "slow 25%", nodes: 7, homes: 3500, rate: 490, believed: 1, slow: 0.25},
	{name: "site", nodes: 7, homes: 3500, rate: 650, believed: 1, killed: 3},
	{name: "thousand", nodes: 5, homes: 3500, rate: 750, believed: 2.5},
	{name: "large", nodes: 6, homes: 4500, rate: 375, believed: 1},
	{name: "large, site", nodes: 6, homes: 4500, rate: 375, believed: 1, killed: 2},
	{name: "collapse", nodes: 6, homes: 4200, rate: 250, believed: 1.4, killed: 2},
}

var usual = design{
	// The first timer is timer × the forecast + plus − spared × the spread, up to cap. spread is a part of the forecast.
	"timer": 0.7, "plus": -0.45, "spared": 1.0 / 3, "cap": 6, "scatter": 1,
	// Waits double after steady resends. With same the first goes to the same gateway, and with away none does.
	"steady": 2,
	// With window, replies wait for room, which is steered towards a queue of target. With valve, they leave with a turn so long before the timer.
	"target": 0.12, "response": 1,
	// With turns, an acknowledgement is booked turn packets after the last, and after reply packets for each report.
	"turn": 2.6, "reply": 1.3,
	// An acknowledgement's timer is ack + ackq × the queue, or end after the storm's measured end.
	"ackq": 0, "ackcap": 7, "ends": 1, "nudgeq": 1,
	// With receipt, a report that is expected to take so many timers gets one. It takes trips × the queue, and each packets for each report before it.
	"trips": 1, "each": 3.3, "stretch": 1.2, "longest": 20,
}

func parse(text string) design {
	d := maps.Clone(usual)
	for pair := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(pair, "=")
		var err error
		if d[name], err = strconv.ParseFloat(value, 64); err != nil {
			d[name] = 1
		}
	}
	return d
}

// judge plays a design in every world. Its score is the geometric mean of the waits.
func judge(d design, seeds uint64) (means []result, score float64) {
	var plays errgroup.Group
	means = make([]result, len(worlds))
	for i, w := range worlds {
		plays.Go(func() error {
			for seed := range seeds {
				r, mean, n := play(w, d, seed), &means[i], float64(seeds)
				*mean = result{mean.wait + r.wait/n, mean.saved + r.saved/n, mean.sent + r.sent/n}
			}
			return nil
		})
	}
	_ = plays.Wait() // none fails
	for _, r := range means {
		score += math.Log(r.wait) / float64(len(means))
	}
	return means, math.Exp(score)
}

// tune climbs from a design, changing only the settings that its text names with a value.
func tune(text string, steps int) string {
	_, best := judge(parse(text), 1)
	for range steps {
		pairs := strings.Split(text, ",")
		for i, pair := range pairs {
			if name, _, valued := strings.Cut(pair, "="); valued && rand.IntN(3) == 0 {
				pairs[i] = fmt.Sprintf("%s=%.2f", name, parse(pair)[name]*math.Exp(0.25*rand.NormFloat64()))
			}
		}
		if _, score := judge(parse(strings.Join(pairs, ",")), 1); score < best {
			text, best = strings.Join(pairs, ","), score
		}
	}
	return text
}

func main() {
	steps := flag.Int("tune", 0, "how many changes to try in each design")
	seeds := flag.Uint64("seeds", 2, "how many storms to play in each world")
	flag.Parse()
	for _, w := range worlds {
		fmt.Printf("%-15s", w.name)
	}
	fmt.Println()
	for _, text := range flag.Args() {
		if *steps > 0 {
			text = tune(text, *steps)
		}
		means, score := judge(parse(text), *seeds)
		for _, r := range means {
			fmt.Printf("%4.1f %4.1f %3.1f  ", r.wait, r.saved, r.sent)
		}
		fmt.Printf("%4.1f %s\n", score, text)
	}
}
