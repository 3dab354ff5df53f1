package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/raft"

	"prearm/protocol/wire"
)

var errNoSeat = errors.New("this node holds no such seat")

// serve routes one kind of message to the seat that it is for, within the fence.
func (h *Host) serve(method string, handle func(g *Replica, ctx context.Context, from int, r *wire.Reader) ([]byte, error)) {
	h.Mesh.Handle(method, func(ctx context.Context, node NodeID, req []byte) ([]byte, error) {
		r := wire.NewReader(req)
		e := readEnvelope(&r)
		g := h.Replica(e.group)
		if r.Failed() || g == nil || g.seat != e.to || e.from == e.to || !g.enter() {
			return nil, errNoSeat
		}
		defer g.work.Done()
		if err := g.speaksWith(e.from, node); err != nil {
			return nil, err
		}
		reply, err := handle(g, ctx, e.from, &r)
		if err == nil {
			err = g.speaksWith(e.from, node)
		}
		return reply, err
	})
}

// deliver hands a message to the library's main loop and returns its answer.
func (g *Replica) deliver(ctx context.Context, command any, body io.Reader) (any, error) {
	if g.raft.Load() == nil {
		return nil, errNotReady
	}
	answer := make(chan raft.RPCResponse, 1)
	select {
	case g.inbox <- raft.RPC{Command: command, Reader: body, RespChan: answer}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-g.ctx.Done():
		return nil, context.Cause(g.ctx)
	}
	select {
	case a := <-answer:
		return a.Response, a.Error
	case <-g.ctx.Done():
		return nil, context.Cause(g.ctx)
	}
}

// hold takes a turn that the caller gives back by receiving from it.
func (g *Replica) hold(ctx context.Context, turn chan struct{}) error {
	select {
	case turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-g.ctx.Done():
		return context.Cause(g.ctx)
	}
}

func (g *Replica) serveAppend(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	req := readEntries(r, from)
	if err := r.End(); err != nil {
		return nil, err
	}
	if isHeartbeat(req) && len(g.following) > 0 && req.Term == g.store.votes.hardState().term {
		// It would wait for the disk, and a leader that hears nothing resigns.
		// The answer acknowledges no entry.
		return verdict{term: req.Term, yes: true}.encode(), nil
	}
	if err := g.hold(ctx, g.following); err != nil {
		return nil, err
	}
	defer func() { <-g.following }()
	if req.LeaderCommitIndex > 0 {
		g.leaderCommit.Store(req.LeaderCommitIndex)
	}
	// The library would commit as far as its own log goes, checked or not.
	req.LeaderCommitIndex = min(req.LeaderCommitIndex, req.PrevLogEntry+uint64(len(req.Entries)))
	g.skipSnapshotted(req)
	g.watchForSkips(req.Entries)
	answer, err := g.deliver(ctx, req, nil)
	if err != nil {
		return nil, err
	}
	resp := answer.(*raft.AppendEntriesResponse)
	return verdict{resp.Term, resp.LastLog, resp.Success}.encode(), nil
}

// skipSnapshotted drops the part of an append that the snapshot covers. It is
// committed, so it matches; but the library would look for it in the log, turn
// the append down, and be sent snapshots for ever (hashicorp/raft#697).
func (g *Replica) skipSnapshotted(req *raft.AppendEntriesRequest) {
	at := g.store.snapshotted()
	if at.index == 0 || req.PrevLogEntry > at.index {
		return
	}
	covered, theirs := at.index-req.PrevLogEntry, at.term
	if covered == 0 {
		theirs = req.PrevLogTerm
	} else if covered <= uint64(len(req.Entries)) {
		theirs = req.Entries[covered-1].Term
	}
	if theirs != at.term {
		if req.Term > at.term && req.Term >= g.store.votes.hardState().term {
			g.fail(fmt.Errorf("entry %d differs from the leader's: the group went on without this disk", at.index))
		}
		return
	}
	req.PrevLogEntry, req.PrevLogTerm = 0, 0
	req.Entries = req.Entries[min(covered, uint64(len(req.Entries))):]
}

func (g *Replica) serveInstall(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	term, at, state := r.Uint(), readPosition(r), r.Bytes()
	if err := r.End(); err != nil {
		return nil, err
	}
	if err := g.hold(ctx, g.following); err != nil {
		return nil, err
	}
	defer func() { <-g.following }()
	node := g.raft.Load()
	if node == nil {
		return nil, errNotReady
	}
	if at.index <= node.AppliedIndex() {
		// A late copy, which the library would install over newer state.
		return verdict{term: node.CurrentTerm(), yes: true}.encode(), nil
	}
	if held, err := g.historyHeld(); err != nil {
		return nil, err
	} else if held < at.index {
		return nil, fmt.Errorf("history is held only to entry %d of %d", held, at.index)
	}
	answer, err := g.deliver(ctx, &raft.InstallSnapshotRequest{
		RPCHeader: header(from), SnapshotVersion: raft.SnapshotVersionMax, Term: term,
		LastLogIndex: at.index, LastLogTerm: at.term, Size: int64(len(state)),
		Configuration: raft.EncodeConfiguration(voters()), ConfigurationIndex: 1,
	}, bytes.NewReader(state))
	if err != nil {
		return nil, err
	}
	resp := answer.(*raft.InstallSnapshotResponse)
	return verdict{term: resp.Term, yes: resp.Success}.encode(), nil
}

func (g *Replica) serveVote(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	q := readVoteRequest(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if f := g.voteBarrier.Load(); f == nil || !f.allow(q) || q.loss < g.store.loss.Load() {
		return nil, errNoVote
	}
	var command any = &raft.RequestVoteRequest{
		RPCHeader: header(from), Term: q.term, LastLogIndex: q.last.index, LastLogTerm: q.last.term, LeadershipTransfer: q.canvassed,
	}
	if q.trial {
		command = &raft.RequestPreVoteRequest{RPCHeader: header(from), Term: q.term, LastLogIndex: q.last.index, LastLogTerm: q.last.term}
	}
	answer, err := g.deliver(ctx, command, nil)
	if err != nil {
		return nil, err
	}
	if resp, ok := answer.(*raft.RequestPreVoteResponse); ok {
		return verdict{term: resp.Term, yes: resp.Granted}.encode(), nil
	}
	resp := answer.(*raft.RequestVoteResponse)
	return verdict{term: resp.Term, yes: resp.Granted}.encode(), nil
}

func (g *Replica) servePeerStatus(_ context.Context, _ int, r *wire.Reader) ([]byte, error) {
	if g.quiet() {
		return nil, errNotReady
	}
	return g.peerStatus().encode(), r.End()
}
