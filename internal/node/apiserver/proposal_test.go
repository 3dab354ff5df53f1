package apiserver_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

// A majority of the coast's shard is cut off just as it has heard of a smaller share, and before it can say so.
func TestAShardThatHoldsAnUnrecordedShareSaysSoAndGetsItsOwnBack(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		w.bench.Net.SetDelay(20 * time.Millisecond)
		far, outsider := w.coastsMajority()
		near, sold := w.At(outsider-1), must(w.Contract(w.ctx)).Contract
		sold.Shares["coast"] = share.Percent(60)
		answer := make(chan error, 1)
		go func() {
			_, err := near.SetContract(w.ctx, sold)
			answer <- err
		}()
		for _, node := range far {
			for w.nodes[node].FleetConfig().Proposal == nil && len(answer) == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		for node := range w.nodes {
			if !slices.Contains(far, node) {
				w.isolate(node, far...)
			}
		}
		w.refused(<-answer, http.StatusServiceUnavailable, "may hold it all the same")
		time.Sleep(time.Minute)
		if got := must(near.Contract(w.ctx)).Contract.Shares["coast"]; got != share {
			w.Errorf("the contract was said not to be changed, and has %d W", got)
		}
		cutOff := w.At(int(far[0]) - 1)
		c := must(cutOff.Capacity(w.ctx))
		warned := slices.ContainsFunc(c.Warnings, func(x api.Warning) bool { return x.Code == "contract_proposed" && x.Severity == api.Critical })
		if coast := c.Regions[1]; !warned || coast.Ordered != share.Percent(60) || coast.Shortfall != share-coast.Armed {
			w.Errorf("across the cut %d W are ordered, with a shortfall of %d W, and the warnings %v", coast.Ordered, coast.Shortfall, codes(c.Warnings))
		}

		w.bench.Net.Heal()
		time.Sleep(sold.Lease.Duration())
		if got := must(cutOff.Capacity(w.ctx)).Regions[1].Ordered; got != share {
			w.Errorf("a lease after the healing, %d W are ordered", got)
		}
	})
}

// A stand-down waits for no shard, so it says nothing of what one that is cut off still grants.
func TestAStandDownLetsNoSmallerShareBeRecordedUnheard(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		far, outsider := w.coastsMajority()
		near := w.At(outsider - 1)
		for node := range w.nodes {
			if !slices.Contains(far, node) {
				w.isolate(node, far...)
			}
		}
		time.Sleep(5 * time.Second)
		sold := must(near.SetArmed(w.ctx, false, "coast")).Contract
		sold.Shares["coast"] = share.Percent(60)
		_, err := near.SetContract(w.ctx, sold)
		w.refused(err, http.StatusServiceUnavailable, "would have to give something up")
	})
}
