package standby

import (
	"math"
	"time"

	"prearm/api/topology"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// maxWatts keeps the sums of a forged lease from overflowing.
const maxWatts = 1 << 50

func readWatts(r *wire.Reader) unit.Watts      { return unit.Watts(r.UpTo(maxWatts)) }
func readShard(r *wire.Reader) checkin.ShardID { return checkin.ShardID(r.UpTo(math.MaxUint16)) }
func readNode(r *wire.Reader) topology.NodeID  { return topology.NodeID(r.UpTo(math.MaxUint16)) }

func appendTaker(b []byte, t Taker) []byte { return wire.Uint(wire.Uint(b, t.Shard), t.Most) }
func readTaker(r *wire.Reader) Taker       { return Taker{readShard(r), readWatts(r)} }

func (r Roll) append(b []byte) []byte {
	return wire.List(wire.List(b, r.Witnesses, wire.Uint), r.Takers, appendTaker)
}

func readRoll(r *wire.Reader) Roll {
	return Roll{wire.ReadList(r, readNode), wire.ReadList(r, readTaker)}
}

func (l *Lease) append(b []byte) []byte {
	if b = wire.Uint(b, l.Number); l.Number == 0 {
		return b
	}
	b = l.Roll.append(wire.Uint(wire.Uint(b, l.Shard), l.Series))
	b = l.Product.Append(wire.Uint(wire.Uint(b, l.Epoch), l.Revision))
	return wire.Uint(wire.Uint(wire.Millis(b, l.Term), l.Watts), l.Share)
}

func readLease(r *wire.Reader) (l Lease) {
	if l.Number = r.Uint(); l.Number != 0 {
		l.Shard, l.Series, l.Roll = readShard(r), r.Uint(), readRoll(r)
		l.Terms = Terms{r.Uint(), r.Uint(), contract.ReadProduct(r), r.Millis(), readWatts(r), readWatts(r)}
	}
	return l
}

// MarshalBinary has a lease travel between nodes as it is logged, so a leader takes in none that its replicas could not read.
func (l *Lease) MarshalBinary() ([]byte, error) { return l.append(nil), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (l *Lease) UnmarshalBinary(b []byte) error {
	r := wire.NewReader(b)
	*l = readLease(&r)
	return r.End()
}

// Append appends the encoded news to b.
func (n *News) Append(b []byte) []byte {
	if b = wire.Flags(b, n.Roll != nil); n.Roll != nil {
		b = n.Roll.append(b)
	}
	b = wire.Int(wire.Uint(b, n.Renewal.Number), n.Renewal.Age)
	return wire.List(b, n.Lapses, func(b []byte, l Lapse) []byte { return wire.Int(l.append(b), l.Age) })
}

// ReadNews reads what [News.Append] wrote.
func ReadNews(r *wire.Reader) (n News) {
	var hasRoll bool
	if r.Flags(&hasRoll); hasRoll {
		n.Roll = new(readRoll(r))
	}
	n.Renewal = Renewal{r.Uint(), time.Duration(r.Int())}
	n.Lapses = wire.ReadList(r, func(r *wire.Reader) Lapse { return Lapse{readLease(r), time.Duration(r.Int())} })
	return n
}

func (h *Holder) instants() []*unit.Instant {
	return []*unit.Instant{&h.written, &h.ends, &h.lapsedAt, &h.began, &h.heard}
}

// Append appends the encoded holder to b.
func (h *Holder) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(h.Roll.append(h.Lease.append(b)), h.AtStake), h.unaccounted)
	b = wire.List(wire.List(b, h.Awaited, appendTaker), h.estranged, wire.Uint)
	for _, t := range h.instants() {
		b = wire.Int(b, *t)
	}
	if b = wire.Flags(wire.Uint(b, h.Lapsed), h.renewed, h.recalled); h.recalled {
		b = wire.Uint(wire.List(b, h.claimants, wire.Uint), h.outlasting)
	}
	return b
}

// ReadHolder reads what [Holder.Append] wrote.
func ReadHolder(r *wire.Reader) Holder {
	h := Holder{Lease: readLease(r), Roll: readRoll(r), AtStake: readWatts(r), unaccounted: readWatts(r)}
	h.Awaited, h.estranged = wire.ReadList(r, readTaker), wire.ReadList(r, readNode)
	for _, t := range h.instants() {
		*t = unit.Instant(r.Int())
	}
	h.Lapsed = r.Uint()
	if r.Flags(&h.renewed, &h.recalled); h.recalled {
		h.claimants, h.outlasting = wire.ReadList(r, readShard), readWatts(r)
	}
	return h
}

// AppendTakeover appends the encoded takeover to b.
func AppendTakeover(b []byte, t Takeover) []byte {
	if b = wire.Uint(b, t.Series); t.Series == 0 {
		return b
	}
	return wire.Flags(wire.Int(wire.Int(wire.Uint(b, t.Shard), t.Taken), t.Seen), t.Closed, t.Asked)
}

// ReadTakeover reads what AppendTakeover wrote.
func ReadTakeover(r *wire.Reader) (t Takeover) {
	if t.Series = r.Uint(); t.Series != 0 {
		t.Shard, t.Taken, t.Seen = readShard(r), unit.Watts(r.Int()), unit.Instant(r.Int())
		r.Flags(&t.Closed, &t.Asked)
	}
	return t
}
