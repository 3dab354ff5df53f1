package roster

import (
	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A turn is a member's removal from service, or its return. A statement can be made again at any time, so all are kept.
type turn struct {
	position int
	index    uint64
	// at is the time of a return. For a removal it is when every plan with a share has ended.
	at      unit.UTC
	removed bool
}

// NoteRemoval says that a member holds no share from a time on.
func (r *Roster) NoteRemoval(position int, from unit.UTC, log *logbook.Book) {
	r.turns = append(r.turns, turn{position, log.Index, from, true})
}

// NoteReturn says that it may be given one again.
func (r *Roster) NoteReturn(position int, log *logbook.Book) {
	r.turns = append(r.turns, turn{position, log.Index, log.Now, false})
}

// markRemoved gives copies of the members from a position on their [Member.OutSince], as of a cut's RatedAt.
func (r *Roster) markRemoved(members []Member, first int, q *Cut, log *logbook.Book) {
	if q.RatedAt == 0 || len(r.turns) == 0 {
		return
	}
	times := new(log.AsOf(q.Through)).Map(q.Clocks)
	for _, t := range r.turns {
		i := t.position - first
		switch {
		case i < 0 || i >= len(members) || t.index > q.Through:
		case t.removed:
			if since := times.Locate(checkin.Moment{Era: times.EraOf(t.index), Time: t.at}).To; since <= q.RatedAt {
				members[i].OutSince = since
			}
		case !log.SurelyAfter(t.index, t.at, q.RatedAt, times):
			members[i].OutSince = 0
		}
	}
}

// AppendTurns ends a snapshot. It appends nothing if no member was ever removed.
func (r *Roster) AppendTurns(b []byte) []byte {
	if len(r.turns) == 0 {
		return b
	}
	return wire.List(b, r.turns, func(b []byte, t turn) []byte {
		return wire.Flags(wire.Uint(wire.Uint(wire.Uint(b, t.position), t.index), t.at), t.removed)
	})
}

// ReadTurns reads what AppendTurns wrote, if that was anything.
func (r *Roster) ReadTurns(in *wire.Reader) {
	r.turns = wire.ReadList(in, func(in *wire.Reader) turn {
		t := turn{position: logbook.ReadPosition(in, r.Len()), index: in.Uint(), at: unit.UTC(in.Uint())}
		in.Flags(&t.removed)
		return t
	})
	if len(r.turns) == 0 {
		in.Fail()
	}
}
