package shard

import (
	"bytes"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// Abridging is delta encoding. In calm a request says little that its shard cannot predict: the next
// number, the plan that it was last sent, nearly the same offer. So the log keeps only the differences
// from the prediction, about 4 bytes in place of 31. Every replica rebuilds the exact bytes that the
// device sent, and applies those.
//
// A request with a report is never abridged, so a log shows what it has saved
// without being replayed.

const (
	// maxAbridged bounds the requests that are abridged in one entry.
	maxAbridged = 1 << 14
	// An entry is not abridged if it has more than fewRequests plus calmFactor times the number of
	// requests that calm would bring. That is a storm, which has no CPU time to spare.
	calmFactor  = 4
	fewRequests = 64
)

// requestFields are a request's fields as numbers, in the units in which they are sent.
type requestFields [12]int64

func fieldsOf(q *checkin.Request) requestFields {
	flags := wire.Flags(make([]byte, 0, 1), q.AckOnly, q.AskGateways, q.Frozen, q.Unanswered)[0]
	return requestFields{
		int64(flags), int64(q.Number), int64(q.Nonce), int64(q.Offer), int64(q.Version),
		int64(q.Curve.Watts), formOf(q.Curve), int64(q.Holding.Watts), formOf(q.Holding),
		q.Left.Milliseconds(), int64(q.Calm / time.Second), int64(q.HeldFor / checkin.HeldForUnit),
	}
}

func (f *requestFields) request() checkin.Request {
	return checkin.Request{
		AckOnly: f[0]&1 != 0, AskGateways: f[0]&2 != 0, Frozen: f[0]&4 != 0, Unanswered: f[0]&8 != 0,
		Number: checkin.Number(f[1]), Nonce: checkin.Nonce(f[2]), Offer: unit.Watts(f[3]), Version: plan.Version(f[4]),
		Curve: curveOf(f[5], f[6]), Holding: curveOf(f[7], f[8]),
		Left: time.Duration(f[9]) * time.Millisecond, Calm: time.Duration(f[10]) * time.Second,
		HeldFor: time.Duration(f[11]) * checkin.HeldForUnit,
	}
}

func formOf(c plan.Curve) int64 { return int64(c.Level)<<1 | int64(c.Shape) }

func curveOf(watts, form int64) plan.Curve {
	return plan.Curve{Watts: unit.Watts(watts), Shape: plan.Shape(form & 1), Level: plan.Level(form >> 1)}
}

// expect predicts a device's next request, at a moment on the fast clock. It reads only that device's
// state, so a replica that is wrong about one device still decodes the others correctly.
func (s *Shard) expect(position int, now unit.Instant) requestFields {
	c, a := &s.contacts[position], s.ledger.Account(position)
	age := now.Sub(a.SentAt())
	q := checkin.Request{Number: c.number + 1, Offer: a.Offer, Version: a.Sent.Version, Holding: a.Holding}
	if age < a.Sent.Lease {
		q.Curve = a.Sent.Curve
		q.Left = a.Sent.Lease - age
	}
	if !c.confirm || a.Sent.Version == a.Held.Version {
		q.Calm = plan.QuietAfter
		q.HeldFor = min(age, checkin.MaxHeldFor)
	} else {
		q.AckOnly = true
	}
	return fieldsOf(&q)
}

// An Order says where each of an entry's answers belongs in the batch that was abridged. A nil Order
// means that nothing was reordered.
type Order []int

// Restore puts answers back in the order of the requests.
func (o Order) Restore(answers Answers) Answers {
	if o == nil || answers == nil {
		return answers
	}
	each := make([]Answers, len(o))
	restored := make(Answers, 0, len(answers))
	for _, place := range o {
		each[place], answers = answers.Cut(1)
	}
	for _, answer := range each {
		restored = append(restored, answer...)
	}
	return restored
}

// A brief is one request on its way to being abridged.
type brief struct {
	place       int // in the batch
	turn        int // its position in the roster, counted from the entry's starting position and wrapping round
	differences requestFields
}

// Abridge moves what it can of an entry's check-ins into Entry.Abridged. The
// entry must be the next that is applied, or it will have no effect.
func (s *Shard) Abridge(e *Entry) Order {
	elapsed := min(max(e.Time.Sub(s.timeline.Now), 0), time.Minute)
	usual := int64(s.enrolled()) * int64(elapsed) / int64(max(s.assignment.Terms.CheckIn, time.Second))
	count, _ := e.CheckIns.Count() // the gateways' batches have been checked
	if count == 0 || count > min(fewRequests+calmFactor*int(usual), maxAbridged) || len(s.contacts) == 0 {
		return nil
	}

	// Requests are sorted by position, so that the steps between them are small. The first devices to
	// be served fill any gap in the budget, so for fairness each entry starts at a different position.
	first := int(s.index * goldenRatio >> 32 % uint64(len(s.contacts)))
	now := s.ledger.Now.Fast.Add(elapsed)
	var whole Batch
	order := make(Order, 0, count)
	deltas := make([]brief, 0, count)
	var room [fetchAhead]arrival
	for r := wire.NewReader(e.CheckIns); r.More(); {
		for _, a := range s.fetch(&r, room[:0]) {
			place := len(order) + len(deltas)
			if differences, ok := s.differences(&a, now); ok {
				turn := (a.position - first + len(s.contacts)) % len(s.contacts)
				deltas = append(deltas, brief{place: place, turn: turn, differences: differences})
			} else {
				whole = whole.Append(a.id, a.body)
				order = append(order, place)
			}
		}
	}
	sorted := make([]*brief, len(deltas))
	for i := range deltas {
		sorted[i] = &deltas[i]
	}
	slices.SortFunc(sorted, func(a, b *brief) int { return (a.turn-b.turn)*maxAbridged + a.place - b.place })
	for _, b := range sorted {
		order = append(order, b.place)
	}
	e.CheckIns = whole
	e.Abridged = appendDeltas(wire.Uint(wire.Int(wire.Uint(nil, s.index), now), first), sorted)
	return order
}

// differences returns how a request differs from the predicted one, and whether its bytes can be
// rebuilt from that.
func (s *Shard) differences(a *arrival, now unit.Instant) (differences requestFields, ok bool) {
	q := &s.request
	if !a.enrolled || q.Decode(a.body) != nil || len(q.Reports) > 0 {
		return differences, false
	}
	actual, expected := fieldsOf(q), s.expect(a.position, now)
	for i := range differences {
		differences[i] = actual[i] - expected[i]
		if differences[i] <= -1<<60 || differences[i] >= 1<<60 {
			return differences, false
		}
	}
	rebuilt := actual.request()
	s.encoded = rebuilt.Append(s.encoded[:0])
	return differences, bytes.Equal(s.encoded, a.body)
}

func appendDeltas(b []byte, deltas []*brief) []byte {
	column := make([]int64, len(deltas))
	last := 0
	for i, brief := range deltas {
		column[i] = int64(brief.turn - last)
		last = brief.turn
	}
	b = wire.Column(wire.Uint(b, len(deltas)), column)
	for field := range len(requestFields{}) {
		for i, brief := range deltas {
			column[i] = brief.differences[field]
		}
		b = wire.Column(b, column)
	}
	return b
}

// expand rebuilds abridged requests, in the shard's scratch memory. It reports false if they were
// abridged against a different state.
func (s *Shard) expand(abridged []byte) ([]arrival, bool) {
	s.expanded = s.expanded[:0]
	if len(abridged) == 0 {
		return nil, true
	}
	r := wire.NewReader(abridged)
	index, now := r.Uint(), unit.Instant(r.Int())
	position := readPosition(&r, len(s.contacts))
	count := int(r.UpTo(maxAbridged))
	size := count * (1 + len(requestFields{}))
	s.columns = slices.Grow(s.columns[:0], size)
	columns := s.columns[:size]
	for field := range 1 + len(requestFields{}) {
		r.Column(columns[field*count:][:count])
	}
	if r.End() != nil || index != s.index {
		return nil, false
	}

	positions, differences := columns[:count], columns[count:]
	for i, step := range positions {
		position = int((uint64(position) + uint64(step)) % uint64(len(s.contacts)))
		positions[i] = int64(position)
	}
	s.arrivals = s.arrivals[:0]
	for i, position := range positions {
		if i%fetchAhead == 0 {
			for _, ahead := range positions[i:min(i+fetchAhead, count)] {
				s.touch(int(ahead))
			}
		}
		actual := s.expect(int(position), now)
		for field := range actual {
			actual[field] += differences[field*count+i]
		}
		// Encode the request again, so that it is decoded and checked like any other.
		q, start := actual.request(), len(s.expanded)
		s.expanded = q.Append(s.expanded)
		s.arrivals = append(s.arrivals, arrival{id: s.contacts[position].id, body: s.expanded[start:], position: int(position), enrolled: true})
	}
	return s.arrivals, true
}
