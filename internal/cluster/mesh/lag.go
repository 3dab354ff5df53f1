package mesh

import (
	"time"

	"prearm/internal/cluster/laggard"
)

// Lag says how promptly a peer answers pings. Unlike calls they never time out, and several may be
// on their way. So they go on measuring a link that is too full for anything else.
func (m *Mesh) Lag(peer NodeID) laggard.Link {
	l := m.link(peer)
	if l == nil {
		return laggard.Link{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	lag := l.lag
	lag.Heard = l.conn != nil && lag.Answers > 0 && l.conn.missed.Load() <= fullLinkPings
	if len(l.pinged) > 0 {
		lag.Owed = time.Since(l.pinged[0])
	}
	return lag
}

// sendPing pings the peer, which answers in order. The caller holds l.mu.
func (l *link) sendPing(ping message) {
	if len(l.pinged) < maxPings {
		l.pinged = append(l.pinged, time.Now())
		l.conn.send(ping)
	}
}

// notePing takes an answer. The caller holds l.mu.
func (l *link) notePing(answer stamp) {
	if len(l.pinged) > 0 {
		now := l.mesh.clock.Now() // before the time that the ping took, so that a pause in between only loosens the bound
		l.mesh.time.lead.note(l.peer, answer, now.Add(-time.Since(l.pinged[0])))
		l.lag.Answers, l.lag.Took, l.pinged = l.lag.Answers+1, time.Since(l.pinged[0]), l.pinged[1:]
	}
}
