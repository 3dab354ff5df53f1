package checkin

import (
	"iter"
	"math"

	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// MaxTraceSeconds is the most that one request's trace has.
	MaxTraceSeconds = 120
	// TraceBytes is the most that a trace adds to a request, besides its Data.
	TraceBytes = 15
	// traceUnit is what a trace's figures are rounded to. Most differences then take one byte.
	traceUnit = 10
)

// A TraceSecond is a battery at the start of one second, in watts drawn from the grid.
type TraceSecond struct {
	// Draw was measured. Baseline is what it would have drawn without its continuous plan.
	Draw, Baseline unit.Watts
	// Share is that plan's.
	Share unit.Watts
}

// A Trace is a run of seconds with no gap, for the measured log. It stays encoded, since only a shard needs to read it.
type Trace struct {
	// First is the cluster's time at the first, which is a whole second.
	First Moment
	// Data has each second as its difference from the one before. In a decoded request it points into the body.
	Data []byte
}

// NewTrace returns a trace of as many of the seconds as fit in some bytes of Data, and how many that is.
func NewTrace(first Moment, seconds iter.Seq[TraceSecond], room int) (t Trace, n int) {
	var last TraceSecond
	for s := range seconds {
		s = TraceSecond{inTraceUnits(s.Draw), inTraceUnits(s.Baseline), inTraceUnits(max(s.Share, 0))}
		step := 2 * (s.Draw - last.Draw) // its lowest bit says that a share follows
		if s.Share != last.Share {
			step++
		}
		data := wire.Int(wire.Int(t.Data, step), s.Baseline-last.Baseline)
		if s.Share != last.Share {
			data = wire.Uint(data, s.Share)
		}
		if len(data) > room || n == MaxTraceSeconds {
			break
		}
		t, last, n = Trace{first, data}, s, n+1
	}
	return t, n
}

// inTraceUnits rounds a half to the even side, so that a sum over many homes has no bias.
func inTraceUnits(w unit.Watts) unit.Watts {
	return unit.Watts(math.RoundToEven(float64(min(max(w, -MaxWatts), MaxWatts)) / traceUnit))
}

// Seconds returns each second with its time. It stops at the first that is malformed.
func (t Trace) Seconds() iter.Seq2[unit.UTC, TraceSecond] {
	const most = int64(MaxWatts / traceUnit)
	return func(yield func(unit.UTC, TraceSecond) bool) {
		var draw, baseline, share int64
		for n, r := 0, wire.NewReader(t.Data); r.More() && n < MaxTraceSeconds; n++ {
			step := r.Within(4*most + 1)
			draw, baseline = draw+step>>1, baseline+r.Within(2*most)
			if step&1 == 1 {
				share = int64(r.UpTo(uint64(most)))
			}
			s := TraceSecond{unit.Watts(draw * traceUnit), unit.Watts(baseline * traceUnit), unit.Watts(share * traceUnit)}
			if r.Failed() || max(draw, -draw, baseline, -baseline) > most || !yield(t.First.Time+unit.UTC(n)*1000, s) {
				return
			}
		}
	}
}

func readTrace(r *wire.Reader) Trace {
	t := Trace{Moment{Era: Era(r.UpTo(math.MaxUint32)), Time: unit.UTC(r.UpTo(MaxTime/1000)) * 1000}, r.Bytes()}
	if len(t.Data) == 0 {
		return Trace{}
	}
	return t
}
