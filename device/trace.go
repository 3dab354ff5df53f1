package device

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// longestTrace is how many seconds wait to be sent. The oldest gives way, since the measured log would no longer take it.
const longestTrace = 300

// A trace has the seconds for the measured log that no reply has yet answered. It is not kept on disk: the log marks its gaps.
type trace struct {
	seconds []tracedSecond
	// sent is how many of them the newest request has.
	sent int
}

type tracedSecond struct {
	at                    unit.UTC
	era                   checkin.Era
	draw, baseline, share int32
}

func (t *trace) add(at checkin.Moment, r *ContinuousReading, share unit.Watts) {
	if len(t.seconds) == longestTrace {
		t.seconds, t.sent = slices.Delete(t.seconds, 0, 1), max(t.sent-1, 0)
	}
	t.seconds = append(t.seconds, tracedSecond{at.Time, at.Era, int32(r.Draw), int32(r.Baseline), int32(share)})
}

// addTo gives a request the oldest seconds, as far as the first gap.
func (t *trace) addTo(q *checkin.Request) {
	if len(t.seconds) == 0 {
		return
	}
	first := t.seconds[0]
	run := func(yield func(checkin.TraceSecond) bool) {
		for i, s := range t.seconds {
			follows := s.era == first.era && s.at == first.at+unit.UTC(i)*1000
			if !follows || !yield(checkin.TraceSecond{Draw: unit.Watts(s.draw), Baseline: unit.Watts(s.baseline), Share: unit.Watts(s.share)}) {
				return
			}
		}
	}
	var scratch [checkin.MaxBody]byte
	room := checkin.MaxBody - len(q.Append(scratch[:0])) - checkin.SignatureBytes - checkin.TagsBytes - checkin.TraceBytes
	q.Trace, t.sent = checkin.NewTrace(checkin.Moment{Era: first.era, Time: first.at}, run, room)
}

func (t *trace) dropSent() { t.seconds, t.sent = slices.Delete(t.seconds, 0, t.sent), 0 }
