package shard

import (
	"slices"
)

// A removed device's customer has left. It is given no share and no fallback, and has no vote, but it keeps its place and its key.
// So unlike a revocation this can be undone, and a token may ask for it (promise 9). See journal/daily-work.md.

// benched reports whether the operator has taken the device's share away.
func (c *contact) benched() bool { return c.suspended || c.about.removed }

func (s *Shard) setRemoved(position int, removed bool) {
	s.contacts[position].about.removed = removed
	switch at, listed := slices.BinarySearch(s.removed, position); {
	case removed && !listed:
		s.removed = slices.Insert(s.removed, at, position)
		s.ledger.Withdraw(position)
		s.roster.NoteRemoval(position, s.log.Now.Add(s.ledger.LongestLease()), &s.log)
	case !removed && listed:
		s.removed = slices.Delete(s.removed, at, at+1)
		s.roster.NoteReturn(position, &s.log)
	}
}

// countRemoved takes out of a summary the removed devices that hold no lease. Nobody expects to hear from those, so they raise no alarm.
func (s *Shard) countRemoved(m *Summary) {
	for _, position := range s.removed {
		c := &s.contacts[position]
		if c.rating == 0 {
			continue
		}
		if c.suspended {
			m.Suspended--
		}
		if s.ledger.Account(position).Sure() {
			m.Removed++
		} else {
			m.Enrolled, m.Unplugged = m.Enrolled-1, m.Unplugged+1
		}
	}
}
