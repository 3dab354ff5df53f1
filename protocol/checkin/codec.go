package checkin

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// format is the first byte of every request and reply that this file encodes.
const format = byte(FirstProtocol)

// lineForm encodes the shape plan.Line, in the field that otherwise holds a step's level.
const lineForm = uint64(plan.Deepest) + 1

// MaxVersion is the highest version that a request can name.
const MaxVersion plan.Version = maxCount

// Versions and times are bounded so that no arithmetic on them can overflow.
const (
	maxCount = 1<<53 - 1
	// MaxTime, in the year 2248, is the latest time that can be encoded.
	MaxTime = 1 << 43
)

// Append appends the encoded request to b.
func (q *Request) Append(b []byte) []byte {
	b = appendNumber(append(b, format), q.Number)
	b = wire.Flags(b, q.AckOnly, q.Frozen, q.Unanswered, q.CanDateAgain, q.OwnRelease, q.Shallow)
	b = wire.Uint(b, q.promptOffer())
	b = wire.Uint(b, q.Version)
	b = AppendCurve(b, q.Curve)
	b = wire.Millis(b, q.Left)
	b = AppendCurve(b, q.Holding)
	b = wire.Uint(b, len(q.Reports))
	for i := range q.Reports {
		b = q.Reports[i].appendFigures(b, false)
	}
	return q.appendOptions(b)
}

// Decode replaces q with the request in body, reusing the memory of q's reports.
func (q *Request) Decode(body []byte) error {
	r := wire.NewReader(body)
	if r.Uint() != uint64(format) || len(body) > MaxBody {
		r.Fail()
	}
	q.Number = readNumber(&r)
	r.Flags(&q.AckOnly, &q.Frozen, &q.Unanswered, &q.CanDateAgain, &q.OwnRelease, &q.Shallow)
	q.Offer = unit.Watts(r.UpTo(uint64(MaxWatts)))
	q.Version = plan.Version(r.UpTo(maxCount))
	q.Curve = ReadCurve(&r)
	q.Left = r.Millis()
	q.Holding = ReadCurve(&r)
	n := int(r.UpTo(MaxReports))
	q.Reports = slices.Grow(q.Reports[:0], n)[:n]
	var last ReportNumber
	for i := range q.Reports {
		q.Reports[i].readFigures(&r)
		if q.Reports[i].Number <= last || q.Reports[i].Partial {
			r.Fail()
		}
		last = q.Reports[i].Number
	}
	q.readOptions(&r)
	return r.End()
}

// Append appends the encoded reply to b.
func (a *Reply) Append(b []byte) []byte {
	b = appendNumber(append(b, format), a.Number)
	b = wire.Flags(b, a.Confirm, a.Newer, a.PartSaved)
	b = wire.Uint(b, a.Recorded)
	b = wire.Uint(b, a.Saved)
	b = wire.Uint(b, a.Time)
	b = wire.Uint(b, a.Era)
	b = wire.Millis(b, a.Next)
	b = wire.Millis(b, a.Resend)
	b = AppendPlan(b, a.Plan)
	return a.appendOptions(b)
}

// Decode replaces a with the reply in body.
func (a *Reply) Decode(body []byte) error {
	r := wire.NewReader(body)
	if r.Uint() != uint64(format) {
		r.Fail()
	}
	*a = Reply{Number: readNumber(&r)}
	r.Flags(&a.Confirm, &a.Newer, &a.PartSaved)
	a.Recorded = plan.Version(r.Uint())
	a.Saved = ReportNumber(r.Uint())
	a.Time = unit.UTC(r.UpTo(MaxTime))
	a.Era = Era(r.UpTo(math.MaxUint32))
	a.Next = r.Millis()
	a.Resend = r.Millis()
	a.Plan = ReadPlan(&r)
	a.readOptions(&r)
	return r.End()
}

// Confirms returns the Confirm of an encoded reply, and reads no more of it.
func Confirms(reply []byte) (confirm bool) {
	r := wire.NewReader(reply)
	r.Uint()
	readNumber(&r)
	r.Flags(&confirm)
	return confirm
}

// Append appends the report to b, as it is stored: as in a request, but with its notes at the end.
func (p *Report) Append(b []byte) []byte {
	if b = p.appendFigures(b, p.Notes.Given); p.Notes.Given {
		b = p.Notes.append(b, p.Notes.HasFurther())
	}
	return b
}

// appendFigures appends all of the report but its notes.
func (p *Report) appendFigures(b []byte, notesFollow bool) []byte {
	b = appendNonce(b, p.Nonce)
	b = wire.Uint(b, p.Number)
	b = p.appendDating(b, notesFollow)
	b = wire.Uint(b, p.Version)
	b = AppendCurve(b, p.Curve)
	b = wire.Int(b, p.Baseline)
	b = wire.Millis(b, p.ToFull)
	b = wire.Millis(b, p.Duration)
	b = wire.Int(b, p.Energy)
	b = wire.Uint(b, len(p.Power))
	var before Breakpoint
	for _, point := range p.Power {
		b = point.Append(b, before)
		before.After = max(before.After, point.After)
	}
	return b
}

// Append appends the encoded point to b. Its time is written as the whole milliseconds since the point before.
func (p Breakpoint) Append(b []byte, before Breakpoint) []byte {
	b = wire.Millis(b, p.After.Truncate(time.Millisecond)-before.After.Truncate(time.Millisecond))
	return wire.Int(b, p.Watts)
}

// Read replaces p with the next report in r, reusing the memory of p's power.
func (p *Report) Read(r *wire.Reader) {
	if p.readFigures(r) {
		p.Notes.read(r)
	}
}

func (p *Report) readFigures(r *wire.Reader) (notesFollow bool) {
	p.Notes = Notes{}
	p.Nonce = readNonce(r)
	p.Number = ReportNumber(r.UpTo(maxCount))
	notesFollow = p.readDating(r)
	p.Version = plan.Version(r.UpTo(maxCount))
	p.Curve = ReadCurve(r)
	p.Baseline = unit.Watts(r.Within(int64(MaxWatts)))
	p.ToFull = r.Millis()
	p.Duration = r.Millis()
	p.Energy = unit.Millijoules(r.Within(int64(MaxEnergy)))
	n := int(r.UpTo(uint64(min(r.Len(), MaxPoints-p.Skipped))))
	p.Power = slices.Grow(p.Power[:0], n)[:n]
	var after time.Duration
	for i := range p.Power {
		after += r.Millis()
		p.Power[i] = Breakpoint{After: after, Watts: unit.Watts(r.Within(int64(MaxWatts)))}
	}
	return notesFollow
}

// AppendPlan appends p to b. The zero Plan takes one byte.
func AppendPlan(b []byte, p plan.Plan) []byte {
	b = wire.Uint(b, p.Version)
	if p.Version == 0 {
		return b
	}
	b = wire.Millis(wire.Millis(AppendCurve(b, p.Curve), p.Lease), p.Sustain)
	if p.Curve.Watts == 0 {
		return b
	}
	return wire.Uint(b, p.Restore)
}

// ReadPlan reads what AppendPlan wrote.
func ReadPlan(r *wire.Reader) plan.Plan {
	version := plan.Version(r.Uint())
	if version == 0 {
		return plan.Plan{}
	}
	p := plan.Plan{Version: version, Curve: ReadCurve(r), Lease: r.Millis(), Sustain: r.Millis()}
	if p.Curve.Watts > 0 {
		p.Restore = plan.Slot(r.UpTo(uint64(plan.LastSlot)))
	}
	return p
}

// AppendCurve appends c to b. The zero Curve takes one byte.
func AppendCurve(b []byte, c plan.Curve) []byte {
	b = wire.Uint(b, c.Watts)
	if c.Watts == 0 {
		return b
	}
	form := uint64(c.Level)
	if c.Shape == plan.Line {
		form = lineForm
	}
	if c.Rules == (plan.Rules{}) {
		return wire.Uint(b, form)
	}
	return AppendRules(wire.Uint(b, form+ownRules), c.Rules)
}

// ReadCurve reads what AppendCurve wrote.
func ReadCurve(r *wire.Reader) plan.Curve {
	watts := unit.Watts(r.UpTo(uint64(MaxWatts)))
	if watts == 0 {
		return plan.Curve{}
	}
	c, form := plan.Curve{Watts: watts}, r.UpTo(ownRules+lineForm)
	if form >= ownRules {
		c.Rules, form = ReadRules(r), form-ownRules
	}
	if form == lineForm {
		c.Shape = plan.Line
	} else {
		c.Level = plan.Level(form)
	}
	return c
}

func appendNonce(b []byte, n Nonce) []byte { return binary.BigEndian.AppendUint32(b, uint32(n)) }

func readNonce(r *wire.Reader) Nonce {
	b := r.Take(4)
	if b == nil {
		return 0
	}
	return Nonce(binary.BigEndian.Uint32(b))
}

func appendNumber(b []byte, n Number) []byte {
	return wire.Uint(wire.Uint(b, uint32(n>>32)), uint32(n))
}

// NumberOf returns the number of the request in body, without checking the rest.
func NumberOf(body []byte) Number {
	r := wire.NewReader(body)
	r.Uint()
	return readNumber(&r)
}

func readNumber(r *wire.Reader) Number {
	return NewNumber(uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(math.MaxUint32)))
}
