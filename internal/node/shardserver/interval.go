package shardserver

import (
	"time"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// shortCheckIn, 20 s, is the shortest check-in period under which shards may commit at the slow
// shard.CalmCommitInterval. The ledger counts a lease as ending later by the time for which its
// request was held. So when a region is cut off, the reserve is short by that time divided by the
// check-in period.
const shortCheckIn = 50 * shard.CalmCommitInterval

// CommitInterval returns how often shards now commit, unless there is a storm. Nodes may
// differ on it for a moment, which costs only some entries.
func (s *Server) CommitInterval() time.Duration { return s.news.commitInterval(s.cfg.Clock.Now()) }

func (n *news) commitInterval(now unit.Instant) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case now < n.handOverUntil:
		return handover.CommitInterval
	case now < n.fastCommitsUntil:
		return shard.CommitInterval
	default:
		return shard.CalmCommitInterval
	}
}

// restless reports whether a shard needs the whole cluster to commit every 200 ms instead of 400 ms:
// over a twentieth of its devices are responding, or their check-in period is under shortCheckIn.
func restless(s *shard.Summary) bool {
	return inDip(s) || s.Assignment.Terms.CheckIn < shortCheckIn
}

func inDip(s *shard.Summary) bool { return s.Responding > s.Present/20 }

// InDip reports whether a twentieth of some shard's devices are responding, so that a storm may come.
func (s *Server) InDip() bool {
	now := s.cfg.Clock.Now()
	s.news.mu.Lock()
	defer s.news.mu.Unlock()
	return now < s.news.dipUntil
}
