package agent

import (
	"fmt"
	"time"

	"prearm/device"
	"prearm/protocol/admission"
	"prearm/protocol/unit"
)

// A shortfall is how far equipment had come when its time was up, when that was not full power. The zero value is nothing.
type shortfall struct {
	Gave unit.Watts `json:"gave_w"`
	Draw unit.Watts `json:"draw_w"`
}

// least returns the lowest draw that may be offered. One reading does not tell whether the equipment is slow or
// has a limit, so it is held to both the step and the draw that it reached.
func (s *shortfall) least(baseline unit.Watts) unit.Watts {
	if s.Gave == 0 {
		return device.OffLimits
	}
	return max(baseline-s.Gave, s.Draw)
}

// note says so, of equipment that is slow or is not.
func (s *shortfall) note(slow bool) string {
	switch {
	case slow && s.Gave == 0:
		return "the battery responded more slowly than its probe allows, so it is not offered: run prearm-agent probe"
	case slow:
		return fmt.Sprintf("the battery gave only %d W within %v, so no more is offered: run prearm-agent probe", s.Gave, admission.Slowest)
	case s.Gave == 0:
		return "the equipment took over a second to respond, so it is not offered: run prearm-agent probe"
	}
	return fmt.Sprintf("the equipment gave only %d W within a second, so no more is offered: run prearm-agent probe", s.Gave)
}

// A riseWatch judges whether a response was metered in time (promise 1). It goes by how long the equipment had held a
// command when a read began, so a slow link or a stalled agent is not blamed on the equipment.
type riseWatch struct {
	// From since on, every command has been for a draw of target or less.
	since  time.Time
	target unit.Watts
	// from is the draw then. That of a shared battery may be above its baseline, which the line has just lowered.
	from unit.Watts
	// short is the first reading after the time was up.
	short  *shortfall
	judged bool
}

// judge takes each good reading, and reports whether it settles the response. short is then nil if that was in time.
// A command for under smallest is too small to measure.
func (w *riseWatch) judge(o observation, baseline, smallest unit.Watts, starts, full time.Duration) bool {
	switch {
	case !o.sent.responds(), !w.judged && baseline-o.sent.draw < smallest:
		*w = riseWatch{}
		return false
	case w.judged, o.refusal != nil:
		return false
	case w.since.IsZero():
		w.since, w.target, w.from = o.arrived, o.sent.draw, o.Draw
	}
	w.target = max(w.target, o.sent.draw)
	switch gave := baseline - o.Draw; {
	case w.short != nil:
	case gave >= (baseline - w.target).Percent(90):
		w.judged = true
	case o.began.Sub(w.since) > full, o.began.Sub(w.since) > starts && max(gave, w.from-o.Draw) < (baseline-w.target).Percent(startedPercent):
		w.short = &shortfall{Gave: gave, Draw: o.Draw}
	}
	// Until the equipment shows our command, the owner may have cancelled it.
	w.judged = w.judged || w.short != nil && o.Held
	return w.judged
}

// judgeRise keeps the offer to what was metered in time, until the next probe or the next car.
func (a *agent) judgeRise(now unit.Instant, o observation) {
	baseline, smallest, short := a.device.Baseline(), a.credential.Rating/4, a.short
	o.Draw -= a.side().Draw(a.order.Offset)
	if a.car.paused {
		baseline, smallest = a.car.baseline, 0
	}
	if a.order.Following && !a.rise.judged {
		a.rise = riseWatch{since: o.began, target: o.sent.draw, from: o.Draw} // its time counts from when it has reached its baseline
	}
	if starts, full := a.deadlines(a.filterTime(now)); a.rise.judge(o, baseline, smallest, starts, full) {
		a.car.untried = false
		if a.rise.short != nil {
			if short = a.rise.short; a.credential.Kind.Switched() || short.Gave < smallest {
				short = &shortfall{} // a load would shed the rest too, only later
			}
		}
	}
	if a.car.hasLeft(o.State) {
		short, a.car.untried = nil, a.triesCars
	}
	if short != a.short {
		a.short = short
		replace(a.shortfalls, short)
	}
}
