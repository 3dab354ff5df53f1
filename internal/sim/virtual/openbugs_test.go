package virtual

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
	"prearm/protocol/unit"
)

// Line 15. The south's plans last for the whole of the change's lease, and only then does the north replan.
func TestAShareMovesWithinALeaseFromARegionThatIsCutOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "C20", "the north could deliver only # of", 0.28) {
		return
	}
	play(t, parsed(t, `
name: share-from-a-cut
duration: 70s
contract: {lease: 12s, cover_percent: 0}
regions: [{name: north, devices: 300, mw: 0.05}, {name: south, devices: 300, mw: 0.2}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
faults: [{at: 20s, for: 25s, do: cut_region, region: south}]
amendments: [{at: 20s, mw: {north: 0.24, south: 0.01}}]`), crash).demandWholeRegions(t)
}

// Line 15. The north's loads are back at the release, but nobody hears that.
func TestADroopShareMovesWithinALeaseOfACutOffRegionsResponses(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "C24", "the south has only # W", 105_000) {
		return
	}
	play(t, parsed(t, `
name: share-from-a-silent-staircase
duration: 110s
contract: {product: droop, lease: 12s, cover_percent: 0}
fleet: {mix: {battery: 0.05, water_heater: 0.75, ev_charger: 0.2}}
regions: [{name: north, devices: 500, mw: 0.15}, {name: south, devices: 500, mw: 0.07}]
frequency: {points: [[0s, 50], [10s, 50], [12s, 49.5], [20s, 49.5], [21s, 50]]}
amendments: [{at: 15s, mw: {north: 0.05, south: 0.17}}]
faults: [{at: 20s, do: cut_region, region: north, for: 40s}]`), crash, at(37*time.Second), func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && c.Regions[1].Armed < unit.Watts(170_000).Percent(97) {
			return fmt.Errorf("the south has only %d W armed", c.Regions[1].Armed)
		}
		return err
	})
}

// Line 15. The north's timed responses hold that product's room for 30 s.
func TestRegionsKeepTheirReserveThroughASwapInATimedResponse(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.BugDownTo(t, "K56", "the south could deliver only # of", 0.02) {
		return
	}
	play(t, parsed(t, `
name: swap-in-a-timed-response
duration: 150s
contract: {lease: 12s}
regions: [{name: north, devices: 200, mw: 0.1, product: nordic-ffr}, {name: south, devices: 200, mw: 0.1}]
frequency: {points: [[0s, 50], [10s, 50], [10.5s, 49.5], [13s, 49.5], [13.5s, 50]]}
fleet: {mix: {battery: 1}}
amendments: [{at: 12s, products: {north: static, south: nordic-ffr}}]`), crash).demandWholeRegions(t)
}

// Line 52. Each copy adds nothing to the trace, and on slow disks the copies make every commit wait.
func TestAResentBacklogIsCommittedWholeOnlyOnce(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "N50", "whole copies of the backlog") {
		return
	}
	const posts, samples = 10, 200
	var logged atomic.Int64
	count := func(g topology.GroupID, entry []byte) []byte {
		if g == topology.Fleet && contains(`"Actor":"admin`)(entry) && contains(`"Measure"`)(entry) && len(entry) > 2*samples {
			logged.Add(1)
		}
		return entry
	}
	repeat := func(o *operator) (err error) {
		var backlog []api.Sample
		for i := range samples {
			backlog = append(backlog, api.Sample{Time: o.zero.Add(time.Duration(i)*time.Second - time.Hour), Hz: 50})
		}
		for i := 0; i < posts && err == nil; i++ {
			err = o.client.PostMeter(o.ctx, backlog)
		}
		return err
	}
	s := parsed(t, `{name: resent-backlog, duration: 15s, regions: [{name: north, devices: 20, mw: 0.01}]}`)
	if play(t, s, crash, at(5*time.Second), plantBug(count, 0), repeat); logged.Load() > 1 {
		t.Errorf("%d whole copies of the backlog went in the log", logged.Load())
	}
}

// The north hears no reply, so its leases end in the dip. Its later requests wait in two paused nodes.
func TestRequestsThatWaitedWithNoLeaseLeftMakeNoSuspects(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `{name: paused-beyond-a-lease, duration: 220s, cluster: {nodes: 5}, contract: {lease: 12s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 200, mw: 0.3}, {name: south, devices: 100, mw: 0.05}],
		frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [50s, 49.6], [50.5s, 50]]},
		faults: [{at: 10s, do: cut_region, region: north, lose: replies, for: 180s}, {at: 10s, do: pause, node: [3, 4], for: 130s},
			{at: 51.7s, do: cut_region, region: north, for: 130s}]}`), crash, at(160*time.Second), noSuspects)
}
