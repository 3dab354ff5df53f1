package shard

// A removed device's customer has left. It is given no share and no fallback, and has no vote, but it keeps its place and its key.
// So unlike a revocation this can be undone, and a token may ask for it (promise 9). See journal/daily-work.md.

// benched reports whether the operator has taken the device's share away.
func (c *contact) benched() bool { return c.suspended || c.about.removed }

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
