package settlement

import (
	"time"

	"prearm/protocol/unit"
)

// This file follows timed responses beyond their event (promise 10). An event lasts for as long as the meter's own
// readings would keep one going, and the meter went on reading. A home goes by its own sensor, and waits for no meter.

// timedUntil returns until when a timed response can run that a working sensor began in a span, or zero if none can have.
// A silence beside a low sample may hide any depth.
func (ws Watches) timedUntil(tr Trace, s Span) (until unit.UTC) {
	if ws.longestTimed() == 0 {
		return 0
	}
	from, to := tr.within(s)
	tr = tr[max(from-1, 0):min(to+1, len(tr))].tamed()
	for i, sample := range tr {
		next := min(i+1, len(tr)-1)
		unseen := next > i && tr.silent(next) && (ws.low(sample) || ws.low(tr[next]))
		for _, t := range []unit.UTC{sample.At, tr[next].At} {
			w := ws.inForce(s.nearest(t))
			level := w.TimedAt + levelMargin
			if w.Timed == 0 || !unseen && sample.Frequency > level {
				continue
			}
			if !unseen && tr[next].Frequency > level {
				t = min(t, tr.passing(next, level))
			}
			until = max(until, s.nearest(t).Add(w.Timed))
		}
	}
	return until
}

func (ws Watches) longestTimed() (longest time.Duration) {
	for _, w := range ws {
		longest = max(longest, w.Timed)
	}
	return longest
}

// spellOn is [Trace.spell], but looks for the release only once the timed responses are over. The stretch of trace
// may be one that is under review, and lack the event's start.
func (m *Meter) spellOn(tr Trace, e Event, limit unit.UTC) Spell {
	for {
		s := tr.spell(e, limit)
		s.Timed = max(m.Watches.timedUntil(m.Trace, s.Span), m.Watches.timedUntil(tr, s.Span))
		if s.Timed <= e.End || e.End > limit {
			return s
		}
		e.End = s.Timed
	}
}

// Awaited returns until when homes may still be in timed responses, and so cannot have reported. It is zero
// once the trace or the clock has passed that time.
func (s Spell) Awaited(now unit.UTC) unit.UTC {
	if s.Open && now < s.Timed {
		return s.Timed
	}
	return 0
}
