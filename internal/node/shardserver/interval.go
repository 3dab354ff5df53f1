package shardserver

import (
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// CommitInterval returns how often shards now commit, unless there is a storm. Nodes may
// differ on it for a moment, which costs only some entries.
func (s *Server) CommitInterval() time.Duration { return s.news.commitInterval(s.cfg.Clock.Now()) }

func (n *news) commitInterval(now unit.Instant) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now < n.handOverUntil {
		return handover.CommitInterval
	}
	return shard.CommitInterval
}

func inDip(s *shard.Summary) bool { return s.Responding > s.Present/20 }

// InDip reports whether a twentieth of some shard's devices are responding, so that a storm may come.
func (s *Server) InDip() bool {
	now := s.cfg.Clock.Now()
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	return now < s.news.dipUntil
}
