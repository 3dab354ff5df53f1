package quarters

import (
	"math"

	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A home sends its last tallies of one shard to the next. They are saved there, but earn where the home was at the time.

// A stay is a home's time in another shard. It began when the one before it ended.
type stay struct {
	shard checkin.ShardID
	until unit.UTC
}

// mostStays bounds those of a home that is moved again and again, and sends no tally.
const mostStays = 8

func appendStay(b []byte, s stay) []byte { return wire.Int(wire.Uint(b, s.shard), s.until) }

func readStay(r *wire.Reader) stay {
	return stay{checkin.ShardID(r.UpTo(math.MaxUint16)), unit.UTC(r.Int())}
}

// shardAt returns the shard in which the home was before it came, or zero for a time since.
func (p *paid) shardAt(t unit.UTC) checkin.ShardID {
	for _, s := range p.stays {
		if t < s.until {
			return s.shard
		}
	}
	return 0
}

// elsewhere, plus a shard's id, stands for the era of weights that were earned in that shard. No timeline has such an era.
const elsewhere checkin.Era = 1 << 31

// earnedIn returns the shard that an era stands for, or zero.
func earnedIn(era checkin.Era) checkin.ShardID {
	return checkin.ShardID(max(era, elsewhere) - elsewhere)
}

// A Parcel goes with a home that moves. Its times are by the cluster's present clock. It is zero if the home never spoke of the product.
type Parcel struct {
	paidUntil unit.UTC
	stays     []stay
	bounds    []bound
}

// Pack returns the parcel of a home that is leaving this shard.
func (b *Book) Pack(position int, shard checkin.ShardID) Parcel {
	if position >= len(b.homes) || b.homes[position].paid.until == 0 {
		return Parcel{}
	}
	own, back := &b.homes[position].paid, b.setbacks.total()
	p := Parcel{paidUntil: max(own.until-back, 1)}
	for _, s := range own.stays {
		if s.until > own.until && len(p.stays) < mostStays-1 {
			p.stays = append(p.stays, stay{s.shard, s.until - back})
		}
	}
	for _, earlier := range own.bounds {
		p.bounds = append(p.bounds, bound{earlier.until - back, earlier.most})
	}
	p.stays = append(p.stays, stay{shard, unit.LastUTC}) // this one lasts until it is adopted
	return p
}

// Adopt takes another shard's parcel.
func (b *Book) Adopt(position int, p Parcel, log *logbook.Book) {
	if p.paidUntil == 0 {
		return
	}
	steady := func(t unit.UTC) unit.UTC { return min(t, log.Now) + b.setbacks.total() }
	own := paid{until: steady(p.paidUntil)}
	for _, s := range p.stays {
		own.stays = append(own.stays, stay{s.shard, steady(s.until)})
	}
	for _, earlier := range p.bounds {
		own.bounds = append(own.bounds, bound{steady(earlier.until), earlier.most})
	}
	b.home(position, log).paid = own
}

// Append appends the parcel, which must end its message. The zero one takes no bytes.
func (p Parcel) Append(b []byte) []byte {
	if p.paidUntil == 0 {
		return b
	}
	if b = wire.List(wire.Uint(b, p.paidUntil), p.stays, appendStay); p.bounds != nil {
		b = appendBounds(b, p.bounds)
	}
	return b
}

// ReadParcel reads what [Parcel.Append] wrote.
func ReadParcel(r *wire.Reader) (p Parcel) {
	if r.More() {
		p = Parcel{paidUntil: unit.UTC(r.UpTo(uint64(unit.LastUTC))), stays: wire.ReadList(r, readStay)}
	}
	if r.More() {
		p.bounds = readBounds(r)
	}
	if len(p.stays) > mostStays {
		r.Fail()
	}
	return p
}
