package quarters

import (
	"time"

	"prearm/internal/core/measured"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/tally"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Stream appends the book to a snapshot, and passes out through drain as it goes. An empty one takes a byte.
func (b *Book) Stream(out []byte, drain func([]byte) []byte) []byte {
	if out = wire.Uint(out, len(b.homes)); b.homes == nil {
		return out
	}
	for i := range b.homes {
		h := &b.homes[i]
		out = drain(h.paid.append(h.traced.Append(wire.Int(out, h.quota.WholeAt))))
	}
	out = wire.Int(wire.Uint(b.last.Append(out), b.floor), b.pageSince)
	out = drain(appendRoll(appendRecords(out, b.page, b.ended), b.running))
	out = drain(measured.AppendMinutes(measured.AppendMinutes(out, b.log.Open), b.closed))
	return b.holdings.stream(drain(wire.List(wire.List(out, b.slots, appendSlot), b.setbacks, appendSetback)), drain)
}

// Read reads what Stream wrote, for a shard with so many members.
func (b *Book) Read(from *piecewise.Reader, members int) {
	if b.readCommon(from, members); b.homes != nil {
		b.holdings.read(from)
	}
}

// Inherit is Read for the previous format, which kept no home's largest share.
func (b *Book) Inherit(from *piecewise.Reader, members int) {
	if b.readCommon(from, members); b.homes != nil { // a share is noted when its plan is renewed
		b.holdings.since = checkin.Moment{Era: b.last.Era, Time: b.last.Time.Add(plan.LongestContinuousLease)}
	}
}

func (b *Book) readCommon(from *piecewise.Reader, members int) {
	*b = Book{}
	n := from.Count()
	if n > members {
		from.Fail()
	}
	if n == 0 || from.Failed() {
		return
	}
	b.homes = make([]home, n)
	for i := range b.homes {
		from.Next(func(r *wire.Reader) {
			b.homes[i] = home{tally.Quota{WholeAt: time.Duration(r.Int())}, checkin.ReadMoment(r), readPaid(r)}
		})
	}
	from.Next(func(r *wire.Reader) {
		b.last, b.floor, b.pageSince = checkin.ReadMoment(r), unit.Watts(r.Uint()), time.Duration(r.Int())
		b.page.Data, b.ended, b.running = append([]byte(nil), r.Bytes()...), wire.ReadList(r, readRoll), readRoll(r)
	})
	from.Next(func(r *wire.Reader) { b.log.Open, b.closed = measured.ReadMinutes(r), measured.ReadMinutes(r) })
	from.Next(func(r *wire.Reader) { b.slots, b.setbacks = wire.ReadList(r, readSlot), wire.ReadList(r, readSetback) })
}

// Size returns about how many bytes it takes in a snapshot.
func (b *Book) Size() int {
	size := 36*len(b.homes) + 32*len(b.holdings.disowned) + len(b.page.Data) + 600*(len(b.log.Open)+len(b.closed))
	for i := range b.slots {
		size += len(b.slots[i].entries)
	}
	return size
}
