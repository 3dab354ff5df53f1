package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// No follower listens for heartbeats: the nodes' probes say who is alive, and who leads. But a probe does
// not show that a replica has restarted, or has missed an append. So twice a second each leader calls
// the roll, with an empty append. For all of a node's groups that is one call to each peer, and no sync.
// An empty append also tells of a commit. An entry does both as well, so a follower that gets one at each beat is sent nothing else.

// A follower is what a leader knows of another seat, besides the library's progress. The consensus lock guards it.
type follower struct {
	refusing  bool   // the last append failed, or was refused
	heardAt   uint64 // the last tick at which its node answered, and it was not refusing
	refilling bool   // it waits for a snapshot
	told      uint64 // the newest entry that the last append called committed
	busyUntil uint64 // the tick by which it is likely to be sent another entry
}

func (h *Host) runRollCalls() {
	for {
		select {
		case <-h.rollCallDue:
		case <-h.ctx.Done():
			return
		}
		now, answeredAt := h.lastAnswers()
		for _, rep := range h.openReplicas() {
			if rep.leadership.Load() != nil {
				rep.drive(func(node raftNode) { rep.callRoll(node, now, answeredAt) })
			}
		}
		h.flushLines()
	}
}

// lastAnswers returns the present tick, and that of each peer's last answer to a probe.
func (h *Host) lastAnswers() (uint64, map[NodeID]uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := make(map[NodeID]uint64, len(h.peers))
	for id, p := range h.peers {
		at[id] = p.answeredAt
	}
	return h.ticks.Load(), at
}

// callRoll runs at every tick. It calls a follower that often only if something is amiss.
// A leader that has been without a majority for leaderTimeout gives up.
func (rep *Replica) callRoll(node raftNode, now uint64, answeredAt map[NodeID]uint64) {
	lead := rep.leadership.Load()
	if lead == nil {
		return
	}
	present, progress := 1, node.progress()
	for seat, holder := range rep.seats() {
		if seat == rep.seat {
			continue
		}
		f := &lead.followers[seat]
		if !f.refusing && rep.checkFence(seat, holder) == nil {
			f.heardAt = max(f.heardAt, answeredAt[holder])
		}
		if now < max(f.heardAt, lead.electedAt)+uint64((leaderTimeout+rep.host.Slack(holder))/probeInterval) {
			present++
		}
		if rep.callIsDue(f, progress[seat], now) {
			rep.callFollower(node, lead, seat, progress[seat])
		}
	}
	if present <= maxFaults {
		rep.log.Warn("too few seats answer, so this one gives up leading", "answering", present)
		node.abdicate()
	}
}

// isUntold reports whether a follower has been sent an entry that it does not know to be committed.
func (rep *Replica) isUntold(f *follower, p tracker.Progress) bool {
	return p.State == tracker.StateReplicate && f.told < min(rep.consensus.commit.Load(), p.Next-1)
}

func (rep *Replica) callIsDue(f *follower, p tracker.Progress, now uint64) bool {
	untold := rep.isUntold(f, p)
	if f.refusing || p.State == tracker.StateProbe || untold && rep.awaitedAfter(f.told) {
		return true
	}
	return now >= f.busyUntil && (untold || now%rollCallTicks == 0)
}

func (rep *Replica) callFollower(node raftNode, lead *leadership, seat int, p tracker.Progress) {
	q := appendRequest{term: lead.term, commit: rep.consensus.commit.Load()}
	if term, held := rep.store.Log.Term(p.Next - 1); held && p.State != tracker.StateSnapshot {
		q.after = position{Term: term, Index: p.Next - 1}
	} else if !lead.followers[seat].refusing {
		node.step(seat, raftpb.MsgHeartbeatResp, lead.term, &raftpb.Message{}) // which has a snapshot sent, unless one is on its way
	}
	rep.sendAppend(seat, q)
}
