package battery

import (
	"time"

	"prearm/device"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// A line's command follows a change of under linePercent of its share only once in linePeriod.
	// Otherwise each reading of frequency would be a write to the inverter.
	linePercent = 10
	linePeriod  = time.Second
	// stallLasts is for how long a battery that has stopped short offers the line no more than it gave.
	stallLasts = 15 * time.Minute
)

// A line is the term of the sum that follows a continuous plan.
type line struct {
	// asked is what was last taken from the plan, at taken, for that share.
	asked, share unit.Watts
	taken        unit.Instant
	// wanted is the draw that this comes to, after fading. draw is what the limits left of it.
	wanted, draw unit.Watts
	// spans have the least and the most of draw in the followTime that began at since, and in the one before.
	spans [2]Bounds
	since unit.Instant
	trail trail
	// delay is how old a command was when the battery was last seen to reach one.
	delay time.Duration
	// offset is the battery's, as it was when the line last asked for next to nothing. At any other time,
	// a shortfall in following the line would pass for an offset.
	offset unit.Watts
	// inOffset is the draw whose error of gain is in the offset for dips: the last that stood nearly still.
	inOffset unit.Watts
	stalls   [len(sides)]stall
}

// A stall is how far the battery was last seen to go one way, when it stopped short of its command. The line soon asks for
// less, but that shows nothing of whether it could now go further (promise 2).
type stall struct {
	reach unit.Watts
	until unit.Instant
}

func (s stall) most(now unit.Instant) unit.Watts {
	if now >= s.until {
		return device.OffLimits
	}
	return s.reach
}

// followLine returns the draw that the continuous plan adds: what its line asks for, less what has faded.
func (m *Manager) followLine(now unit.Instant, in *Input) unit.Watts {
	l, share := &m.line, in.slices(plan.Low)[Continuous].Watts
	asked := min(max(in.continuous().Asked, -share), share)
	urgent := share != l.share || max(asked-l.asked, l.asked-asked) >= share.Percent(linePercent) || max(asked, -asked) == share
	var draw unit.Watts
	if m.lineDrill.on {
		draw = m.followInDrill(now, in)
	} else {
		draw = Bounds{-share, share}.cut(m.faded(now, asked, in.lineStore))
	}
	if urgent && (asked != l.asked || share != l.share) || now.Sub(l.taken) >= linePeriod {
		l.asked, l.share, l.wanted, l.taken = asked, share, draw, now
	}
	return l.wanted
}

// faded returns the draw for what a line asks, less what has faded of each side's slice.
func (m *Manager) faded(now unit.Instant, asked unit.Watts, store func(plan.Side) (Slice, unit.Joules)) (draw unit.Watts) {
	for _, side := range sides {
		s, left := store(side)
		w := max(towards(side, -asked), 0)
		draw += towards(side, w-m.faders[side][Continuous].step(now, s, left, w, s.Watts == 0))
	}
	return draw
}

// lineStore returns a side's continuous slice and its energy. The event's lies beneath that, and is left out.
func (in *Input) lineStore(side plan.Side) (Slice, unit.Joules) {
	s := in.slices(side)
	return s[Continuous], in.Room[side].Energy - energy(s[Event].Watts, s[Event].Endurance)
}

// note takes the line's part of a new command. It returns what the last order's would have been with that.
func (l *line) note(now unit.Instant, draw unit.Watts, last *Order) unit.Watts {
	steady := last.Draw - l.draw + draw
	if now.Sub(l.since) >= followTime {
		l.spans, l.since = [2]Bounds{{l.draw, l.draw}, l.spans[0]}, now
	}
	l.draw, l.spans[0] = draw, Bounds{min(l.spans[0].Least, draw), max(l.spans[0].Most, draw)}
	return steady
}

// recently returns the commands that the battery may still be obeying, if only the line has moved them.
func (l *line) recently(command unit.Watts) Bounds {
	rest := command - l.draw
	return Bounds{rest + min(l.spans[0].Least, l.spans[1].Least), rest + max(l.spans[0].Most, l.spans[1].Most)}
}

func (l *line) noteOffset(offset, share unit.Watts) {
	b := l.recently(l.draw)
	if max(-b.Least, b.Most) <= share.Percent(linePercent) {
		l.offset = offset
	}
	if b.Most-b.Least <= share.Percent(linePercent) {
		l.inOffset = l.draw
	}
}
