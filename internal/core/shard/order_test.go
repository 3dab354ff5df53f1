package shard_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// ordered gives the first home's suspension a number, under the shard's present assignment.
func ordered(r *region, number uint64, action directive.SuspensionAction) shard.Entry {
	place := directive.Place{Epoch: r.Assignment().Epoch, LastTheft: r.Assignment().LastTheft, Number: number}
	return shard.Entry{Order: &directive.Order{Place: place, Suspension: directive.Suspension{Action: action, Device: r.homes[0].ID}}}
}

// A copy of the first order is held up between the fleet group's leader and the shard.
func TestALateOrderDoesNotLiftASuspension(t *testing.T) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	lifts := func(e shard.Entry) bool { return w.commit(r, e).Err == nil || r.Summary().Suspended == 0 }
	w.commit(r, ordered(r, 5, directive.Suspend))
	var err error
	if r.Shard, err = shard.Restore(r.Snapshot()); err != nil {
		t.Fatal(err)
	}
	if lifts(ordered(r, 4, directive.Resume)) || lifts(ordered(r, 4, directive.ResumeAll)) {
		t.Error("a late order was taken")
	}
	lost := ordered(r, 6, directive.Resume)
	w.restore(r, r.Snapshot())
	w.run(time.Second)
	if !lifts(ordered(r, 4, directive.Resume)) {
		t.Error("in a new epoch, an order is held to the numbers of the last")
	}
	if w.commit(r, ordered(r, 5, directive.Suspend)); lifts(lost) {
		t.Error("an order of the last epoch was taken")
	}
}

// A later order that got in first would have the shard pass over those that it has lost.
func TestAShardThatHasLostEntriesTakesNoOrderOfTheOldEpoch(t *testing.T) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	w.restore(r, r.Snapshot())
	w.run(time.Second)
	lost, next := ordered(r, 1, directive.Suspend), ordered(r, 2, directive.ResumeAll)
	r.NoteLoss(1)
	for _, when := range []string{"before", "in"} {
		if err := w.commit(r, next).Err; !errors.Is(err, shard.ErrOutOfTurn) {
			t.Errorf("%s the new epoch, the next order gets %v", when, err)
		}
		r.assignment.Epoch, r.assignment.Loss = lost.Order.Place.Epoch+1, 1
	}
	again := ordered(r, 1, directive.Suspend)
	again.Order.Repeats = lost.Order.Place
	if err := w.commit(r, again).Err; err != nil || r.Summary().Suspended != 1 {
		t.Errorf("the lost order gets %v", err)
	}
}

func TestAForgedPlaceKeepsNoOrderOutOnceTheTheftIsKnown(t *testing.T) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	for _, ahead := range []directive.Place{{Epoch: 1 << 60}, {Epoch: r.Assignment().Epoch, LastTheft: 1 << 60}} {
		if err := w.commit(r, shard.Entry{Order: &directive.Order{Place: ahead}}).Err; !errors.Is(err, shard.ErrOutOfTurn) {
			t.Errorf("%+v gets %v", ahead, err)
		}
	}
	w.commit(r, ordered(r, 1<<60, directive.Suspend))
	r.assignment.Revision++
	r.assignment.LastTheft++
	w.run(time.Second)
	if err := w.commit(r, ordered(r, 1, directive.Resume)).Err; err != nil || r.Summary().Suspended != 0 {
		t.Errorf("the true order gets %v", err)
	}
}

func TestFallbacksKeepToAContractThatTheLeaderHasYetToHearOf(t *testing.T) {
	const least = 50_000
	for order, limited := range map[*directive.Order]bool{{LeastShare: least}: true, {LeastShare: 10 * least}: false} {
		w := newWorld(t, 1, static, 10)
		r := w.regions[0]
		r.assignment.Revision, r.assignment.Share, r.assignment.Devices = 2, 10*least, 100
		for i := range 90 {
			name := fmt.Sprint("late-", i)
			order.Enroll = append(order.Enroll, roster.Applicant{ID: checkin.Place(name, []shard.ID{r.id}), Name: name, Rating: 5000})
		}
		w.commit(r, shard.Entry{Order: order})
		if got := r.Summary(); got.Enrolled != 100 || (got.Fallbacks <= least*contract.FallbackPercent/100) != limited {
			t.Errorf("under a least share of %d W, %d homes are handed %d W", order.LeastShare, got.Enrolled, got.Fallbacks)
		}
	}
}
