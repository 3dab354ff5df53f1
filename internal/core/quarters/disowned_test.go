package quarters

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/piecewise"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// disown revokes a home that has been here from the start.
func (r *rig) disown(position int) {
	r.shares[position] = 0
	visit := r.members.Member(position)
	visit.Index, visit.Enrolled, visit.RevokedIndex, visit.Revoked = 1, noon.Add(-time.Minute), r.log.Index, r.log.Now
	r.book.Disown(position, &visit, &r.log)
}

// armedIn returns the mean of a minute as it is paid for, and whether the log states all of its seconds.
func (r *rig) armedIn(minute time.Duration) (mean unit.Watts, stated bool) {
	q := LogQuery{Period: contract.Period{From: noon.Add(minute), To: noon.Add(minute + time.Minute)}, Clocks: metered()}
	seconds := r.book.BeginLog(q, &r.log)
	q.Edges = []unit.UTC{q.From, q.To}
	sum := r.book.BeginLog(q, &r.log)
	r.feed(seconds)
	r.feed(sum)
	mean, log := unit.Watts(sum.Answer().Armed[0]/60), seconds.Answer()
	if log.Seconds[30].Armed != mean {
		r.Errorf("%d W are paid for, and the log has %d W", mean, log.Seconds[30].Armed)
	}
	return mean, !slices.Contains(log.Unknown, true)
}

func (r *rig) wantArmed(minute time.Duration, want unit.Watts, wantStated bool) {
	r.Helper()
	if mean, stated := r.armedIn(minute); mean != want || stated != wantStated {
		r.Errorf("at %v, %d W were armed, want %d; the log states that time: %v", minute, mean, want, stated)
	}
}

func TestADisownedDeviceIsTakenOutOfWhatWasArmed(t *testing.T) {
	r := newRig(t, 1, 1, 2, 3, 4)
	r.hold(0, 1000)
	r.hold(1, 4000)
	r.hold(2, 20)
	r.runUntil(2 * quarter) // the first minutes are filed by then
	r.disown(2)
	r.disown(3) // it held nothing
	r.wantArmed(time.Minute, 5000, true)
	r.disown(1)
	r.runUntil(3 * quarter)
	r.wantArmed(time.Minute, 1000, false)
	r.wantArmed(2*quarter-2*time.Minute, 1000, false)
	r.wantArmed(2*quarter+time.Minute, 1000, true)
}

func TestADisownedDevicesRatingBoundsWhatItHeldInThePreviousFormat(t *testing.T) {
	r := newRig(t, 1, 1, 2, 3)
	r.hold(0, 4000)
	r.hold(1, 3000)
	r.hold(2, 1000)
	r.runUntil(quarter)
	keep := func(b []byte) []byte { return b }
	snapshot := r.book.Stream(nil, keep)
	from := piecewise.Of(snapshot[:len(snapshot)-len(r.book.holdings.stream(nil, keep))])
	if r.book.Inherit(from, 3); from.End() != nil {
		t.Fatal(from.End())
	}
	r.hold(2, 1000)
	r.runUntil(2 * quarter)
	r.disown(2)
	r.wantArmed(time.Minute, 8000-rating, false)
	r.wantArmed(quarter+3*time.Minute, 7000, false)
}
