package multiraft

import (
	"bytes"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/raftstore"
	"prearm/protocol/wire"
)

// An address opens every message between replicas.
type address struct {
	group    GroupID
	birth    uint64
	from, to int            // seats
	loss     raftstore.Loss // the newest that the sender has saved
}

func (e address) append(b []byte) []byte {
	return e.loss.Append(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, e.group), e.birth), e.from), e.to))
}

func readAddress(r *wire.Reader) address {
	return address{readGroup(r), r.Uint(), int(r.UpTo(topology.Voters - 1)), int(r.UpTo(topology.Voters - 1)), raftstore.ReadLoss(r)}
}

func readGroup(r *wire.Reader) GroupID { return GroupID(r.UpTo(math.MaxUint16)) }

// An appendRequest carries the entries that follow a position in the leader's log, if any.
type appendRequest struct {
	term    uint64
	after   position
	commit  uint64
	entries []*raftpb.Entry
}

// size is at least about the bytes that it takes in a call.
func (q appendRequest) size() int {
	size := 4 * entryOverhead
	for _, e := range q.entries {
		size += len(e.GetData()) + entryOverhead
	}
	return size
}

func (q appendRequest) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(q.after.Append(wire.Uint(b, q.term)), q.commit), len(q.entries))
	for _, e := range q.entries {
		b = wire.Bytes(wire.Uint(b, e.GetTerm()), e.GetData())
	}
	return b
}

// readAppendRequest refuses terms that no log has, which the library takes on trust.
func readAppendRequest(r *wire.Reader) appendRequest {
	q := appendRequest{term: r.Uint(), after: raftstore.ReadPosition(r), commit: r.Uint()}
	at := q.after
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		term := r.UpTo(q.term)
		if term < max(at.Term, 1) {
			r.Fail()
		}
		at = position{Term: term, Index: at.Index + 1}
		// A copy, or one entry that a machine keeps would hold on to the whole call.
		q.entries = append(q.entries, &raftpb.Entry{Index: new(at.Index), Term: &term, Data: bytes.Clone(r.Bytes())})
	}
	if q.term == 0 {
		r.Fail()
	}
	return q
}

type appendOutcome uint8

const (
	refused   appendOutcome = iota // the seat takes no part, or not under this leader
	postponed                      // it takes no entries just now
	rejected                       // its log does not lead up to them
	accepted
)

// An appendReply answers an append, or the last part of a snapshot.
type appendReply struct {
	outcome appendOutcome
	term    uint64
	// match is how far the two logs are the same or, after a rejection, may be.
	match position
}

func (a appendReply) append(b []byte) []byte {
	return a.match.Append(wire.Uint(wire.Uint(b, a.outcome), a.term))
}

func readAppendReply(r *wire.Reader) appendReply {
	return appendReply{appendOutcome(r.UpTo(uint64(accepted))), r.Uint(), raftstore.ReadPosition(r)}
}

func decodeAppendReply(b []byte) (appendReply, error) {
	r := wire.NewReader(b)
	if a := readAppendReply(&r); r.End() == nil {
		return a, nil
	}
	return appendReply{}, r.End()
}

// A snapshotPart is some of a leader's snapshot.
type snapshotPart struct {
	term   uint64 // the leader's
	at     position
	offset int
	data   []byte
	last   bool
}

func (p snapshotPart) append(b []byte) []byte {
	return wire.Bytes(wire.Flags(wire.Uint(p.at.Append(wire.Uint(b, p.term)), p.offset), p.last), p.data)
}

func readSnapshotPart(r *wire.Reader) snapshotPart {
	p := snapshotPart{term: r.Uint(), at: raftstore.ReadPosition(r), offset: int(r.UpTo(math.MaxInt))}
	r.Flags(&p.last)
	p.data = r.Bytes()
	return p
}

// A voteRequest asks for a vote.
type voteRequest struct {
	term    uint64
	last    position
	invited bool // by the leader
}

func (q voteRequest) append(b []byte) []byte {
	return wire.Flags(q.last.Append(wire.Uint(b, q.term)), q.invited)
}

func readVoteRequest(r *wire.Reader) voteRequest {
	q := voteRequest{term: r.Uint(), last: raftstore.ReadPosition(r)}
	r.Flags(&q.invited)
	return q
}

type voteReply struct {
	term    uint64
	granted bool
}

func (v voteReply) encode() []byte { return wire.Flags(wire.Uint(nil, v.term), v.granted) }

func decodeVoteReply(b []byte) (voteReply, error) {
	r := wire.NewReader(b)
	v := voteReply{term: r.Uint()}
	r.Flags(&v.granted)
	return v, r.End()
}

// A peerStatus is a replica's account of itself, for a census or before an election.
type peerStatus struct {
	term              uint64
	last              position
	loss              raftstore.Loss // the newest that it has saved
	seats             topology.Seats // as it knows them
	move              uint64         // the id of the group's move, as far as it knows
	leaver            NodeID         // of that move
	whole             bool           // its disk is not known to lack anything that the seat has acknowledged
	passedCensus      bool           // past its own census
	leading           bool
	resigned          bool   // it leads only until another can
	leaderless        bool   // it hears no leader
	electable         bool   // it could campaign
	appliedSinceStart bool   // it has applied a new entry since it started
	badlyConnected    bool   // see links.go
	pledge            pledge // that the asker made before it restarted
	run               uint64
	note              note
	holders           holders
	lineup            lineup
}

func (s peerStatus) encode() []byte {
	b := s.pledge.append(s.loss.Append(s.last.Append(wire.Uint(nil, s.term))))
	for _, node := range s.seats {
		b = wire.Uint(b, node)
	}
	b = s.holders.append(s.note.append(wire.Fixed(wire.Uint(wire.Uint(b, s.move), s.leaver), s.run)))
	return wire.Flags(s.lineup.append(b), s.passedCensus, s.leading, s.leaderless, s.electable, s.appliedSinceStart, s.resigned, s.badlyConnected, s.whole)
}

func decodePeerStatus(b []byte) (peerStatus, error) {
	r := wire.NewReader(b)
	s := peerStatus{term: r.Uint(), last: raftstore.ReadPosition(&r), loss: raftstore.ReadLoss(&r), pledge: readPledge(&r)}
	for i := range s.seats {
		s.seats[i] = NodeID(r.UpTo(math.MaxUint16))
	}
	s.move, s.leaver = r.Uint(), NodeID(r.UpTo(math.MaxUint16))
	s.run, s.note, s.holders, s.lineup = r.Fixed(), readNote(&r), readHolders(&r), readLineup(&r)
	r.Flags(&s.passedCensus, &s.leading, &s.leaderless, &s.electable, &s.appliedSinceStart, &s.resigned, &s.badlyConnected, &s.whole)
	return s, r.End()
}

// A historyChunk is all of a group's history over one index and up to another.
type historyChunk struct {
	after, through uint64
	deposits       []archive.Deposit
}

func (p historyChunk) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, p.after), p.through), len(p.deposits))
	for _, deposit := range p.deposits {
		b = wire.Uint(wire.Uint(b, deposit.Index), len(deposit.Minutes))
		for _, minute := range deposit.Minutes {
			b = wire.Int(b, minute)
		}
		b = wire.Bytes(b, deposit.Data)
	}
	return b
}

func readChunk(r *wire.Reader) historyChunk {
	p := historyChunk{after: r.Uint(), through: r.Uint()}
	for n := r.Count(); n > 0 && !r.Failed(); n-- {
		deposit := archive.Deposit{Index: r.UpTo(p.through), Minutes: make([]int64, r.Count())}
		for i := range deposit.Minutes {
			deposit.Minutes[i] = r.Int()
		}
		deposit.Data = r.Bytes()
		p.deposits = append(p.deposits, deposit)
	}
	return p
}
