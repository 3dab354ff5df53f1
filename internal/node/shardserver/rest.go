package shardserver

import (
	"context"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/internal/core/standby"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// idle is the longest that a leader goes without an entry. Leases expire,
	// and loans move, only as entries carry time into the log.
	idle = 500 * time.Millisecond
	// longestRest takes its place for a shard in which nothing can expire or move. The
	// ledger's slow clock misses a rest if another leader ends it, and this bounds what it misses.
	longestRest = time.Hour
)

// A lastEntry is what a proposer committed last.
type lastEntry struct {
	term           uint64
	stamped, ended unit.Instant
	notice         standby.Notice
	summary        *shard.Summary
}

// keepTime asks, at each beat, for an entry in every shard that this node leads and that needs one. It is the only timer that an idle shard has.
func (s *Server) keepTime() {
	for clock.Sleep(s.ctx, shard.UntilCommit(s.Time(), s.CommitInterval())) {
		now, beat := s.cfg.Clock.Now(), s.CommitInterval()
		for _, p := range s.held() {
			if _, leading := p.group.Leading(); !leading || p.committing.Load() {
				continue
			}
			if summary := p.resting(s.ctx); summary != nil {
				s.news.note(*summary, now, s.cfg.Mesh.Self())
			} else if last := p.last.Load(); last == nil || now.Sub(last.ended)+beat > idle || last.summary.HandingOver && s.handingOver() {
				_, _ = p.nextBarrier(false) // a full queue makes an entry too
			}
		}
	}
}

// resting returns the shard's last summary, if this node leads it and another entry would change nothing. Otherwise it returns nil.
func (p *proposer) resting(ctx context.Context) *shard.Summary {
	last, cfg := p.last.Load(), &p.server.cfg
	if last == nil || !last.summary.AtRest || p.committing.Load() {
		return nil
	}
	now := cfg.Clock.Now()
	if term, _ := p.group.Leading(); term != last.term || now.Sub(last.ended) >= longestRest || !cfg.Host.Quorate(topology.GroupID(p.id)) {
		return nil
	}
	if p.server.assignment(p.id).Supersedes(last.summary.Assignment) || p.server.news.overview(now).wakes(last.summary) {
		return nil
	}
	var still bool // Raft may have told it of a loss
	if err := p.read(ctx, func(state *shard.Shard) { still = state.AtRest() }); err != nil || !still {
		return nil
	}
	return last.summary
}
