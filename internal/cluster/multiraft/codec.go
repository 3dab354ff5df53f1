package multiraft

import (
	"math"
	"slices"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// An address opens every message between replicas.
type address struct {
	group    GroupID
	from, to int            // seats
	loss     raftstore.Loss // the newest that the sender has saved
}

func (e address) append(b []byte) []byte {
	return e.loss.Append(wire.Uint(wire.Uint(wire.Uint(b, e.group), e.from), e.to))
}

func readAddress(r *wire.Reader) address {
	return address{readGroup(r), int(r.UpTo(topology.Voters - 1)), int(r.UpTo(topology.Voters - 1)), raftstore.ReadLoss(r)}
}

func readGroup(r *wire.Reader) GroupID { return GroupID(r.UpTo(math.MaxUint16)) }

func header(seat int) raft.RPCHeader {
	id := []byte(raftstore.ServerID(seat))
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: id, Addr: id}
}

func appendEntries(b []byte, req *raft.AppendEntriesRequest) []byte {
	size := 50
	for _, e := range req.Entries {
		size += len(e.Data) + 16
	}
	b = position{Term: req.PrevLogTerm, Index: req.PrevLogEntry}.Append(wire.Uint(slices.Grow(b, size), req.Term))
	b = wire.Uint(wire.Uint(b, req.LeaderCommitIndex), len(req.Entries))
	for _, e := range req.Entries {
		b = wire.Bytes(wire.Uint(wire.Uint(b, e.Term), e.Type), e.Data)
	}
	return b
}

func readEntries(r *wire.Reader, from int) *raft.AppendEntriesRequest {
	req := &raft.AppendEntriesRequest{RPCHeader: header(from), Term: r.Uint()}
	prev := raftstore.ReadPosition(r)
	req.PrevLogTerm, req.PrevLogEntry, req.LeaderCommitIndex = prev.Term, prev.Index, r.Uint()
	for i, n := 1, r.Count(); i <= n && !r.Failed(); i++ {
		entry := &raft.Log{Index: prev.Index + uint64(i), Term: r.Uint()}
		entry.Type, entry.Data = raft.LogType(r.UpTo(uint64(raft.LogConfiguration))), r.Bytes()
		req.Entries = append(req.Entries, entry)
	}
	return req
}

// A raftReply answers an append, a snapshot or a request for a vote.
type raftReply struct {
	term, last uint64
	ok         bool
}

func (v raftReply) encode() []byte {
	return wire.Flags(wire.Uint(wire.Uint(nil, v.term), v.last), v.ok)
}

func decodeRaftReply(b []byte) (raftReply, error) {
	r := wire.NewReader(b)
	v := raftReply{term: r.Uint(), last: r.Uint()}
	r.Flags(&v.ok)
	return v, r.End()
}

// A voteRequest asks for a vote.
type voteRequest struct {
	term       uint64
	last       position
	preVote    bool // a pre-vote, which changes nothing
	leaderLost bool // a majority has lost the leader, so none need wait for its own timer
}

func (q voteRequest) append(b []byte) []byte {
	return wire.Flags(q.last.Append(wire.Uint(b, q.term)), q.preVote, q.leaderLost)
}

func readVoteRequest(r *wire.Reader) voteRequest {
	q := voteRequest{term: r.Uint(), last: raftstore.ReadPosition(r)}
	r.Flags(&q.preVote, &q.leaderLost)
	return q
}

// A peerStatus is a replica's account of itself, for a census or before an election.
type peerStatus struct {
	term              uint64
	last              position
	loss              raftstore.Loss // the newest that it has saved
	seats             topology.Seats // as it knows them
	passedCensus      bool           // past its own census
	leading           bool
	resigned          bool // it leads only until another can
	leaderless        bool // it hears no leader
	electable         bool // it could campaign
	appliedSinceStart bool // it has applied a new entry since it started
	badlyConnected    bool // see links.go
}

func (s peerStatus) encode() []byte {
	b := s.loss.Append(s.last.Append(wire.Uint(nil, s.term)))
	for _, node := range s.seats {
		b = wire.Uint(b, node)
	}
	return wire.Flags(b, s.passedCensus, s.leading, s.leaderless, s.electable, s.appliedSinceStart, s.resigned, s.badlyConnected)
}

func decodePeerStatus(b []byte) (peerStatus, error) {
	r := wire.NewReader(b)
	s := peerStatus{term: r.Uint(), last: raftstore.ReadPosition(&r), loss: raftstore.ReadLoss(&r)}
	for i := range s.seats {
		s.seats[i] = NodeID(r.UpTo(math.MaxUint16))
	}
	r.Flags(&s.passedCensus, &s.leading, &s.leaderless, &s.electable, &s.appliedSinceStart, &s.resigned, &s.badlyConnected)
	return s, r.End()
}

// A historyChunk is all of a group's history over one index and up to another.
type historyChunk struct {
	after, through uint64
	blocks         []archive.Block
}

func (p historyChunk) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, p.after), p.through), len(p.blocks))
	for _, block := range p.blocks {
		b = wire.Uint(wire.Uint(b, block.Index), len(block.Minutes))
		for _, minute := range block.Minutes {
			b = wire.Int(b, minute)
		}
		b = wire.Bytes(b, block.Data)
	}
	return b
}

func readChunk(r *wire.Reader) historyChunk {
	p := historyChunk{after: r.Uint(), through: r.Uint()}
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		block := archive.Block{Index: r.UpTo(p.through), Minutes: make([]int64, r.Count())}
		for i := range block.Minutes {
			block.Minutes[i] = r.Int()
		}
		block.Data = r.Bytes()
		p.blocks = append(p.blocks, block)
	}
	return p
}
