// Package settlement finds events in a reference meter's trace, and turns saved
// reports into statements. It is pure: the same inputs give the same bytes.
package settlement

import (
	"encoding/base64"
	"hash/crc32"
	"slices"
	"sort"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// MaxGap is the longest time between samples that a straight line may join.
// Anything longer is a hole in the trace.
const MaxGap = 30 * time.Second

// LastTime is the latest that a sample may have, in the year 6429.
const LastTime unit.UTC = 1 << 47

// A Sample is one reading of the reference meter.
type Sample struct {
	At        unit.UTC
	Frequency unit.Millihertz
}

func (s Sample) span() Span { return Span{s.At, s.At} }

// A Trace is samples in strict order of time.
type Trace []Sample

// search returns the index of the first sample at or after t.
func (tr Trace) search(t unit.UTC) int {
	return sort.Search(len(tr), func(i int) bool { return tr[i].At >= t })
}

// joined reports whether a line joins sample i to the one before.
func (tr Trace) joined(i int) bool {
	return i > 0 && i < len(tr) && tr[i].At.Sub(tr[i-1].At) <= MaxGap
}

func (tr Trace) span() Span { return Span{tr[0].At, tr[len(tr)-1].At} }

// within returns the indexes between which the samples of a span lie.
func (tr Trace) within(s Span) (from, to int) { return tr.search(s.From), tr.search(s.To + 1) }

// during returns the samples of a span.
func (tr Trace) during(s Span) Trace {
	from, to := tr.within(s)
	return tr[from:to]
}

// At returns the frequency at t. Beyond the trace's ends their values hold.
func (tr Trace) At(t unit.UTC) unit.Millihertz {
	if len(tr) == 0 {
		return plan.Nominal
	}
	i := tr.search(t)
	switch i {
	case 0:
		return tr[0].Frequency
	case len(tr):
		return tr[i-1].Frequency
	}
	a, b := tr[i-1], tr[i]
	return a.Frequency + unit.Millihertz(int64(b.Frequency-a.Frequency)*int64(t-a.At)/int64(b.At-a.At))
}

// Around returns the samples in s, and the one on each side from which its ends are interpolated.
func (tr Trace) Around(s Span) Trace {
	from, to := tr.within(s)
	if tr.joined(from) && tr[from].At > s.From {
		from--
	}
	if tr.joined(to) && tr[to-1].At < s.To {
		to++
	}
	return tr[from:to]
}

// runs splits the trace at its holes.
func (tr Trace) runs() []Trace {
	var runs []Trace
	for first, i := 0, 1; i <= len(tr); i++ {
		if !tr.joined(i) {
			runs = append(runs, tr[first:i])
			first = i
		}
	}
	return runs
}

// spans returns the times that the trace's runs cover.
func (tr Trace) spans() []Span {
	var spans []Span
	for _, run := range tr.runs() {
		spans = append(spans, run.span())
	}
	return spans
}

// merged returns the samples of both traces. Where both have one at the same time, tr's is kept.
func (tr Trace) merged(more Trace) Trace {
	all := make(Trace, 0, len(tr)+len(more))
	for len(tr) > 0 && len(more) > 0 {
		switch {
		case more[0].At < tr[0].At:
			all = append(all, more[0])
			more = more[1:]
		case more[0].At == tr[0].At:
			more = more[1:]
		default:
			all = append(all, tr[0])
			tr = tr[1:]
		}
	}
	return slices.Concat(all, tr, more)
}

// Sum is a checksum, by which a statement knows the trace that it was made from.
func (tr Trace) Sum() uint32 { return crc32.ChecksumIEEE(tr.Encode()) }

// Encode writes differences, which take two or three bytes a sample.
func (tr Trace) Encode() []byte {
	b := make([]byte, 0, 7*len(tr)/2)
	var last Sample
	for _, s := range tr {
		b = wire.Int(wire.Uint(b, s.At-last.At), s.Frequency-last.Frequency)
		last = s
	}
	return b
}

// MarshalText writes the trace compactly.
func (tr Trace) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, tr.Encode()), nil
}

// UnmarshalText reads what MarshalText wrote.
func (tr *Trace) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return tr.Decode(b)
}

// Decode reads what Encode wrote.
func (tr *Trace) Decode(b []byte) error {
	const highest = 1 << 20
	*tr = nil
	r := wire.NewReader(b)
	for last := (Sample{}); r.More(); {
		s := Sample{last.At + unit.UTC(r.UpTo(uint64(LastTime))), last.Frequency + unit.Millihertz(r.Within(highest))}
		if s.At <= last.At || s.At > LastTime || s.Frequency < 0 || s.Frequency > highest {
			r.Fail()
		}
		*tr = append(*tr, s)
		last = s
	}
	return r.End()
}
