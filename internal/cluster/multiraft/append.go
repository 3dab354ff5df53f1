package multiraft

import (
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
)

// An incoming append, and what came of it.
type incoming struct {
	address
	appendRequest
	omitted []byte // as in [outgoing]

	rep      *Replica // nil if it was refused
	reply    appendReply
	unsynced *raftstore.Batch // which the reply must wait for
}

// takeAppend gives an append to its replica, and waits for no sync.
func (h *Host) takeAppend(ctx context.Context, peer member, in *incoming) {
	rep, err := h.admit(methodAppend, in.address, peer)
	if err != nil {
		return
	}
	defer rep.work.Done()
	if rep.checkLoss(ctx, in.loss) != nil {
		return
	}
	in.rep = rep
	if !rep.previews.complete(in.entries, in.omitted) {
		in.reply.outcome = postponed
		return
	}
	select {
	case rep.following <- struct{}{}:
		in.reply = rep.follow(in.from, in.appendRequest)
		in.unsynced = rep.store.Log.Unsynced()
		<-rep.following
	default:
		in.reply.outcome = postponed
	}
}

func (rep *Replica) follow(leader int, q appendRequest) appendReply {
	answer := rep.drive(func(node raftNode) {
		node.step(leader, raftpb.MsgApp, q.term, &raftpb.Message{LogTerm: &q.after.Term, Index: &q.after.Index, Commit: &q.commit, Entries: q.entries})
	})
	if answer == nil {
		return appendReply{outcome: refused, term: rep.term()} // which tells a leader if it has been deposed
	}
	if q.commit > 0 {
		rep.leaderCommit.Store(q.commit)
	}
	if answer.GetReject() {
		return appendReply{rejected, answer.GetTerm(), position{Term: answer.GetLogTerm(), Index: answer.GetRejectHint()}}
	}
	return appendReply{accepted, answer.GetTerm(), position{Index: answer.GetIndex()}}
}

// awaitReply returns the reply once all that it vouches for is synced (promise 4).
func (in *incoming) awaitReply(ctx context.Context, peer member) appendReply {
	if in.rep == nil || in.unsynced.Wait(ctx) != nil || !in.rep.remember() || in.rep.checkCaller(methodAppend, in.from, peer) != nil {
		return appendReply{outcome: refused}
	}
	return in.reply
}

// takeReply tells a leader what came of an append.
func (rep *Replica) takeReply(node raftNode, o outgoing, a appendReply) {
	if o.lead.ctx.Err() != nil {
		return
	}
	o.lead.followers[o.seat].refusing = a.outcome == refused
	switch {
	case a.term > o.term:
		node.step(o.seat, raftpb.MsgAppResp, a.term, &raftpb.Message{})
	case a.outcome == accepted && a.match.Index <= rep.store.Log.Last().Index:
		node.step(o.seat, raftpb.MsgAppResp, o.term, &raftpb.Message{Index: &a.match.Index})
	case a.outcome == rejected && a.match.Index < node.progress()[o.seat].Match:
		node.forgetProgress(o.seat)
	case a.outcome == rejected:
		node.step(o.seat, raftpb.MsgAppResp, o.term, &raftpb.Message{Reject: new(true), Index: &o.after.Index, RejectHint: &a.match.Index, LogTerm: &a.match.Term})
	default:
		node.ReportUnreachable(raftID(o.seat))
	}
}

// progress returns what a leader knows of each seat's log.
func (n raftNode) progress() (all [topology.Voters]tracker.Progress) {
	n.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[seatOf(id)] = p })
	return all
}

// forgetProgress is for a seat that lacks entries which it once acknowledged: its disk is old or empty, or it has a new
// holder. The library would never send those again, unless to a new member. So the seat is taken out and put back, in
// this leader's memory alone. A majority of the four that are left meanwhile is still three.
func (n raftNode) forgetProgress(seat int) {
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		n.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: new(raftID(seat))})
	}
}
