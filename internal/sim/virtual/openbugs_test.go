package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/cli/prequalify"
	"prearm/internal/core/nordic"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
	"prearm/protocol/warrant"
)

// refusesBriefTest plays a test of 40 s to a small region, and demands that the player does not take it for played.
func refusesBriefTest(t *testing.T, spoil func(*operator, *prequalify.Player)) {
	s := parsed(t, `
name: spoilt-test
duration: 110s
contract: {product: nordic-fcr-d-up, lease: 24s}
regions: [{name: tested, devices: 60, mw: 0.006}]
`)
	test := nordic.Test{Name: "brief", Signal: warrant.Signal{Points: []warrant.Point{
		{Frequency: 49_900}, {At: time.Second, Frequency: 49_500}, {At: 40 * time.Second, Frequency: 49_500},
	}}}
	play(t, s, crash, func(o *operator) error {
		player := o.player("tested")
		spoil(o, player)
		if result, err := player.Play(o.ctx, test); err == nil && result.Response[390] < result.Capacity/2 {
			return fmt.Errorf("the test counts as played, with %d W of %d at its end", result.Response[390], result.Capacity)
		}
		return nil
	})
}

func TestATestThatWasStoppedDoesNotCountAsPlayed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "O520", "counts as played") {
		return
	}
	refusesBriefTest(t, func(o *operator, _ *prequalify.Player) {
		time.AfterFunc(18*time.Second, func() { _ = o.client.StopTest(o.ctx) })
	})
}

func TestATestThatNoHomesShareFitsDoesNotCountAsPlayed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "O530", "counts as played") {
		return
	}
	refusesBriefTest(t, func(_ *operator, p *prequalify.Player) { p.MostWatts = 1 })
}

// pausedInADip pauses two nodes with the north's requests from a dip in their sockets, and cuts the north off.
func pausedInADip(t *testing.T, pause time.Duration) *scenario.Scenario {
	return parsed(t, fmt.Sprintf(`
name: paused-in-a-dip
duration: 200s
cluster: {nodes: 5}
contract: {lease: 12s}
fleet: {mix: {battery: 1}}
regions: [{name: north, devices: 200, mw: 0.3}, {name: south, devices: 100, mw: 0.05}]
frequency: {points: [[0s, 50], [6s, 50], [6.5s, 49.6], [20s, 49.6], [20.5s, 50]]}
faults:
  - {at: 20s, do: pause, node: [3, 4], for: %v}
  - {at: 21.7s, do: cut_region, region: north, for: 150s}
`, pause))
}

func TestRequestsThatWaitedInAPausedNodeMakeNoSuspects(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B440", "honest homes are suspects") {
		return
	}
	play(t, pausedInADip(t, 90*time.Second), crash, at(125*time.Second), func(o *operator) error {
		suspects, err := o.client.Suspects(o.ctx)
		if len(suspects) > 0 {
			return fmt.Errorf("%d honest homes are suspects", len(suspects))
		}
		return err
	})
}

func TestRequestsThatWaitedInAPausedNodeHoldNoRoom(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "K68", "still hold room") {
		return
	}
	play(t, pausedInADip(t, 35*time.Second), crash, at(160*time.Second), func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && c.Regions[0].Ceiling > 0 {
			return fmt.Errorf("%d W of ended responses still hold room", c.Regions[0].Ceiling)
		}
		return err
	})
}
