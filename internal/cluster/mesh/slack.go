package mesh

import (
	"time"
)

// A node knows when its own link is full, and says so in its pings. Its peers cannot tell by themselves, since
// their links may be clear. They would take it for dead, and stop the very commits that would relieve it. See journal/congestion.md.

// An excuse is the slack that a peer last asked for.
type excuse struct {
	slack time.Duration
	heard time.Time
}

// Slack returns how much longer than usual a peer that is well may take to answer: as
// long as other traffic may hold up this node's link, or the peer's while it is still heard.
func (m *Mesh) Slack(peer NodeID) time.Duration {
	if e, ok := m.excuses.Load(peer); ok && time.Since(e.(excuse).heard) < excuseLife {
		return max(m.slack(), e.(excuse).slack)
	}
	return m.slack()
}

func (m *Mesh) noteExcuse(peer NodeID, slack time.Duration) {
	if slack > 0 {
		m.excuses.Store(peer, excuse{min(slack, maxExcuse), time.Now()})
	}
}

// Congested reports whether a peer is within reach, but may answer late because a link is full.
// The peer's next request for slack may be held up too, so its last counts for as long as that can take.
func (m *Mesh) Congested(peer NodeID) bool {
	e, asked := m.excuses.Load(peer)
	return m.Reachable(peer) && (m.slack() > 0 || asked && time.Since(e.(excuse).heard) < maxExcuse)
}
