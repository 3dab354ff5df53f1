package multiraft

import (
	"context"
	"errors"
	"math"

	"github.com/hashicorp/raft"

	"prearm/internal/sys/clock"
)

// This file works round bugs and gaps in hashicorp/raft. Review it when the library
// is upgraded. A few workarounds are single lines elsewhere:
//
//   - ownClaims: a leader whose disk has stalled would lead for ever (hashicorp/raft#503).
//   - serveInstall: a late copy of a snapshot would be installed over newer state.
//   - stepDown: a future can wait for ever once the library is shut down, so none is used.
//   - requestVote: certain words in an error are taken for a granted pre-vote.
//   - raftstore's GetLog and VoteStore: the library panics on a store's error.
//
// Quick elections (election.go) and the leader's parallel sync (ahead.go) are
// features that the library lacks, and not bugs.

// campaign has the library call an election now, for a term above the given one.
// It has no method for that, so we send it messages as if from a peer.
func (rep *Replica) campaign(term uint64) {
	node := rep.raft.Load()
	anonymous := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	if node.State() == raft.Candidate || rep.replaceable() {
		term++ // only a new term ends a campaign before its timeout, or deposes a leader that has resigned
	}
	if term > node.CurrentTerm() {
		// An append that fits no log carries its term and nothing else.
		_, _ = rep.deliver(rep.ctx, &raft.AppendEntriesRequest{RPCHeader: anonymous, Term: term, PrevLogEntry: math.MaxUint64}, nil)
	}
	if node.State() == raft.Follower {
		_, _ = rep.deliver(rep.ctx, &raft.TimeoutNowRequest{RPCHeader: anonymous}, nil)
	}
}

// limitCommitIndex keeps a follower from committing entries that the leader has not
// checked. The library would commit as far as its own log goes, stale or not.
func limitCommitIndex(req *raft.AppendEntriesRequest) {
	req.LeaderCommitIndex = min(req.LeaderCommitIndex, req.PrevLogEntry+uint64(len(req.Entries)))
}

// heartbeatWouldWait reports whether a request is a heartbeat that the library would queue
// behind a write to the disk. A leader that hears nothing steps down, so we answer it ourselves.
func (rep *Replica) heartbeatWouldWait(req *raft.AppendEntriesRequest) bool {
	return isHeartbeat(req) && len(rep.following) > 0 && req.Term == rep.store.Votes.HardState().Term
}

// skipSnapshotted drops the part of an append that the snapshot covers. It is
// committed, so it matches; but the library would look for it in the log, turn
// the append down, and be sent snapshots for ever (hashicorp/raft#697).
func (rep *Replica) skipSnapshotted(req *raft.AppendEntriesRequest) {
	snapshot := rep.store.SnapshotPosition()
	if snapshot.Index == 0 || req.PrevLogEntry > snapshot.Index {
		return
	}
	covered := snapshot.Index - req.PrevLogEntry
	leadersTerm := snapshot.Term // of the snapshot's last entry, as far as the append tells
	if covered == 0 {
		leadersTerm = req.PrevLogTerm
	} else if covered <= uint64(len(req.Entries)) {
		leadersTerm = req.Entries[covered-1].Term
	}
	if leadersTerm != snapshot.Term {
		return
	}
	req.PrevLogEntry = 0
	req.PrevLogTerm = 0
	req.Entries = req.Entries[min(covered, uint64(len(req.Entries))):]
}

// awaitFollower returns once a follower answers again, or false if ctx ends first.
// Were the library told of each failed call, it would back off for up to 10 s.
func (t *transport) awaitFollower(ctx context.Context, seat int, term uint64) bool {
	heartbeat := func(b []byte) []byte { return appendEntries(b, &raft.AppendEntriesRequest{Term: term}) }
	for pause := probeInterval / 16; clock.Sleep(ctx, pause); pause = min(2*pause, probeInterval) {
		if _, err := t.ask(ctx, seat, methodAppend, heartbeat); err == nil {
			return true
		}
	}
	return false
}

// SetHeartbeatHandler declines the library's fast path, which can change the
// term under a leader's feet (hashicorp/raft#695).
func (*transport) SetHeartbeatHandler(func(raft.RPC)) {}

// TimeoutNow declines the library's transfer of leadership, which can leave a node
// unable to write when it next leads (hashicorp/raft#696).
func (*transport) TimeoutNow(raft.ServerID, raft.ServerAddress, *raft.TimeoutNowRequest, *raft.TimeoutNowResponse) error {
	return errors.ErrUnsupported
}
