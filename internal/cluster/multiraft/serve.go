package multiraft

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/raft"

	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

var errNoSeat = errors.New("this node holds no such seat")

// serve routes one kind of message to the replica that it is for. See checkFence.
func (h *Host) serve(method string, handle func(rep *Replica, ctx context.Context, from int, r *wire.Reader) ([]byte, error)) {
	h.Mesh.Handle(method, func(ctx context.Context, node NodeID, req []byte) ([]byte, error) {
		r := wire.NewReader(req)
		e := readAddress(&r)
		rep := h.Replica(e.group)
		if r.Failed() || rep == nil || rep.seat != e.to || e.from == e.to || !rep.enter() {
			return nil, errNoSeat
		}
		defer rep.work.Done()
		if err := rep.checkFence(e.from, node); err != nil {
			return nil, err
		}
		if err := rep.checkLoss(ctx, e.loss); err != nil && method != methodPeerStatus && method != methodHash {
			return nil, err // those two change nothing, and a replica that was given up needs them to be emptied
		}
		reply, err := handle(rep, ctx, e.from, &r)
		if err == nil {
			err = rep.checkFence(e.from, node)
		}
		return reply, err
	})
}

// deliver hands a message to the library's main loop and returns its answer.
func (rep *Replica) deliver(ctx context.Context, command any, body io.Reader) (any, error) {
	if rep.raft.Load() == nil {
		return nil, errNotReady
	}
	answer := make(chan raft.RPCResponse, 1)
	select {
	case rep.inbox <- raft.RPC{Command: command, Reader: body, RespChan: answer}:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-rep.ctx.Done():
		return nil, context.Cause(rep.ctx)
	}
	select {
	case a := <-answer:
		return a.Response, a.Error
	case <-rep.ctx.Done():
		return nil, context.Cause(rep.ctx)
	}
}

// acquire takes a lock that is a channel, so that the wait can be cancelled. The caller unlocks by receiving from it.
func (rep *Replica) acquire(ctx context.Context, lock chan struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-rep.ctx.Done():
		return context.Cause(rep.ctx)
	}
}

func (rep *Replica) serveAppend(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	req := readEntries(r, from)
	if err := r.End(); err != nil {
		return nil, err
	}
	if rep.heartbeatWouldWait(req) {
		// This answer acknowledges no entry.
		return raftReply{term: req.Term, ok: true}.encode(), nil
	}
	if err := rep.acquire(ctx, rep.following); err != nil {
		return nil, err
	}
	defer func() { <-rep.following }()
	if req.LeaderCommitIndex > 0 {
		rep.leaderCommit.Store(req.LeaderCommitIndex)
	}
	limitCommitIndex(req)
	rep.skipSnapshotted(req)
	for _, entry := range req.Entries {
		rep.watchForSkip(entry)
	}
	answer, err := rep.deliver(ctx, req, nil)
	if err != nil {
		return nil, err
	}
	resp := answer.(*raft.AppendEntriesResponse)
	return raftReply{resp.Term, resp.LastLog, resp.Success}.encode(), nil
}

func (rep *Replica) serveInstall(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	term, at, state := r.Uint(), raftstore.ReadPosition(r), r.Bytes()
	if err := r.End(); err != nil {
		return nil, err
	}
	if err := rep.acquire(ctx, rep.following); err != nil {
		return nil, err
	}
	defer func() { <-rep.following }()
	node := rep.raft.Load()
	if node == nil {
		return nil, errNotReady
	}
	if at.Index <= node.AppliedIndex() {
		// A late copy, which the library would install over newer state.
		return raftReply{term: node.CurrentTerm(), ok: true}.encode(), nil
	}
	if held, err := rep.historyHeld(); err != nil {
		return nil, err
	} else if held < at.Index {
		return nil, fmt.Errorf("history is held only to entry %d of %d", held, at.Index)
	}
	answer, err := rep.deliver(ctx, &raft.InstallSnapshotRequest{
		RPCHeader: header(from), SnapshotVersion: raft.SnapshotVersionMax, Term: term,
		LastLogIndex: at.Index, LastLogTerm: at.Term, Size: int64(len(state)),
		Configuration: raft.EncodeConfiguration(raftstore.Voters()), ConfigurationIndex: 1,
	}, bytes.NewReader(state))
	if err != nil {
		return nil, err
	}
	resp := answer.(*raft.InstallSnapshotResponse)
	return raftReply{term: resp.Term, ok: resp.Success}.encode(), nil
}

func (rep *Replica) serveVote(ctx context.Context, from int, r *wire.Reader) ([]byte, error) {
	q := readVoteRequest(r)
	if err := r.End(); err != nil {
		return nil, err
	}
	if barrier := rep.elector.barrier.Load(); barrier == nil || !barrier.allow(q) || q.term <= rep.store.Loss().Number {
		return nil, errNoVote
	}
	var command any = &raft.RequestVoteRequest{
		RPCHeader: header(from), Term: q.term, LastLogIndex: q.last.Index, LastLogTerm: q.last.Term, LeadershipTransfer: q.leaderLost,
	}
	if q.preVote {
		command = &raft.RequestPreVoteRequest{RPCHeader: header(from), Term: q.term, LastLogIndex: q.last.Index, LastLogTerm: q.last.Term}
	}
	answer, err := rep.deliver(ctx, command, nil)
	if err != nil {
		return nil, err
	}
	if resp, ok := answer.(*raft.RequestPreVoteResponse); ok {
		return raftReply{term: resp.Term, ok: resp.Granted}.encode(), nil
	}
	resp := answer.(*raft.RequestVoteResponse)
	return raftReply{term: resp.Term, ok: resp.Granted}.encode(), nil
}
