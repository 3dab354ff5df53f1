// Package longtrace keeps the reference meter's frequency at every second, for years. The books keep only the samples
// round dips, and a continuous product is scored at all times. See journal/fcr-n.md.
package longtrace

import (
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// pieceBytes is about what a piece takes beside its steps.
const pieceBytes = 48

// A Piece gives the frequency at each of a run of whole seconds, or with no Steps erases it.
type Piece struct {
	// From and To are both included.
	From, To unit.UTC
	// Steps has each second's difference from the one before, which takes a byte. Last is their sum.
	Steps []byte          `json:",omitempty"`
	Last  unit.Millihertz `json:",omitempty"`
}

// A Tape is what was done to the trace, in order. As in the books, a second keeps its first frequency until it is erased.
type Tape []Piece

// Add takes the seconds that lie between samples, which have no gap that a line may not join.
func (t *Tape) Add(run settlement.Trace) {
	for at := wholeFrom(run[0].At); at <= run[len(run)-1].At; at = at.Add(time.Second) {
		n := len(*t)
		if n > 0 && (*t)[n-1].Steps != nil && (*t)[n-1].From <= at && at <= (*t)[n-1].To {
			continue
		}
		if n == 0 || (*t)[n-1].Steps == nil || (*t)[n-1].To.Add(time.Second) != at {
			*t, n = append(*t, Piece{From: at}), n+1
		}
		p, f := &(*t)[n-1], run.At(at)
		p.To, p.Steps, p.Last = at, wire.Int(p.Steps, f-p.Last), f
	}
}

// Erase forgets the seconds of a span.
func (t *Tape) Erase(s settlement.Span) {
	if from := wholeFrom(s.From); from <= s.To {
		*t = append(*t, Piece{From: from, To: s.To - s.To%1000})
	}
}

func wholeFrom(t unit.UTC) unit.UTC { return (t + 999) / 1000 * 1000 }

// Size returns about how many bytes the tape takes.
func (t Tape) Size() (bytes int) {
	for i := range t {
		bytes += pieceBytes + len(t[i].Steps)
	}
	return bytes
}

// Cut returns the first pieces, as many as take some bytes, and the rest.
func (t Tape) Cut(bytes int) (first, rest Tape) {
	n := 0
	for ; n < len(t) && bytes > 0; n++ {
		bytes -= t[n : n+1].Size()
	}
	return t[:n], append(Tape(nil), t[n:]...)
}

// Play does to some seconds, the first of which is at a whole second, what the tape did. One that is not known is zero.
func (t Tape) Play(from unit.UTC, seconds []unit.Millihertz) {
	end := from + unit.UTC(len(seconds))*1000
	for _, p := range t {
		switch {
		case p.To < from || p.From >= end:
		case p.Steps == nil:
			clear(seconds[max(p.From-from, 0)/1000 : (min(p.To+1000, end)-from)/1000])
		default:
			var f unit.Millihertz
			for at, r := p.From, wire.NewReader(p.Steps); r.More() && at < end; at += 1000 {
				if f += unit.Millihertz(r.Int()); at >= from && seconds[(at-from)/1000] == 0 {
					seconds[(at-from)/1000] = f
				}
			}
		}
	}
}
