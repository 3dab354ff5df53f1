package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// Line 346. The first restore runs, and has its contract set. A second takes over, sees a dip, and is then given up for the first.
func TestARestoreThatHomesAreCalledBackToAssumesTheContractThatItMissed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1150", "the contract of the missed dip is") {
		return
	}
	var putBack []func()
	setAside := func(m *machine) error {
		m.Kill()
		disk, identity := m.disk, m.identity
		putBack = append(putBack, func() { m.disk, m.identity = disk, identity })
		return nil
	}
	goBack := func(*operator) error {
		for _, one := range putBack {
			one()
		}
		return nil
	}
	settleMissedDip := func(o *operator) error {
		var samples []api.Sample
		for i, hz := range []float64{50, 50, 49.6, 49.6, 49.6, 50, 50, 50, 50, 50, 50, 50} {
			samples = append(samples, api.Sample{Time: o.zero.Add(time.Duration(i+38) * time.Second), Hz: hz})
		}
		return o.insist(20*time.Second, func() error {
			if err := o.client.PostMeter(o.ctx, samples); err != nil {
				return err
			}
			events, err := o.client.Events(o.ctx)
			if err != nil || len(events) != 1 {
				return errors.Join(fmt.Errorf("the events are %v", events), err)
			}
			statement, err := o.client.Settle(o.ctx, events[0].ID)
			if err == nil && statement.ShareSource != api.ShareAssumed {
				return fmt.Errorf("the contract of the missed dip is %q, and not assumed", statement.ShareSource)
			}
			return err
		})
	}
	s := parsed(t, `{name: called-back-to-a-contract, duration: 170s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.03}]}`)
	play(t, s, powerLoss, at(3*time.Second), backUp, at(5*time.Second), on(destroy, allFive...), restore, on(start, allFive...),
		at(10*time.Second), setShare("north", 20_000), at(25*time.Second), on(setAside, allFive...), restore, on(start, allFive...),
		at(55*time.Second), on(destroy, allFive...), goBack, on(start, allFive...), callHomes, settleMissedDip)
}

// Promise 9 and line 63. All five nodes are replaced while the homes are cut off.
func TestHomesGetBackInThoughEveryNodeThatTheyKnewIsGone(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "K64", "the devices are") {
		return
	}
	s := parsed(t, `{name: all-replaced, duration: 180s, contract: {lease: 12s}, regions: [{name: north, devices: 20, mw: 0.01}],
		faults: [{at: 2s, do: cut_region, region: north, for: 80s}]}`)
	play(t, s, crash, at(3*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""), add(9, ""),
		drain(0), drain(1), drain(2), drain(3), drain(4), spread(25*time.Second, 5, 6, 7, 8, 9), brickUp(0, 1, 2, 3, 4),
		at(82*time.Second), allLeased(time.Minute))
}
