package virtual

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

// The nodes cannot know whether silent homes still have power. But when most of a fleet has missed
// two check-ins, they do know that something is wrong.
func TestLosingMostOfTheHomesFailsTheCheck(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for name, c := range map[string]struct {
		fault string
		warns bool
	}{
		"70% lose power":          {"{at: 5s, do: reboot_devices, share: 0.7, for: 90s}", true},
		"70% of a region cut off": {"{at: 5s, do: cut_region, region: north, share: 0.7}", true},
		"none does":               {"", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, `
name: most-homes
duration: 80s
regions: [{name: north, devices: 300, mw: 0.22}, {name: south, devices: 200, mw: 0.15}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
faults: [`+c.fault+"]")
			var shown api.Capacity
			play(t, s, crash, at(65*time.Second), func(o *operator) (err error) {
				shown, err = o.client.Capacity(o.ctx)
				return err
			})
			if slices.ContainsFunc(shown.Warnings, func(w api.Warning) bool { return w.Severity != api.Notice }) != c.warns {
				t.Errorf("a minute on, %d of %d W is shown as armed, with the warnings %v", shown.Fleet.Armed, shown.Fleet.Share, shown.Warnings)
			}
		})
	}
}
