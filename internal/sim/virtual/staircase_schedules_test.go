package virtual

import (
	"strings"
	"testing"

	"prearm/internal/sys/depth"
)

// A line goes to batteries first, and in the usual mix they carry nearly all of it. So these schedules are played
// again with half as many. Each is its family's first that sells droop.
func TestFaultsStrikeAStaircase(t *testing.T) {
	depth.SkipUnlessLong(t)
	const mix = "mix: {battery: 0.2, water_heater: 0.5, ev_charger: 0.3}"
	for name, family := range map[string]func(uint64) string{"forgetful": forgetful, "block": blockSchedule} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := family(1)
			for seed := uint64(2); !strings.Contains(text, "contract: {product: droop"); seed++ {
				text = family(seed)
			}
			if !strings.Contains(text, "fleet: {") {
				text += "fleet: {}"
			}
			play(t, parsed(t, strings.Replace(text, "fleet: {", "fleet: {"+mix+", ", 1)), powerLoss).demandRecovery(t)
		})
	}
}
