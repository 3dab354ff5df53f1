package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// C140. The books part from the shards while a read waits for one of those, as they do if a shard misses a change of product.
func TestAnAnswerGoesByTheProductThatIsSoldOnceTheShardsHaveAnswered(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		sold := must(w.Contract(w.ctx)).Contract
		sold.Product = contract.Droop
		must(w.SetContract(w.ctx, sold))
		from := time.Now()
		w.live(w.armedFleet(), 2*lease)
		groups := must(w.Cluster(w.ctx)).Groups
		leader := *groups[topology.Fleet].Leader
		read := func() (sum unit.Watts) {
			for _, h := range must(w.At(leader-1).Availability(w.ctx, from, time.Now())) {
				sum += h.Mean
			}
			return sum
		}
		asDroop := read()
		for _, g := range groups {
			if *g.Leader != leader {
				w.bench.Net.SetDistance(topology.NodeID(*g.Leader), topology.NodeID(leader), 400*time.Millisecond)
				break
			}
		}
		answer := make(chan unit.Watts)
		go func() { answer <- read() }()
		time.Sleep(50 * time.Millisecond)
		w.ok(w.authority.At(leader-1).DeclareSale(w.ctx, api.Declaration{From: from, To: time.Now(), Product: contract.Static, Share: 2 * share, Sustain: 900, Reason: "it was static"}))
		declared := time.Now()
		if asStatic := <-answer; asDroop == 0 || asStatic > asDroop/4 {
			w.Errorf("%v after static was declared, plans that count for %d W under droop count for %d W", time.Since(declared), asDroop, asStatic)
		}
	})
}
