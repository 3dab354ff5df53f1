package multiraft

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// The calls between seats.
const (
	methodAppend     = "replica.append"
	methodVote       = "replica.vote"
	methodInstall    = "replica.install"
	methodHistory    = "replica.history"
	methodPeerStatus = "replica.standing"
)

var (
	errFenced   = errors.New("the seat is held by another node")
	errNotReady = errors.New("the seat is not taking part yet")
	errNoVote   = errors.New("no vote")
)

// call sends a message to the holder of another seat. The answer counts only
// if the same node still holds it, and this seat has not been silenced.
func (g *Replica) call(ctx context.Context, to int, method string, body func([]byte) []byte) ([]byte, error) {
	node := g.seats()[to]
	if err := g.speaksWith(to, node); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := g.host.Mesh.Call(ctx, node, method, body(envelope{g.id, g.seat, to}.append(nil)))
	if err != nil {
		return nil, err
	}
	return reply, g.speaksWith(to, node)
}

// speaksWith is the fence, checked before and after each message either way.
func (g *Replica) speaksWith(seat int, node NodeID) error {
	if g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	if seats := g.seats(); node == topology.Nobody || seats[seat] != node || seats[g.seat] != g.host.self {
		return errFenced
	}
	return nil
}

func (g *Replica) ask(ctx context.Context, to int, method string, body func([]byte) []byte) (verdict, error) {
	reply, err := g.call(ctx, to, method, body)
	if err != nil {
		return verdict{}, err
	}
	return decodeVerdict(reply)
}

// transport is the library's way out of a seat. The way in is serve.go.
type transport struct {
	*Replica
	campaignMu sync.Mutex
	campaign   *voteTally // the newest

	followed [topology.Voters]atomic.Pointer[contact]
}

// A contact is when an append was sent that a follower accepted.
type contact struct {
	term uint64
	at   unit.Instant
}

var (
	_ raft.Transport   = (*transport)(nil)
	_ raft.WithPreVote = (*transport)(nil) // or the library quietly does without
)

func (t *transport) AppendEntries(id raft.ServerID, _ raft.ServerAddress, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) error {
	r, err := t.during(req.Term)
	if err != nil {
		return err
	}
	req.Entries = trim(req.Entries) // the library reads back what was sent
	ctx, seat, heartbeat := r.ctx, seatOf(id), isHeartbeat(req)
	now, followed := t.host.Clock.Now(), &t.followed[seat]
	if last := followed.Load(); heartbeat && last != nil && last.term == req.Term && now.Sub(last.at) < freshFor {
		*resp = raft.AppendEntriesResponse{Term: req.Term, Success: true}
		return nil
	}
	for {
		v, err := t.ask(ctx, seat, methodAppend, func(b []byte) []byte { return appendEntries(b, req) })
		if err == nil {
			if v.yes {
				followed.Store(&contact{req.Term, now})
			}
			*resp = raft.AppendEntriesResponse{Term: v.term, LastLog: v.last, Success: v.yes, NoRetryBackoff: true}
			if !v.yes || len(req.Entries) == 0 {
				return nil
			}
			last := req.Entries[len(req.Entries)-1].Index
			r.copies.note(seat, last)
			return r.copies.await(ctx, t.seat, last)
		}
		if heartbeat || !t.await(ctx, seat, req.Term) {
			return err
		}
	}
}

func isHeartbeat(req *raft.AppendEntriesRequest) bool {
	return req.PrevLogEntry == 0 && len(req.Entries) == 0
}

func trim(entries []*raft.Log) []*raft.Log {
	size := 0
	for i, e := range entries {
		if size += len(e.Data); size > maxAppend && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// await returns once a follower answers again, or false if the reign is over.
// Were the library told of each failure, it would back off for up to 10 s.
func (t *transport) await(ctx context.Context, seat int, term uint64) bool {
	probe := func(b []byte) []byte { return appendEntries(b, &raft.AppendEntriesRequest{Term: term}) }
	for wait := probeInterval / 16; clock.Sleep(ctx, wait); wait = min(2*wait, probeInterval) {
		if _, err := t.ask(ctx, seat, methodAppend, probe); err == nil {
			return true
		}
	}
	return false
}

func (t *transport) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, req *raft.InstallSnapshotRequest, resp *raft.InstallSnapshotResponse, data io.Reader) error {
	r, err := t.during(req.Term)
	if err != nil {
		return err
	}
	state := make([]byte, req.Size)
	if _, err := io.ReadFull(data, state); err != nil {
		return err
	}
	ctx, seat, at := r.ctx, seatOf(id), position{req.LastLogTerm, req.LastLogIndex}
	var v verdict
	if err = t.sendHistory(ctx, seat, at.index); err == nil {
		v, err = t.ask(ctx, seat, methodInstall, func(b []byte) []byte {
			return wire.Bytes(at.append(wire.Uint(b, req.Term)), state)
		})
	}
	if err != nil {
		t.await(ctx, seat, req.Term) // and then start again, from the newest snapshot
		return err
	}
	*resp = raft.InstallSnapshotResponse{Term: v.term, Success: v.yes}
	return nil
}

func (t *transport) Consumer() <-chan raft.RPC     { return t.inbox }
func (t *transport) LocalAddr() raft.ServerAddress { return raft.ServerAddress(serverID(t.seat)) }

func (*transport) EncodePeer(_ raft.ServerID, a raft.ServerAddress) []byte { return []byte(a) }
func (*transport) DecodePeer(b []byte) raft.ServerAddress                  { return raft.ServerAddress(b) }

// SetHeartbeatHandler declines the library's fast path, which can change the
// term under a leader's feet (hashicorp/raft#695).
func (*transport) SetHeartbeatHandler(func(raft.RPC)) {}

// TimeoutNow is for handing over leadership, which can leave a node unable to
// write when it next leads (hashicorp/raft#696).
func (*transport) TimeoutNow(raft.ServerID, raft.ServerAddress, *raft.TimeoutNowRequest, *raft.TimeoutNowResponse) error {
	return errors.ErrUnsupported
}

// AppendEntriesPipeline is declined: with one call in flight, entries batch.
func (*transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}
