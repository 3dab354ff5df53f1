package multiraft

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// The calls between replicas.
const (
	methodAppend     = "replica.append"
	methodVote       = "replica.vote"
	methodInstall    = "replica.install"
	methodHistory    = "replica.history"
	methodPeerStatus = "replica.status"
)

var (
	errFenced   = errors.New("the seat is held by another node")
	errNotReady = errors.New("the seat is not taking part yet")
	errNoVote   = errors.New("no vote")
)

// call sends a message to the holder of another seat. The answer counts only
// if the same node still holds it, and this replica has not been silenced.
func (rep *Replica) call(ctx context.Context, to int, method string, body func([]byte) []byte) ([]byte, error) {
	node := rep.seats()[to]
	if err := rep.checkFence(to, node); err != nil {
		return nil, err
	}
	request, timeout := body(address{rep.id, rep.seat, to, rep.store.Loss()}.append(nil)), callTimeout
	if method == methodInstall || method == methodHistory {
		timeout += time.Duration(len(request)/slowestRefill) * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := rep.host.Mesh.Call(ctx, node, method, request)
	if err != nil {
		return nil, err
	}
	return reply, rep.checkFence(to, node)
}

// checkFence fails unless the node holds the seat, this node holds its own, and the replica has not been
// silenced. It is called before and after each message, so a seat's former holder has no say in the group.
func (rep *Replica) checkFence(seat int, node NodeID) error {
	if rep.ctx.Err() != nil {
		return context.Cause(rep.ctx)
	}
	if seats := rep.seats(); node == topology.Nobody || seats[seat] != node || seats[rep.seat] != rep.host.self {
		return errFenced
	}
	return nil
}

func (rep *Replica) ask(ctx context.Context, to int, method string, body func([]byte) []byte) (raftReply, error) {
	reply, err := rep.call(ctx, to, method, body)
	if err != nil {
		return raftReply{}, err
	}
	return decodeRaftReply(reply)
}

// transport sends the library's messages to peers. serve.go receives theirs.
type transport struct {
	*Replica
	*elector // asks for votes

	refilling [topology.Voters]atomic.Bool // the seats that wait for a snapshot
}

var (
	_ raft.Transport   = (*transport)(nil)
	_ raft.WithPreVote = (*transport)(nil) // or the library quietly does without
)

func (t *transport) AppendEntries(id raft.ServerID, _ raft.ServerAddress, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) error {
	lead, err := t.leadershipIn(req.Term)
	if err != nil {
		return err
	}
	req.Entries = trim(req.Entries) // the library reads back what was sent
	seat := raftstore.SeatOf(id)
	for {
		v, err := t.ask(lead.ctx, seat, methodAppend, func(b []byte) []byte { return appendEntries(b, req) })
		if err == nil {
			*resp = raft.AppendEntriesResponse{Term: v.term, LastLog: v.last, Success: v.ok, NoRetryBackoff: true}
			if !v.ok || len(req.Entries) == 0 {
				return nil
			}
			last := req.Entries[len(req.Entries)-1].Index
			lead.copies.note(seat, last)
			return lead.copies.await(lead.ctx, t.seat, last)
		}
		if isHeartbeat(req) || !t.awaitFollower(lead.ctx, seat, req.Term) {
			return err
		}
	}
}

func isHeartbeat(req *raft.AppendEntriesRequest) bool {
	return req.PrevLogEntry == 0 && len(req.Entries) == 0
}

// trim keeps the first entry, and as many more as fit in maxAppend bytes.
func trim(entries []*raft.Log) []*raft.Log {
	size := 0
	for i, e := range entries {
		size += len(e.Data)
		if size > maxAppend && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

func (t *transport) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, req *raft.InstallSnapshotRequest, resp *raft.InstallSnapshotResponse, data io.Reader) error {
	lead, err := t.leadershipIn(req.Term)
	if err != nil {
		return err
	}
	state := make([]byte, req.Size)
	if _, err := io.ReadFull(data, state); err != nil {
		return err
	}
	ctx := lead.ctx
	seat := raftstore.SeatOf(id)
	at := position{Term: req.LastLogTerm, Index: req.LastLogIndex}
	t.refilling[seat].Store(true)
	defer t.refilling[seat].Store(false)
	if !t.awaitCheck(ctx, at.Index) {
		return ErrNotLeader
	}
	var v raftReply
	err = t.sendHistory(ctx, seat, at.Index)
	if err == nil {
		v, err = t.ask(ctx, seat, methodInstall, func(b []byte) []byte {
			return wire.Bytes(at.Append(wire.Uint(b, req.Term)), state)
		})
	}
	if err != nil {
		t.awaitFollower(ctx, seat, req.Term) // and then start again, from the newest snapshot
		return err
	}
	*resp = raft.InstallSnapshotResponse{Term: v.term, Success: v.ok}
	return nil
}

// awaitCheck returns once this leader's state and history have been compared with the others', at an
// index or later. It reports false if ctx ends first. Otherwise a leader that is wrong could fill two
// empty seats, and the three would outvote the two that are right.
//
// A comparison takes a commit. So if the group cannot commit without the seats that wait, as after
// an accepted loss, it is enough that no comparison has gone against this replica.
func (t *transport) awaitCheck(ctx context.Context, index uint64) bool {
	c := &t.comparison
	var asked time.Time
	for c.checked.Load() < index {
		if c.disputed.Load() <= c.checked.Load() && !t.canCommit() {
			break
		}
		if _, ready := t.Leading(); ready && time.Since(asked) > 2*hashPolls*hashPollInterval {
			asked = time.Now()
			t.proposeComparison()
		}
		if !clock.Sleep(ctx, probeInterval) {
			return false
		}
	}
	return true
}

// canCommit reports whether a majority can take entries without being sent a snapshot.
func (t *transport) canCommit() bool {
	able := 0
	for seat, a := range t.surveyPeers(censusTimeout, func(survey) bool { return false }).answers {
		if a != nil && a.passedCensus && !t.refilling[seat].Load() {
			able++
		}
	}
	return able > maxFaults
}

func (t *transport) Consumer() <-chan raft.RPC { return t.inbox }
func (t *transport) LocalAddr() raft.ServerAddress {
	return raft.ServerAddress(raftstore.ServerID(t.seat))
}

func (*transport) EncodePeer(_ raft.ServerID, a raft.ServerAddress) []byte { return []byte(a) }
func (*transport) DecodePeer(b []byte) raft.ServerAddress                  { return raft.ServerAddress(b) }

// AppendEntriesPipeline is declined: with one call in flight, entries batch.
func (*transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}
