package deposit

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A plain deposit is each device's id and then its report, which is a nonce and a run of varints. The reports of one moment are much
// alike, so a packed deposit has each varint's difference from its like in an earlier report, in about as many bits as that needs.
// It takes half the space. Replicas compare deposits, so the bytes may depend on no compressor: journal/packed-reports.md.

// packedMark begins a packed deposit, and is followed by its plain size. Format 1's are plain, and no id begins with it.
const packedMark = "\xff\xff"

const (
	nonceBytes = 4
	nameBits   = 48 // of an id, after its shard
	// figureFields is more than an ordinary report has varints, apart from its power.
	figureFields = 32
	longestWrite = 56 // bits
	longestCode  = 17 // bytes
)

// A field follows one varint from report to report.
type field struct {
	last uint64
	// width is eight times the usual bits in its difference.
	width uint
}

func (f *field) order() uint { return f.width / 8 }

func (f *field) note(v uint64, length uint) {
	f.last, f.width = v, (3*f.width+8*min(length, f.order()+8))/4
}

// fields are what a packer and its reader both know of a deposit so far.
type fields struct {
	// A report has some varints before its points of power, and some after.
	shard, before, points, after field
	// Reports with as many varints before the power nearly always have the same ones.
	figures [16]struct {
		used bool
		each [figureFields]field
	}
	latest int
	// Power is mostly short steps and long levels. A point has a bit that says which it ends.
	watts, step, level field
}

func (f *fields) figuresFor(before, points uint64) *[figureFields]field {
	i := int(before%8*2 + min(points, 1))
	if !f.figures[i].used {
		f.figures[i] = f.figures[f.latest]
	}
	f.latest, f.figures[i].used = i, true
	return &f.figures[i].each
}

// A packer makes one deposit.
type packer struct {
	fields
	plainBytes int
	out        []byte // has room after its last bit
	at         uint   // in bits
	pending    uint64 // the bits of the byte that at is in
	varints    []uint64
}

func (p *packer) reset() {
	if p.plainBytes > 0 {
		*p = packer{out: p.out, varints: p.varints}
	}
}

// add takes a report as it is encoded, and how many points of power it has.
func (p *packer) add(id checkin.DeviceID, report []byte, points int) {
	p.plainBytes += 8 + len(report)
	all := p.split(report[nonceBytes:])
	// The points follow their count. If a later varint is taken for that, the report only packs less well.
	before := len(all) - 2*points
	for points > 0 && all[before-1] != uint64(points) {
		before--
	}
	power, after := all[before:before+2*points], all[before+2*points:]
	if room := int(p.at/8) + longestCode*(len(all)+6); room > len(p.out) {
		p.out = append(p.out, make([]byte, room)...)
	}

	p.put(&p.shard, uint64(id)>>nameBits)
	p.write(uint64(id)&(1<<nameBits-1), nameBits)
	p.write(uint64(binary.BigEndian.Uint32(report)), 8*nonceBytes)
	p.put(&p.before, uint64(before))
	p.put(&p.points, uint64(points))
	p.put(&p.after, uint64(len(after)))
	figures := p.figuresFor(uint64(before), uint64(points))
	for i, v := range all[:before] {
		p.put(&figures[uint(i)%figureFields], v)
	}
	for p.watts.last = 0; len(power) > 0; power = power[2:] {
		if power[1] == p.watts.last {
			p.write(0, 1)
			p.level.last = 0
			p.put(&p.level, power[0])
		} else {
			p.write(1, 1)
			p.put(&p.step, power[0])
			p.put(&p.watts, power[1])
		}
	}
	for i, v := range after {
		p.put(&figures[uint(before+i)%figureFields], v)
	}
}

// split reads a run of varints. Their lengths cannot be foreseen, so it does not branch on them.
func (p *packer) split(b []byte) []uint64 {
	p.varints = slices.Grow(p.varints[:0], len(b))[:len(b)]
	var v, shift, n uint64
	for _, next := range b {
		v |= uint64(next&0x7f) << (shift % 64)
		p.varints[n] = v
		more := -uint64(next >> 7)
		n, v, shift = n+1+more, v&more, (shift+7)&more
	}
	return p.varints[:n]
}

// put writes a difference in an exponential Golomb code: a zero for each bit that it has beyond the field's order, a one, and its bits.
func (p *packer) put(f *field, v uint64) {
	signed := int64(v - f.last)
	difference, order := uint64(signed<<1^signed>>63), f.order()
	length := uint(bits.Len64(difference))
	beyond, n := max(length, order)-order, max(length, order+1)-1
	f.note(v, length)
	if beyond+n < longestWrite {
		p.write((difference&(1<<(n%64)-1)<<1|1)<<(beyond%64), beyond+1+n)
		return
	}
	for range beyond {
		p.write(0, 1)
	}
	p.write(1, 1)
	for i := range n {
		p.write(difference>>i&1, 1)
	}
}

// write adds a number of n bits.
func (p *packer) write(v uint64, n uint) {
	held := p.at % 8
	all := p.pending | v<<held
	binary.LittleEndian.PutUint64(p.out[p.at/8:], all)
	p.at, p.pending = p.at+n, all>>((held+n)&56)
}

// deposit returns the packed deposit, or nil if it has no report.
func (p *packer) deposit() []byte {
	if p.plainBytes == 0 {
		return nil
	}
	return slices.Concat([]byte(packedMark), wire.Uint(nil, p.plainBytes), p.out[:(p.at+7)/8])
}

// plainSize returns how many bytes a deposit has once it is unpacked, and its bits if it is packed.
func plainSize(deposit []byte) (_ int, packed []byte) {
	rest, isPacked := bytes.CutPrefix(deposit, []byte(packedMark))
	size, n := binary.Uvarint(rest)
	if !isPacked || n <= 0 || size > uint64(8*binary.MaxVarintLen64*len(rest)) {
		return len(deposit), nil
	}
	return int(size), rest[n:]
}

// unpackDeposit returns a deposit in its plain form.
func unpackDeposit(deposit []byte) ([]byte, error) {
	size, packed := plainSize(deposit)
	if packed == nil {
		return deposit, nil
	}
	u := unpacker{in: append(packed[:len(packed):len(packed)], make([]byte, 16)...), end: 8 * uint(len(packed))}
	plain := make([]byte, 0, min(size, 4*len(deposit)))
	for len(plain) < size && u.at <= u.end {
		plain = u.appendReport(plain)
	}
	if len(plain) != size || u.at > u.end || u.end-u.at >= 8 {
		return nil, wire.ErrMalformed
	}
	return plain, nil
}

type unpacker struct {
	fields
	in      []byte // has zeros after its end
	at, end uint   // in bits
}

func (u *unpacker) appendReport(b []byte) []byte {
	b = wire.Fixed(b, u.get(&u.shard)<<nameBits|u.read(nameBits))
	b = binary.BigEndian.AppendUint32(b, uint32(u.read(8*nonceBytes)))
	before, points, after := u.get(&u.before), u.get(&u.points), u.get(&u.after)
	figures := u.figuresFor(before, points)
	for i := uint64(0); i < before && u.at <= u.end; i++ {
		b = wire.Uint(b, u.get(&figures[i%figureFields]))
	}
	for u.watts.last = 0; points > 0 && u.at <= u.end; points-- {
		if u.read(1) == 0 {
			u.level.last = 0
			b = wire.Uint(wire.Uint(b, u.get(&u.level)), u.watts.last)
		} else {
			b = wire.Uint(wire.Uint(b, u.get(&u.step)), u.get(&u.watts))
		}
	}
	for i := uint64(0); i < after && u.at <= u.end; i++ {
		b = wire.Uint(b, u.get(&figures[(before+i)%figureFields]))
	}
	return b
}

func (u *unpacker) get(f *field) uint64 {
	beyond := uint(bits.TrailingZeros64(u.peek()))
	u.at += beyond + 1
	n := f.order() + max(beyond, 1) - 1
	difference := u.read(n) | uint64(min(beyond, 1))<<n
	f.note(f.last+(difference>>1^-(difference&1)), uint(bits.Len64(difference)))
	return f.last
}

func (u *unpacker) read(n uint) uint64 {
	v := u.peek() & (1<<n - 1)
	u.at += n
	return v
}

// peek returns the next 64 bits.
func (u *unpacker) peek() uint64 {
	at := min(u.at, u.end)
	b := u.in[at/8:]
	return binary.LittleEndian.Uint64(b)>>(at%8) | uint64(b[8])<<(64-at%8)
}
