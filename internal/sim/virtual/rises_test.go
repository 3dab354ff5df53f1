package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/chaos"
	"prearm/internal/sys/depth"
)

// The deep dip that comes first is no business of this fleet's.
func TestBatteriesAnswerARiseAndNoDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, homes := range []string{"evening", "measured"} {
		t.Run(homes, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, fmt.Sprintf(`
name: rise-%s
seed: 42
duration: 100s
regions: [{name: north, devices: 400, mw: 0.1}, {name: south, devices: 200, mw: 0.05}]
contract: {product: nordic-fcr-d-down, lease: 60s}
fleet: {homes: %[1]s, mix: {battery: 1, water_heater: 0, ev_charger: 0}}
frequency: {points: [[0s, 50], [2s, 50], [3s, 49.4], [8s, 49.4], [9s, 50], [15s, 50], [16s, 50.13], [20s, 50.13], [22s, 50.45], [30s, 50.45], [34s, 50.12], [50s, 50.12], [52s, 50]]}`, homes))
			o := play(t, s, crash, at(80*time.Second), scoredWithin(t, 0.03))
			o.demandRecovery(t)
			o.demand(t, o.Events == 1 && len(o.Dips) == 1 && o.Dips[0].NadirHz == 50.45 && o.Promises.Act.Checked > 100, "%d events: %+v", o.Events, o.Dips)
		})
	}
}

func TestRisingSchedules(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		play(t, keptOr(t, chaos.Rising(drawFaults(seed))), drawDeath(seed)).demandTimelyRecovery(t)
	})
}
