package multiraft

import (
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/raft/v3"
)

// Status describes the replica.
func (rep *Replica) Status() Status {
	s := Status{
		Group: rep.id, Seat: rep.seat, Phase: rep.phase(),
		Term: rep.term(), Last: rep.store.Last().Index, Snapshot: rep.store.SnapshotPosition().Index,
	}
	s.SnapshotBytes = rep.store.SnapshotBytes()
	s.Leader, _ = rep.host.Leader(rep.id)
	if b := rep.bond.Load(); b != nil {
		s.Pledged = b.held.Load() && !rep.missesHeir()
	}
	if rep.seats()[rep.seat] != rep.host.self {
		s.ReadyFor = int(rep.preparedFor.Load())
	}
	s.Halt, s.Hung = rep.halted.Load().asOf(rep.host.ticks.Load()), rep.hung()
	s.Divergence = rep.host.divergence(rep.id)
	s.Agreed = rep.comparison.agreed.Load()
	if disputed := rep.comparison.disputed.Load(); disputed > s.Agreed {
		s.Disputed = disputed
	}
	rep.mu.Lock()
	s.Applied = rep.applied.Index
	s.Refused = rep.refused
	if n := len(rep.skipped); n > 0 {
		s.Skipped = rep.skipped[n-1].from
	}
	rep.mu.Unlock()
	var w *waitReason
	switch {
	case s.Phase == Stopped:
		w = &waitReason{reason: context.Cause(rep.ctx).Error()}
	case s.Halt != nil:
		w = &waitReason{reason: fmt.Sprintf("it cannot apply entry %d: %s", s.Halt.Index, s.Halt.Cause)}
	case s.Hung:
		w = &waitReason{reason: "it has hung while taking a snapshot, and applies nothing"}
	case rep.inDoubt():
		w = rep.elector.whyInDoubt()
	case s.Phase == Census:
		w = cmp.Or(rep.elector.waiting.Load(), &waitReason{reason: "it is starting"})
	case nobody(s.Leader):
		w = rep.elector.whyLeaderless()
	case !rep.CaughtUp() || s.Applied+rep.host.limits.trailing < rep.leaderCommit.Load():
		w = &waitReason{reason: "it is copying the log and the history from the leader"}
	default:
		s.CaughtUp = true
		return s
	}
	s.Waiting = w.reason
	s.WaitingFor = w.nodes
	return s
}

func (rep *Replica) phase() Phase {
	switch {
	case rep.ctx.Err() != nil:
		return Stopped
	case !rep.started():
		return Census
	case rep.halted.Load() != nil:
		return Halted
	case rep.inDoubt():
		return Census
	case rep.state() == raft.StateLeader:
		return Leader
	case rep.state() == raft.StateCandidate:
		return Candidate
	}
	return Follower
}
