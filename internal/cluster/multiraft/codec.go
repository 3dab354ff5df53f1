package multiraft

import (
	"math"
	"slices"

	"github.com/hashicorp/raft"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/protocol/wire"
)

// An envelope opens every message between seats.
type envelope struct {
	group    GroupID
	from, to int // seats
}

func (e envelope) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, e.group), e.from), e.to)
}

func readEnvelope(r *wire.Reader) envelope {
	return envelope{readGroup(r), int(r.UpTo(topology.Voters - 1)), int(r.UpTo(topology.Voters - 1))}
}

func readGroup(r *wire.Reader) GroupID { return GroupID(r.UpTo(math.MaxUint16)) }

func (p position) append(b []byte) []byte { return wire.Uint(wire.Uint(b, p.term), p.index) }

func readPosition(r *wire.Reader) position { return position{r.Uint(), r.Uint()} }

func header(seat int) raft.RPCHeader {
	id := []byte(serverID(seat))
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: id, Addr: id}
}

func appendEntries(b []byte, req *raft.AppendEntriesRequest) []byte {
	size := 50
	for _, e := range req.Entries {
		size += len(e.Data) + 16
	}
	b = position{req.PrevLogTerm, req.PrevLogEntry}.append(wire.Uint(slices.Grow(b, size), req.Term))
	b = wire.Uint(wire.Uint(b, req.LeaderCommitIndex), len(req.Entries))
	for _, e := range req.Entries {
		b = wire.Bytes(wire.Uint(wire.Uint(b, e.Term), e.Type), e.Data)
	}
	return b
}

func readEntries(r *wire.Reader, from int) *raft.AppendEntriesRequest {
	req := &raft.AppendEntriesRequest{RPCHeader: header(from), Term: r.Uint()}
	prev := readPosition(r)
	req.PrevLogTerm, req.PrevLogEntry, req.LeaderCommitIndex = prev.term, prev.index, r.Uint()
	for i, n := 1, r.Count(); i <= n && !r.Failed(); i++ {
		entry := &raft.Log{Index: prev.index + uint64(i), Term: r.Uint()}
		entry.Type, entry.Data = raft.LogType(r.UpTo(uint64(raft.LogConfiguration))), r.Bytes()
		req.Entries = append(req.Entries, entry)
	}
	return req
}

// A verdict answers an append, a snapshot or a request for a vote.
type verdict struct {
	term, last uint64
	yes        bool
}

func (v verdict) encode() []byte { return wire.Flags(wire.Uint(wire.Uint(nil, v.term), v.last), v.yes) }

func decodeVerdict(b []byte) (verdict, error) {
	r := wire.NewReader(b)
	v := verdict{term: r.Uint(), last: r.Uint()}
	r.Flags(&v.yes)
	return v, r.End()
}

// A voteRequest asks for a vote.
type voteRequest struct {
	term      uint64
	last      position
	loss      uint64 // the newest accepted loss that the candidate knows of
	trial     bool   // a pre-vote, which changes nothing
	canvassed bool   // a majority has lost the leader, so none need wait for its own timer
}

func (q voteRequest) append(b []byte) []byte {
	return wire.Flags(wire.Uint(q.last.append(wire.Uint(b, q.term)), q.loss), q.trial, q.canvassed)
}

func readVoteRequest(r *wire.Reader) voteRequest {
	q := voteRequest{term: r.Uint(), last: readPosition(r), loss: r.Uint()}
	r.Flags(&q.trial, &q.canvassed)
	return q
}

// A peerStatus is a seat's account of itself, for a census or before an election.
type peerStatus struct {
	term     uint64
	last     position
	loss     uint64         // the newest accepted loss that it knows of
	seats    topology.Seats // as it knows them
	admitted bool           // past its own census
	leading  bool
	resigned bool // it leads only until another can
	adrift   bool // it hears no leader
	fit      bool // it could stand for election
	veteran  bool // it has been at work since it started
}

func (s peerStatus) encode() []byte {
	b := wire.Uint(s.last.append(wire.Uint(nil, s.term)), s.loss)
	for _, node := range s.seats {
		b = wire.Uint(b, node)
	}
	return wire.Flags(b, s.admitted, s.leading, s.adrift, s.fit, s.veteran, s.resigned)
}

func decodePeerStatus(b []byte) (peerStatus, error) {
	r := wire.NewReader(b)
	s := peerStatus{term: r.Uint(), last: readPosition(&r), loss: r.Uint()}
	for i := range s.seats {
		s.seats[i] = NodeID(r.UpTo(math.MaxUint16))
	}
	r.Flags(&s.admitted, &s.leading, &s.adrift, &s.fit, &s.veteran, &s.resigned)
	return s, r.End()
}

// A piece is all of a group's history over one index and up to another.
type piece struct {
	after, through uint64
	blocks         []archive.Block
}

func (p piece) append(b []byte) []byte {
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

func readPiece(r *wire.Reader) piece {
	p := piece{after: r.Uint(), through: r.Uint()}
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
