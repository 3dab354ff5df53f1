package virtual

import (
	"errors"
	"testing"
	"time"
)

// On fifteen nodes, each of three groups has five to itself.
const fleetAway = `
name: fleet-away
duration: 130s
cluster: {nodes: 15}
contract: {lease: 12s}
regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 200, mw: 0.12}]
frequency: {points: [[0s, 50], [60s, 50], [61s, 49.6], [64s, 49.6], [64.4s, 50]]}
faults:
  - {at: 1s, do: kill, node: [0, 1, 2], for: 80s}
  - {at: 2s, do: cut_region, region: south, for: 55s}
`

// noFleetGroup shows that shards re-arm and lend without it.
func noFleetGroup(t *testing.T) {
	s := parsed(t, fleetAway)
	o := play(t, s, powerLoss, at(20*time.Second), func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		if err == nil && cluster.Groups[0].Leader != nil {
			err = errors.New("the fleet group has a leader")
		}
		return err
	})
	o.demandRecovery(t)
	o.demand(t, o.Counts && o.LapsedDevices == 0, "the north suffered")
	o.demand(t, o.Regions[0].BorrowedMax > 0.2, "the north did not cover for the south")
	o.demand(t, o.Storms[0].WaitMS.Max < 10_000, "re-arming waited for the fleet group")
}

const majorityAway = `
name: brief-majority
duration: 60s
cluster: {nodes: 5}
contract: {lease: 120s}
regions: [{name: north, devices: 200, mw: 0.14}, {name: south, devices: 120, mw: 0.07}]
faults: [{at: 30s, do: kill, node: [0, 1, 2], for: 5s}]
`

// The two that stayed up can bound the outage, so no device need be heard again.
func TestCapacityIsBackAsSoonAsAMajorityIs(t *testing.T) {
	t.Parallel()
	o := play(t, parsed(t, majorityAway), powerLoss)
	o.demandRecovery(t)
	t.Logf("reported again after %v", o.Recoveries[0].ReportedMS)
	o.demand(t, o.Recoveries[0].ReportedMS < 8000, "the floor was emptied")
}
