package shardserver

import (
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/storm"
	"prearm/protocol/unit"
)

// All the shards that a node leads begin their entries at the same moments, called rounds.
// So they share a sync, a signature, and a message to each peer.

const (
	// transitMemory is how long a gateway that sends nothing is still waited for.
	transitMemory = time.Second
	// transitCreep is how far one slow call raises a transit. It is the link that is waited for, and not a queue.
	transitCreep = 100 * time.Microsecond
)

type rounds struct {
	mu       sync.Mutex
	next     chan struct{} // closed when the next round begins; nil if none is wanted
	last     unit.UTC
	transits map[topology.NodeID]transit
}

// A transit is how long a gateway's calls take to arrive, by the two nodes' ideas of cluster time.
type transit struct {
	takes time.Duration
	seen  unit.Instant
}

// nextRound returns a channel that is closed when the next round begins.
func (s *Server) nextRound() <-chan struct{} {
	r := &s.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next != nil {
		return r.next
	}
	round := storm.Round{Last: r.last, Beat: s.CommitInterval(), Farthest: r.farthest(s.cfg.Clock.Now())}
	if s.cfg.StormBeat != nil {
		if beat, inStorm := s.cfg.StormBeat(); inStorm {
			round.Beat, round.Storm = beat, true
		}
	}
	r.next = make(chan struct{})
	time.AfterFunc(round.Delay(s.Time()), func() {
		now := s.Time()
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.next)
		r.next, r.last = nil, now
	})
	return r.next
}

// farthest returns the longest transit. The caller holds r.mu.
func (r *rounds) farthest(now unit.Instant) (longest time.Duration) {
	for _, t := range r.transits {
		if now.Sub(t.seen) < transitMemory {
			longest = max(longest, t.takes)
		}
	}
	return longest
}

func (r *rounds) noteTransit(from topology.NodeID, took time.Duration, now unit.Instant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if before, known := r.transits[from]; known {
		took = min(took, before.takes+transitCreep)
	}
	r.transits[from] = transit{takes: max(took, 0), seen: now}
}
