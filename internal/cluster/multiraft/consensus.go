package multiraft

import (
	"cmp"
	"io"
	"log"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"prearm/api/topology"
	"prearm/internal/cluster/raftstore"
)

// The library's RawNode is a pure state machine, with no goroutine, clock or I/O. Whoever has an input
// for it calls [Replica.drive], which puts its output in queues that all of the node's groups share:
// the WAL, and a line to each peer. It is never ticked. Elections are election.go's, and heartbeats rollcall.go's.

// consensus is a replica's Raft state.
type consensus struct {
	started atomic.Bool   // the census is over
	state   atomic.Uint64 // a [raft.StateType]
	// commit is the newest entry in the log that is known to be committed. A rise is signalled on committed.
	commit    atomic.Uint64
	committed chan struct{}

	mu      sync.Mutex // is taken before the replica's and the host's, and never held for a sync
	node    *raft.RawNode
	ledTerm uint64 // the last in which it was elected
}

func raftID(seat int) uint64 { return uint64(seat) + 1 }
func seatOf(id uint64) int   { return int(id) - 1 }

// snapshotAt describes a snapshot to the library, which never sees the state. The voters are always the five seats.
func snapshotAt(at position) *raftpb.Snapshot {
	members := &raftpb.ConfState{AutoLeave: new(false)}
	for seat := range topology.Voters {
		members.Voters = append(members.Voters, raftID(seat))
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: &at.Index, Term: &at.Term}}
}

func (rep *Replica) startRaft(barrier *voteBarrier) (err error) {
	// The higher term also stops the replica from acknowledging a deposed leader's entries.
	if barrier.term > rep.term() {
		rep.store.Log.SetVote(raftstore.Vote{Term: barrier.term})
	}
	c := &rep.consensus
	c.mu.Lock()
	defer c.mu.Unlock()
	c.node, err = raft.NewRawNode(&raft.Config{
		ID: raftID(rep.seat), Storage: raftLog{rep.store}, AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppend, MaxInflightMsgs: maxAppendsInFlight, MaxInflightBytes: maxBytesInFlight,
		HeartbeatTick: 1, ElectionTick: 2, // which must be valid, though unused
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	c.started.Store(err == nil)
	return err
}

func (rep *Replica) started() bool         { return rep.consensus.started.Load() }
func (rep *Replica) state() raft.StateType { return raft.StateType(rep.consensus.state.Load()) }
func (rep *Replica) term() uint64          { return rep.store.Log.Vote().Term }

// A raftNode is the library's state machine, while [Replica.drive] holds its lock.
type raftNode struct{ *raft.RawNode }

// step gives the library a message from a seat. It has errors only for proposals, and for senders that are no seat.
func (n raftNode) step(from int, kind raftpb.MessageType, term uint64, m *raftpb.Message) {
	m.From, m.Type, m.Term = new(raftID(from)), &kind, &term
	_ = n.Step(m)
}

// abdicate makes a leader a follower in its own term. The first check marks every follower as silent.
func (n raftNode) abdicate() {
	for range 2 {
		_ = n.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// drive runs input, unless the replica is in its census or silent, and carries out what follows.
// If that includes an answer to a peer, it returns it. The caller must first wait for [raftstore.Log.Unsynced].
func (rep *Replica) drive(input func(raftNode)) (answer *raftpb.Message) {
	c := &rep.consensus
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.node == nil || rep.ctx.Err() != nil {
		return nil
	}
	node := raftNode{c.node}
	if rep.state() == raft.StateLeader && rep.inDoubt() {
		node.abdicate()
		rep.stepDown()
	}
	input(node)
	status := node.BasicStatus()
	rep.followRole(node, status)
	commit := status.GetCommit()
	if commit > c.commit.Load() {
		// runApplier reads the entries for itself, so the library is told that they are dealt with.
		_ = node.Step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{{Index: &commit}}})
	}
	for node.HasReady() && rep.ctx.Err() == nil {
		answer = cmp.Or(rep.carryOut(node, node.Ready()), answer)
	}
	if rep.ctx.Err() != nil {
		rep.stepDown()
		return nil
	}
	if c.commit.Swap(commit) < commit {
		signal(c.committed)
	}
	return answer
}

// followRole ends and begins leaderships in step with the library.
func (rep *Replica) followRole(node raftNode, status raft.BasicStatus) {
	c, term, leads := &rep.consensus, status.GetTerm(), status.RaftState == raft.StateLeader
	c.state.Store(uint64(status.RaftState))
	if lead := rep.leadership.Load(); lead != nil && (!leads || lead.term != term) {
		rep.stepDown()
	}
	if leads && c.ledTerm != term {
		c.ledTerm = term
		rep.becomeLeader(node, term)
	}
}

func (rep *Replica) carryOut(node raftNode, ready raft.Ready) (answer *raftpb.Message) {
	if !raft.IsEmptyHardState(ready.HardState) {
		rep.store.Log.SetVote(raftstore.Vote{Term: ready.GetTerm(), For: ready.GetVote()})
	}
	if at := ready.Snapshot.GetMetadata(); at.GetIndex() != 0 { // which install has saved
		rep.store.Log.Reset(position{Term: at.GetTerm(), Index: at.GetIndex()})
	}
	rep.appendToLog(ready.Entries)
	for _, m := range ready.Messages {
		switch seat := seatOf(m.GetTo()); m.GetType() {
		case raftpb.MsgApp:
			if len(m.GetEntries()) > 0 { // empty ones are left to the roll call
				rep.sendAppend(seat, appendRequest{m.GetTerm(), positionIn(m), m.GetCommit(), m.GetEntries()})
			}
		case raftpb.MsgSnap:
			rep.beginRefill(seat)
		case raftpb.MsgVote:
			rep.work.Go(func() {
				rep.elector.solicit(seat, voteRequest{m.GetTerm(), positionIn(m), m.GetTerm() == rep.elector.invitedTo.Load()})
			})
		case raftpb.MsgStorageAppend:
			answer = rep.routeResponses(node, m.GetResponses())
		default: // it is given nothing that would call for another kind
		}
	}
	return answer
}

func (rep *Replica) appendToLog(entries []*raftpb.Entry) {
	for _, e := range entries {
		entry := logEntry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.GetData()}
		rep.watchForSkip(&entry)
		if len(entry.Data) > 0 && !isMachineEntry(&entry) {
			rep.lastRecord.Store(entry.Index)
		}
		rep.store.Log.Append(entry)
	}
}

func positionIn(m *raftpb.Message) position {
	return position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

// routeResponses deals with what the library wants said once its output is saved. A leader syncs while its followers
// do, and any three disks commit (Ongaro's thesis, 10.2.1). So its own copy counts only once synced (promise 4).
func (rep *Replica) routeResponses(node raftNode, responses []*raftpb.Message) (answer *raftpb.Message) {
	for _, m := range responses {
		switch {
		case m.GetType() == raftpb.MsgStorageAppendResp: // says only that the log can be read
			_ = node.Step(m)
		case seatOf(m.GetTo()) != rep.seat:
			answer = m
		default:
			unsynced := rep.store.Log.Unsynced()
			rep.work.Go(func() {
				if unsynced.Wait(rep.ctx) == nil {
					rep.remember() // or it falls silent
					rep.drive(func(node raftNode) { _ = node.Step(m) })
				}
			})
		}
	}
	return answer
}

// raftLog is the library's view of the store.
type raftLog struct{ store *raftstore.Store }

func (l raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	vote, snapshot := l.store.Log.Vote(), snapshotAt(l.store.SnapshotPosition()).GetMetadata()
	return &raftpb.HardState{Term: &vote.Term, Vote: &vote.For, Commit: new(snapshot.GetIndex())}, snapshot.GetConfState(), nil
}

func (l raftLog) FirstIndex() (uint64, error) { return l.store.Log.Base().Index + 1, nil }
func (l raftLog) LastIndex() (uint64, error)  { return l.store.Log.Last().Index, nil }

func (l raftLog) Snapshot() (*raftpb.Snapshot, error) {
	if at := l.store.SnapshotPosition(); at.Index > 0 {
		return snapshotAt(at), nil
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable // it asks because Entries has failed
}

func (l raftLog) Term(index uint64) (uint64, error) {
	if term, ok := l.store.Log.Term(index); ok {
		return term, nil
	}
	return 0, raft.ErrCompacted
}

func (l raftLog) Entries(from, to, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	var size uint64
	err := l.store.Read(from, to-1, func(e *logEntry) bool {
		entries = append(entries, &raftpb.Entry{Index: &e.Index, Term: &e.Term, Data: e.Data})
		size += uint64(len(e.Data) + entryOverhead)
		return size < maxSize
	})
	if err != nil {
		return nil, raft.ErrCompacted // the replica has been silenced, and any other error is a panic
	}
	return entries, nil
}
