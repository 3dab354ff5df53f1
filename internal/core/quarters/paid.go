package quarters

import (
	"slices"
	"time"

	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A home is paid for each second once, whatever it sends and however often (promise 8). Tallies come in order, so a mark is
// enough. That is in steady time, which is the cluster's with every step back taken out.

// paid is how far one home's tallies have counted.
type paid struct {
	// until is zero for a home that has never spoken of the product.
	until unit.UTC
	// After a restore a home sends its newest tallies, and only then learns that it must send the older again.
	// So restored says that the next jump leaves a hole, which those may fill.
	restored         bool
	holeFrom, holeTo unit.UTC
	// stays are those in other shards of which it may yet send tallies, oldest first.
	stays []stay
	// bounds are its earlier ones of which it may yet send tallies, oldest first.
	bounds []bound
}

// take returns how much of a time has not been counted, and counts it.
func (p *paid) take(from, to unit.UTC) (fresh time.Duration) {
	if begin, end := max(from, p.holeFrom), min(to, p.holeTo); begin < end {
		fresh, p.holeFrom = end.Sub(begin), end
	}
	if to <= max(from, p.until) {
		return fresh
	}
	if p.restored && from > p.until {
		p.restored, p.holeFrom, p.holeTo = false, p.until, from
	}
	fresh, p.until = fresh+to.Sub(max(from, p.until)), to
	return fresh
}

func (p paid) append(b []byte) []byte {
	if b = wire.Int(wire.Int(wire.Flags(wire.Int(b, p.until), p.restored, p.stays != nil, p.bounds != nil), p.holeFrom), p.holeTo); p.stays != nil {
		b = wire.List(b, p.stays, appendStay)
	}
	if p.bounds != nil {
		b = appendBounds(b, p.bounds)
	}
	return b
}

func readPaid(r *wire.Reader) (p paid) {
	p.until = unit.UTC(r.Int())
	var moved, changed bool
	r.Flags(&p.restored, &moved, &changed)
	if p.holeFrom, p.holeTo = unit.UTC(r.Int()), unit.UTC(r.Int()); moved {
		p.stays = wire.ReadList(r, readStay)
	}
	if changed {
		p.bounds = readBounds(r)
	}
	return p
}

// NoteEpoch says that the shard may have lost tallies which it had called saved.
func (b *Book) NoteEpoch() {
	for i := range b.homes {
		b.homes[i].paid.restored = true
	}
}

// keptSetbacks is more than can come while a home has tallies to send.
const keptSetbacks = 16

// A setback is an entry at which the cluster's time went back. total sums it with all before.
type setback struct {
	index uint64
	total unit.UTC
}

type setbacks []setback

func (ss *setbacks) note(by time.Duration, index uint64) {
	if by > unit.StepTolerance {
		*ss = append((*ss)[max(len(*ss)+1-keptSetbacks, 0):], setback{index, ss.total().Add(by)})
	}
}

func (ss setbacks) total() unit.UTC {
	if len(ss) == 0 {
		return 0
	}
	return ss[len(ss)-1].total
}

// steady returns a moment in steady time. One of an era that the shard lacks is taken to be by the present clock.
func (ss setbacks) steady(m checkin.Moment, log *logbook.Book) unit.UTC {
	for _, s := range slices.Backward(ss) {
		if log.LastedUntil(m.Era, s.index) || !log.Has(m.Era) {
			return m.Time + s.total
		}
	}
	return m.Time
}

func appendSetback(b []byte, s setback) []byte { return wire.Uint(wire.Uint(b, s.index), s.total) }

func readSetback(r *wire.Reader) setback { return setback{r.Uint(), unit.UTC(r.Uint())} }
