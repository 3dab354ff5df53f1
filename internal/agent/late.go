package agent

import (
	"errors"
	"time"

	"prearm/protocol/unit"
)

var errLate = errors.New("the equipment took over a second to respond, so it is not offered: run prearm-agent probe")

// A riseWatch finds a response whose power rose too slowly (promise 1). It goes only by how long the equipment had
// held a command when a read began, so a slow link or a stalled agent is not blamed on the equipment. Nor is a
// slow or stalled power meter: a reading may be older than its read, unless it differs from the one before.
// But no reading counts for longer than silenceTimeout, so a meter that may be staler than that is no excuse.
type riseWatch struct {
	// overdue is a command that did not yet seem obeyed when it should have been, and draw the last such reading.
	overdue command
	draw    unit.Watts
	// measured says that the meter has measured again since then, or should have, and still found it not obeyed.
	measured bool
	// judged says that this response has been at full power.
	judged bool
}

// late takes each good reading, and reports whether it is the first to show full power, and came too late. As in
// the probe, a command for under a quarter of the rating is too small to measure.
func (w *riseWatch) late(o observation, baseline, rating unit.Watts, allowed time.Duration) bool {
	switch asked := baseline - o.sent.draw; {
	case !o.sent.hold:
		*w = riseWatch{}
	case w.judged, o.refusal != nil, asked < rating/4:
	case baseline-o.Draw >= asked.Percent(90):
		w.judged = true
		return w.overdue == o.sent && w.measured
	case o.sentFor > allowed:
		w.measured = w.overdue == o.sent && (w.measured || o.Draw != w.draw) || o.sentFor > silenceTimeout
		w.overdue, w.draw = o.sent, o.Draw
	}
	return false
}

// judgeRise withdraws the offer after a late response, until the next probe, or the next car.
func (a *agent) judgeRise(now unit.Instant, o observation) {
	late := a.rise.late(o, a.device.Baseline(), a.credential.Rating, maxResponseDelay-min(a.filterTime(now), maxResponseDelay-a.actuation))
	if late = (late || a.wasLate) && !o.Vacant; late != a.wasLate {
		a.wasLate = late
		replace(a.lateness, late)
	}
}
