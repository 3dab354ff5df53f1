//go:build audit

package audit

import (
	"testing"

	"prearm/internal/sim/history"
)

// TestSchedules plays faults that are nastier than chaos draws, while operators work.
func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"flapping", "loans", "regicide", "amnesia", "sleepers"} {
		t.Run(name, func(test *testing.T) {
			t := newTrial(test, name)
			t.employ(t.registrar(), t.doorman(), t.locksmith(), t.meterReader(), t.accountant())
			t.doneWithin30s(t.play())
		})
	}
}

// TestContractChanges moves a quarter of the contract to and fro between two
// regions, as leaders fall. Its sum never changes, so neither does promise 5's limit.
func TestContractChanges(test *testing.T) {
	t := newTrial(test, "trading")
	trader, richer := t.trader()
	t.employ(trader, t.accountant())
	sold := t.Share()
	t.amend = func(r *history.Run) { r.Regions[1].Share = richer }
	s := t.play()
	if most := s.InForceMax * float64(sold+richer-t.Regions[1].Share()); most > 1.05*float64(sold) {
		t.Errorf("%.0f W were in force, of %d W sold", most, sold)
	}
	t.doneWithin30s(s)
}

func TestAKilledLeaderLapsesNobody(test *testing.T) {
	t := newTrial(test, "failover")
	s := t.play()
	if s.LapsedDevices > 0 || !s.Counts {
		t.Errorf("%d devices lapsed, and the regions were %+v", s.LapsedDevices, s.Regions)
	}
	for _, r := range s.Recoveries {
		if t.Logf("97%% was reported %.0f ms after the kill at %.1f s", r.ReportedMS, r.AtS); r.ReportedMS > 2000 {
			t.Error("that is over 2 s")
		}
	}
	t.doneWithin30s(s)
	t.doctor()
}
