package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
)

// asks returns a booking's proposal, as worked out from the present fleet config.
func (l lender) asks(results ...contract.ContinuousSale) *Propose {
	return &Propose{Schedule: l.Config.Schedule, Continuous: results, IfVersion: l.Config.Version}
}

func (l lender) recording(x *Propose) Command {
	return Command{Change: &ContinuousBooking{Results: x.Continuous, IfVersion: l.Config.Version}}
}

func TestASaleThatPassesToAnotherGroupWaitsForItsRoom(t *testing.T) {
	for _, groups := range []map[string]string{nil, {"north": "SE3", "coast": "SE4"}} {
		l := newLender(t)
		l.Config.Schedule.Standing.Groups = groups
		l.books(continuousSale("coast", 0, time.Hour, 2000), continuousSale("north", time.Hour, 2*time.Hour, 2000))
		l.settles(0, 0, 2000)
		coast := l.says[3]
		delete(l.says, 3)
		l.now = zero.Add(time.Hour)
		l.settles(0, 0, 0)
		l.says[3] = coast
		l.settles(1500, 500, 0)
	}
}

func TestARegionThatLeavesItsGroupWaitsForItsCoverToEnd(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 400), continuousSale("coast", 0, time.Hour, 1000))
	l.says[1].Can, l.says[2].Can = 0, 0
	l.settles(0, 0, 1400)
	delete(l.says, 3)
	l.Config.Schedule.Standing.Groups, l.says[1].Can = map[string]string{"north": "SE1"}, 3000
	l.settles(0, 0, 1000)
}

func TestOneGroupsExcessDoesNotStopAnothersRoomFromMoving(t *testing.T) {
	l := newLender(t)
	l.Config.Schedule.Standing.Groups = map[string]string{"north": "SE3", "coast": "SE4"}
	l.books(continuousSale("coast", 0, time.Hour, 2000), continuousSale("north", 0, 2*time.Hour, 1000))
	l.settles(750, 250, 2000)
	delete(l.says, 3)
	l.now, l.says[1].Can = zero.Add(time.Hour), 0
	l.settles(0, 1000, 0)
}

func TestASmallerContinuousSaleIsRecordedOnlyAfterItsProposal(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, 2*time.Hour, 2000))
	l.settles(1500, 500, 0)
	x, told := l.asks(continuousSale("north", 0, time.Hour, 400), continuousSale("coast", 0, time.Hour, 1600)), l.Config.Assignment(1)
	l.refuses(l.recording(x), "changed meanwhile")

	l.must(Command{Change: x})
	l.settles(300, 100, 0) // nothing grows for a proposal
	if !l.Config.Assignment(1).Later(told) || l.Config.Continuous.At("north", l.now).Share != 2000 || l.Config.Proposes(l.Config.Schedule) {
		t.Errorf("the proposal has no revision of its own, is taken as sold, or passes for one of the schedule: %+v", l.Config)
	}
	l.must(Command{Change: &Retract{Schedule: x.Schedule, Continuous: x.Continuous}})
	l.settles(1500, 500, 0)

	l.must(Command{Change: l.asks(x.Continuous...)})
	l.now = l.now.Add(time.Second)
	if l.must(l.recording(x)); l.Config.Proposal != nil {
		t.Error("the proposal outlasts its booking")
	}
	l.settles(300, 100, 1600)
}

func TestAProposalOfContinuousSalesEndsWithAnyOtherChangeOfWhatIsSold(t *testing.T) {
	for name, overtake := range map[string]func(l lender){
		"a booking":    func(l lender) { l.books(continuousSale("north", time.Hour, 3*time.Hour, 2000)) },
		"an amendment": func(l lender) { l.must(Command{Change: &Amend{Schedule: l.Config.Schedule}}) },
		"time":         func(l lender) { l.now = l.now.Add(maxProposalAge); l.must(Command{Change: &Advance{}}) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLender(t)
			l.books(continuousSale("north", 0, 2*time.Hour, 2000))
			l.settles(1500, 500, 0)
			x := l.asks(continuousSale("north", 0, 4*time.Hour, 0))
			l.must(Command{Change: x})
			late := l.recording(x)
			overtake(l)
			l.refuses(late, "changed meanwhile")
			l.settles(1500, 500, 0)
		})
	}
}

func TestOnlyShardsWhoseRoomWouldOutlastASaleMustHearOfIt(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 1000), continuousSale("north", time.Hour, 2*time.Hour, 3000), continuousSale("coast", 0, 3*time.Hour, 1000))
	gives := func(result contract.ContinuousSale, want ...shard.ID) {
		t.Helper()
		if got := l.Config.Giving(l.asks(result), l.now); !slices.Equal(got, want) {
			t.Errorf("%+v takes from shards %v, want %v", result, got, want)
		}
	}
	gives(continuousSale("north", 0, time.Hour, 0)) // no room is lent yet
	l.settles(750, 250, 1000)
	gives(continuousSale("north", 0, time.Hour, 2000))
	gives(continuousSale("north", 0, time.Hour, 999), 1, 2)
	gives(continuousSale("north", time.Hour, 2*time.Hour, 1000))
	gives(continuousSale("north", time.Hour, 2*time.Hour, 0), 1, 2)
	gives(continuousSale("coast", 2*time.Hour, 3*time.Hour, 0), 3)

	l.says[3].Can = 600
	l.settles(1050, 350, 600)
	gives(continuousSale("coast", 0, time.Hour, 600), 1, 2) // they cover for it
	l.Config.Schedule.Standing.Groups = map[string]string{"north": "SE1"}
	gives(continuousSale("coast", 0, time.Hour, 600), 1, 2)
}

func TestASmallerContinuousSaleThatLongerPlansWouldOutlastIsRefused(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000))
	l.settles(1500, 500, 0)
	l.Config.Schedule.Standing.Lease, l.Config.Rollout.LongPlansEnd = 12*time.Second, l.now.Add(10*time.Minute)
	from := l.now.Sub(zero) + 2*time.Minute - 12*time.Second
	l.refuses(Command{Change: l.asks(continuousSale("north", from-time.Second, time.Hour, 500))}, "begin it at "+zero.Add(from).String())
	l.books(continuousSale("north", 0, time.Hour, 3000), continuousSale("coast", 0, time.Hour, 1000))
	l.books(continuousSale("north", from, time.Hour, 500))
}

func TestABookingsAuditLineIsExactAndHasEachResult(t *testing.T) {
	l := newLender(t)
	priced := continuousSale("coast", 2*time.Hour, 165*time.Minute, 0)
	priced.Share, priced.Price = 98_000, "12.5 EUR"
	l.books(continuousSale("north", time.Hour, 2*time.Hour, 1_179_000), continuousSale("north", 2*time.Hour, 165*time.Minute, 1_000_000), priced)
	// The sum is 2.0025, which floats put on either side.
	want := "of 2.003 MW hours; from " + zero.Add(time.Hour).String() + " to " + priced.From.String() + ": north 1.179 MW; from " +
		priced.From.String() + " to " + priced.To.String() + ": north 1 MW, coast 0.098 MW (12.5 EUR)"
	if !strings.HasSuffix(l.LastAudit.Action, want) {
		t.Errorf("the audit log says %q, want it to end %q", l.LastAudit.Action, want)
	}
}

func TestAnAmendmentRecordsItsContinuousResultsOrNothing(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000))
	l.settles(1500, 500, 0)
	x := l.asks(continuousSale("north", 0, time.Hour, 400))
	x.Schedule.Standing.Cut = 100
	amend := func(results ...contract.ContinuousSale) Command {
		return Command{Change: &Amend{Schedule: x.Schedule, Continuous: results, IfVersion: l.Config.Version}}
	}
	l.refuses(amend(continuousSale("hill", 0, time.Hour, 1)), "nothing was booked")
	if l.refuses(amend(x.Continuous...), "changed meanwhile"); l.Config.Schedule.Standing.Cut != 0 {
		t.Error("the schedule is recorded without its results")
	}
	l.must(Command{Change: x})
	l.must(amend(x.Continuous...))
	if c := l.Config; c.Schedule.Standing.Cut != 100 || c.Continuous.At("north", l.now).Share != 400 || c.Proposal != nil || !strings.Contains(l.LastAudit.Action, "north 0.0004 MW") {
		t.Errorf("the config is %+v, and the audit log says %q", c, l.LastAudit.Action)
	}
}

func TestAContinuousBookingGoesByTheMetersClock(t *testing.T) {
	for _, cluster := range []time.Duration{0, 6 * time.Hour} { // three hours slow, and three fast
		l := newLender(t)
		l.books(continuousSale("coast", 4*time.Hour, 5*time.Hour, 7))
		l.now = zero.Add(cluster)
		l.must(Command{Clocks: Clocks{Meter: zero.Add(3 * time.Hour)}, Change: &ContinuousBooking{Results: []contract.ContinuousSale{continuousSale("north", 0, 4*time.Hour, 5)}}})
		want := contract.ContinuousSales{continuousSale("coast", 4*time.Hour, 5*time.Hour, 7), continuousSale("north", 3*time.Hour, 4*time.Hour, 5)}
		if !slices.Equal(l.Config.Continuous, want) {
			t.Errorf("with the cluster at %v, the sales are %+v", cluster, l.Config.Continuous)
		}
	}
}
