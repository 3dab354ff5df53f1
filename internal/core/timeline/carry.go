package timeline

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// mostCarried bounds the work that a timestamp of an unknown era can cause.
const mostCarried = 32

// A Carry sets an era beside the present one.
type Carry struct {
	// Lasted is from its first timestamp to its last, by its own clock.
	Lasted Range
	// By turns one of its timestamps into about what the present era's clock showed then. That tells how old one is, and which
	// of two is the later, to within the time that a change of leader took. Only a [Map] gives a date.
	By unit.UTC
}

// Carry returns that of a recent era, if monotonic clocks have been read all the time since.
func (t *Timeline) Carry(id checkin.Era) (Carry, bool) {
	c := Carry{Lasted: Range{To: t.Now}}
	for i := len(t.eras) - 1; i >= max(len(t.eras)-mostCarried, 0); i-- {
		e := &t.eras[i]
		if e.id == id {
			c.Lasted.From = e.start
			return c, true
		}
		set, known := t.setBefore(i)
		if !known {
			break
		}
		c = Carry{Range{To: e.previousEnd}, c.By + set}
	}
	return Carry{}, false
}

// Unbroken reports whether monotonic clocks were read all the time from one of two eras to the other.
func (t *Timeline) Unbroken(a, b checkin.Era) bool {
	place := func(id checkin.Era) int { return slices.IndexFunc(t.eras, func(e era) bool { return e.id == id }) }
	i, j := place(a), place(b)
	for n := max(i, j); n > min(i, j); n-- {
		if _, known := t.setBefore(n); !known {
			return false
		}
	}
	return min(i, j) >= 0
}

// setBefore returns how far the cluster's time was set on as era i began.
func (t *Timeline) setBefore(i int) (set unit.UTC, known bool) {
	switch e := &t.eras[i]; {
	case i == 0:
		return 0, false
	case e.clock == t.eras[i-1].clock:
		return e.zero - t.eras[i-1].zero, true
	default:
		return unit.UTC(e.set), e.joined
	}
}
