package quarters

import (
	"testing"
	"time"

	"prearm/protocol/wire"
)

func TestAHomesEarlierBoundsGoWithItAndThroughSnapshots(t *testing.T) {
	old, next := newRig(t, 1, 1), newRig(t, 2)
	old.runUntil(quarter)
	old.book.NoteBound(0, 1000, old.log.Now)
	old.runUntil(quarter + quarter/2)
	old.book.NoteBound(0, 0, old.log.Now)
	old.runUntil(2 * quarter)

	next.runUntil(old.now)
	next.members.Add(old.members.Member(0))
	next.shares = append(next.shares, 0)
	packed := wire.NewReader(old.book.Pack(0, 1).Append(nil))
	next.book.Adopt(0, ReadParcel(&packed), &next.log)
	next.send(0, old.tally(1, 0, quarter, rating), old.tally(2, quarter, quarter, rating))
	next.wantWeights(0, 1000)
	next.wantWeights(quarter, int64(rating/2))
	if kept := next.book.homes[0].paid.bounds; kept != nil || packed.End() != nil {
		t.Errorf("it keeps %v, and its parcel ends with %v", kept, packed.End())
	}
}

// Promise 8.
func TestAHomeThatIsChangedAgainAndAgainKeepsFewBoundsAndGainsNothing(t *testing.T) {
	r := newRig(t, 1, 1)
	for n := range 30 {
		r.runUntil(time.Duration(n+1) * 30 * time.Second)
		r.book.NoteBound(0, rating.Percent(n%2*100), r.log.Now)
	}
	if kept := len(r.book.homes[0].paid.bounds); kept != mostBounds {
		t.Errorf("it has %d bounds", kept)
	}
	r.send(0, r.tally(1, 0, quarter, rating))
	if got := r.weights(0)[0]; got > int64(rating/2) || got < int64(rating/4) {
		t.Errorf("it served half of the time, and has a weight of %d", got)
	}
}
