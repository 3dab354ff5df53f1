package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sim/check"
	"prearm/internal/sim/liar"
	"prearm/internal/sys/depth"
)

// liarsChance is all that a liar could spoil. The south is cut off in a dip that
// outlasts its leases, so its room must not be lent. There is a second dip to
// settle, and then the regions trade shares, which needs old plans to end.
const liarsChance = `
name: %[1]s-%[2]s
duration: 125s
contract: {product: %[2]s, lease: 12s}
regions: [{name: north, devices: 250, mw: 0.16}, {name: south, devices: 150, mw: 0.09}]
fleet: {hostile: {share: 0.02, strategy: %[1]s}}
network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01, duplicate: 0.005}
frequency:
  points: [[0s, 50.0], [5s, 50.0], [6s, 49.5], [30s, 49.5], [30.4s, 50.0], [45s, 50.0], [46s, 49.7], [48s, 49.7], [48.4s, 50.0]]
faults: [{at: 4s, do: cut_region, region: south, for: 30s}]
amendments: [{at: 105s, mw: {north: 0.14, south: 0.11}}]
`

func TestNoLieHarmsAnotherHome(t *testing.T) {
	strategies := liar.Strategies()
	if !depth.Long() {
		strategies = nil // the schedules have liars too
	}
	for _, strategy := range strategies {
		for _, product := range []string{"static", "droop"} {
			s := parsed(t, fmt.Sprintf(liarsChance, strategy, product))
			t.Run(s.Name, func(t *testing.T) {
				t.Parallel()
				o := play(t, s, powerLoss)
				o.demandRecovery(t)
				o.demand(t, o.Liars > 4, "only %d homes lied", o.Liars)
				o.demand(t, o.Changes[0].WithinMS < check.Never, "the contract's change never ended: %+v", o.Changes)
			})
		}
	}
}
