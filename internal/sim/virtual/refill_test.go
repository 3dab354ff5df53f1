package virtual

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

func TestARegionThatIsArmedAgainInADipHasItsReserveAtTheRelease(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, south := range []string{"nordic-fcr-d-up-static", "droop"} {
		t.Run(south, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, `{name: armed-again, duration: 70s, contract: {lease: 12s},
				regions: [{name: north, devices: 200, mw: 0.063, product: nordic-fcr-d-up-static}, {name: south, devices: 60, mw: 0.015, product: `+south+`}],
				frequency: {points: [[0s, 50], [3s, 50], [4s, 49.45], [45s, 49.45], [46s, 50]]},
				amendments: [{at: 8s, for: 15s, stand_down: [north]}]}`), crash).demandTimelyRecovery(t)
		})
	}
}

// Some of the hill's homes have stuck sensors, and so claim a dip for ever. None has a share.
func TestAHomeThatAloneClaimsADipDoesNotHoldUpAMove(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: stuck-mover, duration: 110s, contract: {lease: 12s}, fleet: {stuck: {share: 0.1}},
		regions: [{name: north, devices: 60, mw: 0}, {name: hill, devices: 60, mw: 0}, {name: south, devices: 100, mw: 0.01}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.6], [8s, 49.6], [9s, 50]]},
		growth: [{at: 15s, move: {from: hill, to: north, devices: 60}}]}`)
	o := play(t, s, crash, at(50*time.Second), func(o *operator) error {
		open, err := o.client.Moves(o.ctx)
		if len(open) > 0 {
			t.Errorf("homes are still moving 40 s after the dip: %v", open)
		}
		return err
	})
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}
