package virtual

import (
	"math"
	"testing"
)

// A home that loses power in a dip can report only what its last checkpoint holds.
func TestAStatementIsTrueThoughHalfTheHomesLosePowerInTheDip(t *testing.T) {
	t.Parallel()
	o := play(t, parsed(t, `
name: outage-in-a-dip
duration: 50s
contract: {lease: 20s}
regions: [{name: north, devices: 400, mw: 0.2}]
frequency: {points: [[5s, 50], [5.2s, 49.6], [15s, 49.6], [15.2s, 50]]}
faults: [{at: 12.5s, do: reboot_devices, share: 0.5, for: 10s}]`), crash)
	o.demandRecovery(t)
	s := o.Statements[0]
	t.Logf("settled %.0f J of %.0f J", s.SettledJ, s.DeliveredJ)
	o.demand(t, s.SettledJ >= 0.98*s.DeliveredJ, "the statement has %.0f J of the %.0f J delivered", s.SettledJ, s.DeliveredJ)
}

func TestAStatementIsTrueThoughEveryHomeLosesPowerEarlyInTheDip(t *testing.T) {
	t.Parallel()
	for _, cut := range []string{"6.11s", "6.53s"} {
		t.Run(cut, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, `
name: early-outage-in-a-dip
duration: 50s
contract: {lease: 20s}
regions: [{name: north, devices: 400, mw: 0.2}]
frequency: {points: [[5s, 50], [5.2s, 49.6], [15s, 49.6], [15.2s, 50]]}
faults: [{at: `+cut+`, do: reboot_devices, share: 1, for: 15s}]`), crash)
			o.demandRecovery(t)
			s := o.Statements[0]
			t.Logf("settled %.0f J of %.0f J", s.SettledJ, s.DeliveredJ)
			o.demand(t, math.Abs(s.SettledJ/s.DeliveredJ-1) <= 0.02, "the statement has %.0f J of the %.0f J delivered", s.SettledJ, s.DeliveredJ)
		})
	}
}
