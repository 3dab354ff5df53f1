// Package reminder finds the replies of a storm that were lost, or whose acknowledgements were.
//
// A home cannot tell a lost packet from a queue, so it must wait as long as the queue may be. A gateway can. Replies that leave
// together pass through the same queues, wherever those are. So once most of them have been acknowledged, the rest are not
// queued but lost. That needs no rate and no forecast. See journal/reminders.md.
package reminder

import (
	"time"

	"prearm/protocol/unit"
)

const (
	// Span is the time within which replies count as leaving together.
	Span = 100 * time.Millisecond
	// Patience is how much longer than most a slow line may take.
	Patience = 600 * time.Millisecond
	// A cohort has passed the queues once only one in fewMissing is unacknowledged. So no more than that are ever reminded.
	fewMissing = 4
	// After life, the homes' own timers have run out.
	life = 7 * time.Second
	// These bound a Book. Replies beyond that are not entered.
	cohortSize, maxCohorts = 1024, 1024
)

// A Ticket names an entry of a [Book]. The zero Ticket names none.
type Ticket struct {
	cohort uint16
	place  uint16 // counted from 1
}

// A Book holds the replies that await an acknowledgement. The zero value is empty.
type Book[Reply any] struct {
	cohorts []cohort[Reply] // oldest first
	first   uint16          // the number of the oldest
}

// A cohort is the replies that left together.
type cohort[Reply any] struct {
	entries []entry[Reply] // nil once it is closed
	missing int
	left    unit.Instant
	passed  unit.Instant // since when few have been missing, or zero
}

type entry[Reply any] struct {
	reply Reply
	heard bool
}

// Empty reports whether nothing can fall due.
func (b *Book[Reply]) Empty() bool { return len(b.cohorts) == 0 }

// Sent enters a reply whose home is to answer it from now, which may be a time to come. It returns the zero Ticket if the book is full.
func (b *Book[Reply]) Sent(reply *Reply, now unit.Instant) Ticket {
	last := len(b.cohorts) - 1
	if last < 0 || now.Sub(b.cohorts[last].left).Abs() >= Span || len(b.cohorts[last].entries) == cohortSize {
		if len(b.cohorts) == maxCohorts {
			return Ticket{}
		}
		fresh := cohort[Reply]{left: now}
		if last >= 0 { // it is likely to fill as the last did
			fresh.entries = make([]entry[Reply], 0, len(b.cohorts[last].entries))
		}
		b.cohorts, last = append(b.cohorts, fresh), last+1
	}
	c := &b.cohorts[last]
	c.entries, c.missing, c.passed = append(c.entries, entry[Reply]{reply: *reply}), c.missing+1, 0
	return Ticket{b.first + uint16(last), uint16(len(c.entries))}
}

// Heard notes that a reply has been acknowledged.
func (b *Book[Reply]) Heard(t Ticket, now unit.Instant) {
	i := int(t.cohort - b.first)
	if t.place == 0 || i >= len(b.cohorts) || int(t.place) > len(b.cohorts[i].entries) {
		return
	}
	c := &b.cohorts[i]
	if e := &c.entries[t.place-1]; !e.heard {
		e.heard = true
		c.missing--
	}
	if c.passed == 0 && c.missing*fewMissing <= len(c.entries) {
		c.passed = now
	}
}

// AppendDue appends the replies that are now taken to be lost. Each is due once at most.
func (b *Book[Reply]) AppendDue(due []Reply, now unit.Instant) []Reply {
	for i := range b.cohorts {
		switch c := &b.cohorts[i]; {
		case now.Sub(c.left) >= life:
			c.entries = nil
		case c.passed != 0 && now.Sub(max(c.passed, c.left)) >= Patience:
			for j := range c.entries {
				if e := &c.entries[j]; !e.heard {
					due = append(due, e.reply)
				}
			}
			c.entries = nil
		}
	}
	for len(b.cohorts) > 0 && b.cohorts[0].entries == nil {
		b.cohorts, b.first = b.cohorts[1:], b.first+1
	}
	return due
}
