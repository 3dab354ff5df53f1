package standby

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/ledger"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const planLease = 30 * time.Second

var nine = []topology.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9}

// A world has five shards of 1,000 W, each led by a node of its own, and nine witnesses. All clocks agree.
type world struct {
	now       unit.Instant
	index     uint64
	holders   [6]Holder
	tallies   [6]Tally
	reaches   [6][]topology.NodeID
	watts     [6]unit.Watts
	witnesses [10]*Witness
}

func roll(id checkin.ShardID, nodes []topology.NodeID) Roll {
	return NewRoll(id, nodes, []Taker{{1, 1000}, {2, 1000}, {3, 1000}, {4, 1000}, {5, 1000}})
}

func newWorld() *world {
	w := &world{now: unit.Instant(time.Minute)}
	for id := range checkin.ShardID(6) {
		w.holders[id].Roll, w.tallies[id], w.reaches[id], w.watts[id] = roll(id, nine), Tally{}, nine, 1000
	}
	for i := range w.witnesses {
		w.witnesses[i] = NewWitness(w.now)
	}
	w.pass(10 * time.Second)
	return w
}

func (w *world) clock() ledger.Clock { return ledger.Clock{Fast: w.now, Slow: w.now} }

func (w *world) pass(d time.Duration) {
	for range d / Interval {
		w.now, w.index = w.now.Add(Interval), w.index+1
		for id := checkin.ShardID(1); id <= 5; id++ {
			h := &w.holders[id]
			h.Advance(w.clock(), w.tallies[id].Renewal(&h.Lease, w.now))
			h.Follow(id, w.index, w.now, Terms{Product: contract.Static, Term: planLease, Watts: w.watts[id] - h.Withheld(), Share: 1000})
			for _, node := range w.reaches[id] {
				w.witnesses[node].Hear(Notice{h.Lease, w.now, h.Limit(w.now, h.Lease.Term)}, w.now)
				w.tallies[id][node] = Reply{map[checkin.ShardID]uint64{id: h.Lease.Number}, w.witnesses[node].Silences(w.now), w.now, w.now}
			}
		}
	}
}

// takes returns how much of shard 1's share another may take now.
func (w *world) takes(id checkin.ShardID) unit.Watts {
	for _, l := range w.tallies[id].Lapses().For(id, w.now) {
		if l.Shard == 1 && w.holders[id].MayTake(w.clock(), &l) {
			return l.Watts
		}
	}
	return 0
}

func TestAShareIsTakenOnlyOnceEveryPlanUnderItHasEnded(t *testing.T) {
	for reached := range len(nine) {
		w := newWorld()
		w.reaches[1] = nine[:reached]
		var plansEnd unit.Instant
		for range 3 * planLease / Interval {
			if h := &w.holders[1]; h.Withheld() == 0 {
				plansEnd = max(plansEnd, w.now.Add(h.Limit(w.now, planLease)))
			}
			if w.pass(Interval); w.takes(2) > 0 && w.now < plansEnd {
				t.Fatalf("with %d witnesses in reach, the share is taken %v early", reached, plansEnd.Sub(w.now))
			}
		}
		if taken := w.takes(2) == 250; taken != (reached < 5) {
			t.Errorf("with %d witnesses in reach, shard 2 takes %v", reached, w.takes(2))
		}
	}
}

func TestInCalmNoPlanIsShortened(t *testing.T) {
	if w := newWorld(); w.holders[1].AtStake != 1000 || w.holders[1].Limit(w.now, planLease) != planLease {
		t.Errorf("the holder is %+v", w.holders[1])
	}
}

func TestARestartedWitnessTellsOfNoLeaseFromBefore(t *testing.T) {
	w := newWorld()
	old := Notice{Lease: w.holders[1].Lease, Since: w.now}
	w.pass(time.Second)
	if restarted := NewWitness(w.now); restarted.Hear(old, w.now) || len(restarted.Silences(w.now.Add(time.Hour))) > 0 {
		t.Error("it does")
	}
}

func TestASmallerLeaseFreesNothingUntilItIsRenewed(t *testing.T) {
	w := newWorld()
	w.reaches[1], w.watts[1] = nine[:4], 400
	w.pass(5 * time.Second)
	if h := &w.holders[1]; h.AtStake != 1000 || !h.Changing() {
		t.Fatalf("the holder is %+v", h)
	}
	w.reaches[1] = nine[:5]
	w.pass(2 * time.Second)
	atStake := w.holders[1].AtStake
	w.reaches[1] = nil
	if w.pass(2 * planLease); atStake != 400 || w.takes(2) != 100 {
		t.Errorf("%v was at stake, and shard 2 takes %v", atStake, w.takes(2))
	}
}

func TestTheOldWitnessesMustHearOfNewOnes(t *testing.T) {
	w := newWorld()
	w.reaches[1], w.holders[1].Roll = nine[:4], roll(1, nine[:7])
	if w.pass(2 * planLease); w.takes(2) != 250 || w.holders[1].Withheld() != 1000 {
		t.Errorf("shard 2 takes %v, and shard 1 withholds %v", w.takes(2), w.holders[1].Withheld())
	}
}

func TestTheOthersDivideThePartOfATakerThatWasLostToo(t *testing.T) {
	w := newWorld()
	w.reaches[1], w.reaches[5] = nil, nil
	w.pass(2 * planLease)
	divided := w.takes(2)
	w.reaches[5] = nine
	if w.pass(4 * planLease); divided != 333 || w.takes(5) != 0 {
		t.Fatalf("shard 2 took %v, and shard 5 takes %v", divided, w.takes(5))
	}
	h := &w.holders[1]
	if h.Settle(2, Takeover{Series: h.Lapsed, Taken: divided}) {
		t.Error("a taker that may yet take more is settled")
	}
	for id := checkin.ShardID(2); id <= 4; id++ {
		h.Settle(id, Takeover{Series: h.Lapsed, Taken: divided, Closed: true})
	}
	if h.Withheld() != 1 {
		t.Errorf("%v is withheld for shard 5", h.Withheld())
	}
	if r := wire.NewReader(h.Append(nil)); !reflect.DeepEqual(ReadHolder(&r), *h) || r.End() != nil {
		t.Errorf("%+v does not survive a snapshot", *h)
	}
}

func TestATakerThatIsLostLaterKeepsItsPart(t *testing.T) {
	w := newWorld()
	w.reaches[1] = nil
	w.pass(2 * planLease)
	w.reaches[5] = nil
	if w.pass(2 * planLease); w.takes(2) != 250 {
		t.Errorf("shard 2 takes %v", w.takes(2))
	}
}

// waive has some takers answer whatever shard 1 asks of them.
func (w *world) waive(takers ...checkin.ShardID) {
	asked, series := w.holders[1].Asks()
	for _, id := range takers {
		if slices.Contains(asked, id) {
			w.holders[1].Settle(id, Takeover{Series: series, Closed: true})
		}
	}
}

func TestAShardThatReachesItsTakersKeepsItsShareWithoutTheWitnesses(t *testing.T) {
	w := newWorld()
	w.reaches[1] = nine[:3]
	for range 3 * planLease / Interval {
		w.pass(Interval)
		w.waive(2, 3, 4, 5)
		if h := &w.holders[1]; h.Limit(w.now, planLease) < planLease*2/3 || h.Withheld() > 0 || h.Reclaiming(w.now) {
			t.Fatalf("plans last %v, and %v is withheld", h.Limit(w.now, planLease), h.Withheld())
		}
	}
}

func TestATakerThatHasNotWaivedALeaseStillEndsItsPlans(t *testing.T) {
	w := newWorld()
	h := &w.holders[1]
	w.reaches[1] = nine[:3]
	w.pass(planLease / 2)
	w.waive(2, 3, 4)
	if r := wire.NewReader(h.Append(nil)); !reflect.DeepEqual(ReadHolder(&r), *h) || r.End() != nil {
		t.Errorf("%+v does not survive a snapshot", *h)
	}
	h.Settle(5, Takeover{Series: h.Lease.Series})
	if lease := h.Limit(w.now, planLease); lease >= planLease*2/3 || h.Withheld() > 0 {
		t.Errorf("before the lease ends, plans last %v, and %v is withheld", lease, h.Withheld())
	}
	if w.pass(planLease); h.Withheld() != 500 {
		t.Errorf("%v is withheld, want twice the part of shard 5", h.Withheld())
	}
}

func TestAShareCanBeTakenAgainOnceTheWitnessesAreBack(t *testing.T) {
	for _, away := range []time.Duration{planLease / 2, 2 * planLease} {
		w := newWorld()
		h := &w.holders[1]
		waived := h.Lease.Series
		w.reaches[1] = nine[:3]
		w.pass(planLease / 2)
		w.waive(2, 3, 4, 5)
		w.pass(away - planLease/2)
		w.reaches[1] = nine
		w.pass(10 * time.Second)
		series := h.Lease.Series
		w.reaches[1] = nil
		if w.pass(planLease / 2); series <= waived || h.Limit(w.now, planLease) == planLease {
			t.Errorf("after %v the old waivers still count", away)
		}
		if w.pass(planLease); w.takes(2) != 250 {
			t.Errorf("after %v shard 2 takes %v", away, w.takes(2))
		}
	}
}

func TestAShareIsTakenThoughMostWitnessesRestart(t *testing.T) {
	if known.Bug(t, "K61", "takes nothing") {
		return
	}
	w := newWorld()
	w.reaches[1] = nil
	w.pass(planLease / 2)
	for _, node := range nine[:5] {
		w.witnesses[node] = NewWitness(w.now)
	}
	if w.pass(3 * planLease); w.takes(2) == 0 {
		t.Error("shard 2 takes nothing")
	}
}

func TestPlansOutlastALeaseAsFarAsItIsWaived(t *testing.T) {
	w := newWorld()
	h := &w.holders[1]
	w.reaches[1] = nine[:3]
	if w.pass(planLease / 2); h.Outlast(1, 1000) {
		t.Error("a plan outlasts the lease, though the whole share can be taken")
	}
	w.waive(2, 3, 4)
	if !h.Outlast(300, 1000) || !h.Outlast(200, 1000) {
		t.Error("every plan ends with the lease, though at most half of the share can be taken")
	}
	if h.Outlast(1, 1000) || !h.Outlast(100, 1100) || h.Pledged() != 1100 {
		t.Errorf("%v are pledged", h.Pledged())
	}
	if w.pass(planLease); h.Withheld() != 500 || w.takes(5) > 500 {
		t.Errorf("%v are withheld, and %v are taken", h.Withheld(), w.takes(5))
	}
}
