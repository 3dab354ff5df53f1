package mesh

import (
	"sync"
	"sync/atomic"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A machine that is put back to a snapshot gets its old clock back, so every peer's seems to leap ahead. A round trip bounds
// how far a peer's clock leads this one, however slow the link. A later ping that breaks the bound shows that time was lost.
// Each connection begins with a ping, so that is known before any call is made or answered on it.

// maxLostTime is less than any run needs to give its first vote.
const maxLostTime = time.Second

// A leadBound is the most by which a peer's clock led this node's, at some time.
type leadBound struct {
	clockID uint64
	most    time.Duration
	at      unit.Instant
}

func (b leadBound) asOf(now unit.Instant) time.Duration {
	return b.most + 2*plan.Drift(now.Sub(b.at).Abs())
}

type leadBounds struct {
	mu     sync.Mutex
	peers  map[NodeID]leadBound
	losses atomic.Uint64
}

// note takes the answer to a ping that was sent at the given time.
func (l *leadBounds) note(peer NodeID, answer stamp, sent unit.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh := leadBound{answer.clockID, answer.reading.Sub(sent), sent}
	if old, known := l.peers[peer]; known && old.clockID == fresh.clockID && old.asOf(sent) < fresh.most {
		return
	}
	if l.peers == nil {
		l.peers = map[NodeID]leadBound{}
	}
	l.peers[peer] = fresh
}

// check takes any stamp that has just arrived.
func (l *leadBounds) check(peer NodeID, s stamp, now unit.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b, known := l.peers[peer]; known && b.clockID == s.clockID && s.reading.Sub(now) > b.asOf(now)+maxLostTime {
		l.losses.Add(1)
		clear(l.peers)
	}
}

// LostTime counts the times that this node's clock has been found to have lost over a second against a peer's.
func (m *Mesh) LostTime() uint64 { return m.time.lead.losses.Load() }
