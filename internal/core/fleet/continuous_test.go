package fleet

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/core/continuous"
	"prearm/internal/core/room"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// A lender is a group whose envelope names FCR-N, and what its three shards say. Those that it lacks are silent.
type lender struct {
	*group
	says map[shard.ID]*continuous.Summary
}

func newLender(t *testing.T) lender {
	l := lender{founded(t), map[shard.ID]*continuous.Summary{}}
	l.Config.Widening = &Widening{Widening: warrant.Widening{Issued: zero, LeastSustain: contract.MaxSustain, Continuous: plan.FCRN}}
	l.Config.Schedule.Standing.Covers = map[string]int{"north": 50, "coast": 50}
	for id, can := range map[shard.ID]unit.Watts{1: 3000, 2: 1000, 3: 2000} {
		l.says[id] = &continuous.Summary{Can: can, Reach: can, Series: 7}
	}
	return l
}

func continuousSale(region string, from, to time.Duration, share unit.Watts) contract.ContinuousSale {
	return contract.ContinuousSale{Period: contract.Period{From: zero.Add(from), To: zero.Add(to)}, Region: region, Product: plan.FCRN, Share: share}
}

func (l lender) books(sales ...contract.ContinuousSale) {
	l.must(Command{Change: &ContinuousBooking{Results: sales}})
}

func (l lender) next() *Lending {
	return l.Config.NextLending(Now{Cluster: l.now}, func(id shard.ID) (shard.Summary, bool) {
		return shard.Summary{Assignment: l.Config.Assignment(id), Continuous: l.says[id]}, l.says[id] != nil
	})
}

// settles lends until nothing is due. Each shard that is heard gives back at once what is recalled.
func (l lender) settles(want ...unit.Watts) {
	l.t.Helper()
	for range 5 {
		for id, m := range l.says {
			m.Account.Merge(l.Config.AssignmentAt(id, Now{Cluster: l.now}).Continuous.Account)
			m.Account.Return(0)
		}
		if x := l.next(); x != nil {
			l.must(Command{Change: x})
		}
	}
	if l.next() != nil {
		l.t.Fatalf("room is still moving: %+v", l.Config.Rooms)
	}
	l.mayUse(Now{Cluster: l.now}, want...)
}

func (l lender) mayUse(now Now, want ...unit.Watts) {
	l.t.Helper()
	for i, watts := range want {
		if got := l.Config.AssignmentAt(shard.ID(i+1), now).Continuous.Account.Usable(); got != watts {
			l.t.Fatalf("shard %d may use %d W, want %d: %+v", i+1, got, watts, l.Config.Rooms)
		}
	}
}

func TestRoomFollowsTheSaleAndWhatHomesOffer(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", time.Hour, 2*time.Hour, 2000), continuousSale("coast", time.Hour, 2*time.Hour, 1000))
	l.settles(0, 0, 0)
	l.now = zero.Add(time.Hour)
	l.settles(1500, 500, 1000)

	l.says[3].Can = 200 // most of the coast is cut off
	l.settles(2100, 700, 200)
	l.Config.Schedule.Standing.Groups = map[string]string{"north": "SE1", "coast": "SE3"}
	l.settles(1500, 500, 1000)

	l.must(Command{Change: &Arming{Regions: []string{"north"}}})
	if l.settles(0, 0, 1000); l.Config.AssignmentAt(1, Now{Cluster: l.now}).Continuous.Coming != 0 {
		t.Error("the homes of a region that is stood down are still to keep their charge")
	}
}

func TestShardsComeDownToASmallerSaleWithoutTheFleetGroup(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000), continuousSale("north", time.Hour, 2*time.Hour, 1000), continuousSale("coast", 0, 2*time.Hour, 1000))
	l.settles(1500, 500, 1000)
	l.mayUse(Now{Cluster: zero.Add(time.Hour)}, 750, 250, 1000)
	l.mayUse(Now{Cluster: zero, Meter: zero.Add(time.Hour)}, 750, 250, 1000)
	l.mayUse(Now{Cluster: zero.Add(2 * time.Hour)}, 0, 0, 0)
}

func TestHomesKeepChargeForHoursBeforeASaleAndPowerForAMinute(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, 3*time.Hour, 800), continuousSale("north", 3*time.Hour, 4*time.Hour, 2000))
	l.settles(600, 200, 0)
	// Shard 1 has three quarters of the reach, and may cover half as much again.
	for at, want := range map[time.Duration][2]unit.Watts{0: {900, 900}, time.Hour: {900, 2250}, 3*time.Hour - time.Minute: {2250, 2250}, 4 * time.Hour: {}} {
		got := l.Config.AssignmentAt(1, Now{Cluster: zero.Add(at)}).Continuous
		if [2]unit.Watts{got.Room, got.Coming} != want || got.Coming > got.Room && got.From != zero.Add(3*time.Hour) {
			t.Errorf("at %v shard 1 is told %+v, want room and charge for %v", at, got, want)
		}
	}
}

func TestASilentShardHoldsItsRoomUntilItsOwnSeriesLapses(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000), continuousSale("coast", 0, time.Hour, 1000))
	l.settles(1500, 500, 1000)
	delete(l.says, 3)
	l.says[1].Lapses = []continuous.Lapse{{Shard: 3, Epoch: 1, Series: 6}, {Shard: 3, Epoch: 2, Series: 7}, {Shard: 2, Epoch: 1, Series: 7}}
	l.settles(1500, 500, 1000)
	l.says[1].Lapses = []continuous.Lapse{{Shard: 3, Epoch: 1, Series: 7}}
	l.settles(2250, 750, 0)

	l.says[3] = &continuous.Summary{Can: 2000, Series: 9, Account: room.Account{Lent: 1000}}
	if l.settles(1500, 500, 1000); l.Config.AssignmentAt(3, Now{Cluster: l.now}).Continuous.Series != 9 {
		t.Errorf("the shard that is back is not told that its new series is known: %+v", l.Config.Rooms[3])
	}
}

func TestARestoreKeepsTheAccountsAndBelievesNoEarlierEpoch(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("north", 0, time.Hour, 2000), continuousSale("coast", 0, time.Hour, 1000))
	l.settles(1500, 500, 1000)
	l.says[3].Can = 0
	late := l.next()
	l.Config = l.Config.Restored(l.Config.Topology)
	l.must(Command{Change: late})
	if l.mayUse(Now{Cluster: l.now}, 1500, 500, 1000); l.Config.AssignmentAt(3, Now{Cluster: l.now}).Continuous.Series != 0 {
		t.Error("a series of the earlier epoch still counts")
	}
	l.says[3].Learning = true // its homes have yet to be heard
	l.settles(1500, 500, 1000)
}

func TestAShardCannotLendItselfRoom(t *testing.T) {
	l := newLender(t)
	l.books(continuousSale("coast", 0, time.Hour, 1000))
	l.says[1].Account = room.Account{Lent: 1 << 40, Recalled: 1 << 30, Returned: 1 << 50}
	l.must(Command{Change: l.next()})
	if l.mayUse(Now{Cluster: l.now}, 0, 0, 1000); l.Config.Rooms[1].Account != (room.Account{}) {
		t.Errorf("its account is %+v", l.Config.Rooms[1].Account)
	}
}

func TestContinuousResultsAreBookedWholeAndKeptOnceTheyEnd(t *testing.T) {
	founded(t).refuses(Command{Change: &ContinuousBooking{Results: []contract.ContinuousSale{continuousSale("north", 0, time.Hour, 1)}}}, "envelope widen")
	l := newLender(t)
	l.refuses(Command{Change: &ContinuousBooking{}}, "no results")
	l.refuses(Command{Change: &ContinuousBooking{Results: []contract.ContinuousSale{continuousSale("north", 0, time.Hour, 1), continuousSale("hill", 0, time.Hour, 1)}}}, "result 2")
	l.books(continuousSale("north", 0, time.Hour, 2*unit.Megawatt), continuousSale("coast", 0, 3*time.Hour, unit.Megawatt))
	if line := l.LastAudit.Action; !strings.Contains(line, "2 results for nordic-fcr-n") || !strings.Contains(line, "5.000 MW hours") {
		t.Errorf("the audit log says %q", line)
	}
	l.now = zero.Add(2 * time.Hour)
	l.books(continuousSale("north", 0, 4*time.Hour, 7))
	if got := l.Config.Continuous.In("north"); len(got) != 1 || got[0] != continuousSale("north", 2*time.Hour, 4*time.Hour, 7) {
		t.Errorf("the north's sales are %+v", got)
	}
	if got := l.Almanac.Sales; len(got) != 1 || got[0] != continuousSale("north", 0, time.Hour, 2*unit.Megawatt) {
		t.Errorf("the books have %+v", got)
	}
}

func TestARegionIsNotRetiredWhileItsHomesMayHoldAContinuousPlan(t *testing.T) {
	l := newLender(t)
	l.Config.Schedule.Standing.Shares["coast"], l.Config.Rollout.Limit["coast"] = 0, 0
	retire := Command{Change: &Retirement{Region: "coast"}}
	l.books(continuousSale("coast", 0, time.Hour, 1000))
	l.refuses(retire, "has sold nordic-fcr-n")
	l.settles(0, 0, 1000)
	l.books(continuousSale("coast", 0, time.Hour, 0))
	l.refuses(retire, "still holds some")
	l.settles(0, 0, 0)
	l.must(retire)
}
