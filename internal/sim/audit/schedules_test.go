//go:build audit

package audit

import (
	"context"
	"math"
	"testing"
	"time"

	"prearm/internal/core/format"
	"prearm/internal/sim/history"
)

// TestSchedules plays faults that are nastier than chaos draws, while operators work.
func TestSchedules(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"flapping", "loans", "regicide", "amnesia", "sleepers", "zones"} {
		t.Run(name, func(test *testing.T) {
			t := newTrial(test, name)
			t.employ(t.registrar(), t.tokenAdmin(), t.keyRotator(), t.meterReader(), t.accountant(), t.invoicer())
			t.doneWithin30s(t.play())
		})
	}
}

// TestAnUpgrade takes the nodes to the next format while others fail and operators
// work. After the commit, two nodes lose their disks and then all restart.
func TestAnUpgrade(test *testing.T) {
	t := newTrial(test, "upgrade")
	t.employ(t.registrar(), t.tokenAdmin(), t.keyRotator(), t.meterReader(), t.accountant(), t.invoicer())
	t.meanwhile = append(t.meanwhile, func(ctx context.Context) {
		t.until(upgradedBy)
		cluster, err := t.client.Cluster(ctx)
		if t.ok(err) && cluster.Format <= int(format.Shipped.Newest().Number) {
			t.Errorf("at %v the cluster is still in format %d", t.now(), cluster.Format)
		}
	})
	t.doneWithin30s(t.play())
}

// upgradedBy is just before the first fault in upgrade.yaml that is meant to follow the commit.
const upgradedBy = 29 * time.Second

// TestLiars has liars and faulty sensors among the homes while nodes fail and operators work.
func TestLiars(test *testing.T) {
	t := newTrial(test, "liars")
	t.employ(t.registrar(), t.tokenAdmin(), t.meterReader(), t.accountant())
	s := t.play()
	if s.Promises.Contained.Checked == 0 {
		t.Error("promise 8 was not put to the test")
	}
	t.doneWithin30s(s)
}

// TestWrongClocks has clocks out by the time between two dips, so that a report
// which is dated by them fits the wrong one. There is no accountant, because
// the meter's false events are withdrawn while it would be settling them.
func TestWrongClocks(test *testing.T) {
	t := newTrial(test, "clocks")
	t.employ(t.registrar(), t.tokenAdmin())
	t.doneWithin30s(t.play())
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
		t.Logf("97%% was reported %.0f ms after the kill at %.1f s", r.ReportedMS, r.AtS)
		if r.ReportedMS > 2000 {
			t.Error("that is over 2 s")
		}
	}
	t.Logf("load came back at %v of the contract a second", s.RestoreRateMax)
	if s.RestoreRateMax == 0 || s.RestoreRateMax > 0.025 {
		t.Error("that should be at most 0.025")
	}
	t.doneWithin30s(s)
	t.judgeEnergy()
	t.doctor()
}

// judgeEnergy holds each report of a run with one dip to what the home truly
// delivered, and their sum to 1%, where the checker allows 2%.
func (t *trial) judgeEnergy() {
	var truth, told float64
	t.eachLife(func(l *history.Life) {
		var delivered, reported float64
		var last history.Record
		var active bool
		var watts int32
		for _, r := range l.Records {
			if active {
				delivered += float64(watts) * r.At.Sub(last.At).Seconds()
			}
			last = r
			switch r.Kind {
			case history.Began, history.Ended:
				active = r.Kind == history.Began
			case history.Power:
				watts = r.Watts
			case history.Reported:
				reported = r.Energy.Joules()
			default:
			}
		}
		// A device reads its equipment twenty times a second.
		if math.Abs(reported-delivered) > float64(l.Rating)/10 {
			t.Errorf("device %x reported %.0f J, and delivered %.0f J", l.ID, reported, delivered)
		}
		truth, told = truth+delivered, told+reported
	})
	t.Logf("%.0f J were reported, and %.0f J delivered", told, truth)
	if !(math.Abs(told/truth-1) < 0.01) {
		t.Error("they differ by over 1%")
	}
}
