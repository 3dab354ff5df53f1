package apiserver_test

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// The coast's shard loses its majority while an enrolment is on its way to it. Then the fleet group's leader stops.
func TestAnOrderOutlastsItsRequestAndItsLeaderAndHoldsUpOnlyItsOwnToken(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		leader := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[0].Leader)
		far, _ := w.coastsMajority()
		thief := w.with(must(w.CreateToken(w.ctx, "stolen", "operate")).Secret).At(int(leader) - 1)
		must(w.CreateToken(w.ctx, "other", "operate"))
		for _, node := range far {
			w.bench.Net.SetDistance(leader, node, 100*time.Millisecond)
		}
		answer := w.enrolLater(thief)
		w.awaitAudit(leader, "stolen")
		w.stop(far...)

		c := w.At(int(leader) - 1)
		for range 2 { // the second finds no such token
			w.refused(c.RevokeToken(w.ctx, "stolen"), http.StatusServiceUnavailable, "shard 3 has yet to take it")
		}
		if _, err := thief.Whoami(w.ctx); !isFinal(err) || <-answer == nil || w.audited("enrolled 1 devices") > 0 {
			w.Errorf("the token gets %v, or its enrolment is said to be done", err)
		}
		w.ok(c.RevokeToken(w.ctx, "other"))

		w.stop(leader)
		time.Sleep(5 * time.Second)
		for _, node := range append(far, leader) { // the shard's census needs the leader's seat too
			w.start(node)
		}
		time.Sleep(10 * time.Second)
		if err := w.RevokeToken(w.ctx, "stolen"); !isFinal(err) || !w.onRoster(far[0]) {
			w.Errorf("the revocation gets %v, and the device is enrolled: %t", err, w.onRoster(far[0]))
		}
	})
}

// Homes are enrolled one by one, with no pause, while smaller contracts are refused and then set.
func TestEnrolmentsAndSmallerContractsDoNotShutEachOtherOut(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.bench.Net.SetDelay(time.Millisecond)
		homes := applicants("coast", 150)
		var enrolling errgroup.Group
		enrolling.Go(func() (err error) {
			for i := 0; i < len(homes) && err == nil; i++ {
				homes[i].Rating = 100
				began := time.Now()
				if _, err = w.Enroll(w.ctx, homes[i:i+1], nil); time.Since(began) > time.Second {
					w.Errorf("an enrolment took %v", time.Since(began))
				}
			}
			return err
		})
		sold := must(w.Contract(w.ctx)).Contract
		sold.BasedOn, sold.Shares["coast"] = "", 100*share
		must(w.SetContract(w.ctx, sold))
		sold.Shares["coast"] = 50 * share
		refused := sold
		refused.Sustain = 300
		for range 3 {
			_, err := w.SetContract(w.ctx, refused)
			w.refused(err, 422, "envelope")
		}
		must(w.SetContract(w.ctx, sold))
		if must(w.Capacity(w.ctx)).Regions[1].Devices.Enrolled == len(homes) {
			w.Error("the smaller contract was set only after the last enrolment")
		}
		w.ok(enrolling.Wait())
		if got := must(w.Capacity(w.ctx)).Regions[1].Fallbacks; got > sold.Shares["coast"].Percent(contract.FallbackPercent) {
			w.Errorf("the fallbacks are %d W", got)
		}
	})
}
