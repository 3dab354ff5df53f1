package storm

import (
	"time"

	"prearm/protocol/unit"
)

// A surge is a report or an acknowledgement from one in surgePart of a gateway's homes, within surgeWindow.
const surgePart, surgeWindow = 50, time.Second

// A Surge tells a storm from its stragglers. Those come for many seconds, and quick beats for each would cost a fifth as much as the storm.
type Surge struct {
	// Until is when the storm ends, unless it surges again.
	Until unit.Instant

	since unit.Instant
	count int
}

// Add counts a report or the acknowledgement that follows one, and reports whether it is part of a surge.
func (s *Surge) Add(n *Node, now unit.Instant) bool {
	if now.Sub(s.since) > surgeWindow {
		s.since, s.count = now, 0
	}
	if s.count++; float64(s.count*surgePart) < n.Homes {
		return false
	}
	s.Until = max(s.Until, now.Add(n.Span()))
	return true
}
