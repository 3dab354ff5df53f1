package battery

import (
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// A line's command follows a change of under linePercent of its share only once in linePeriod.
	// Otherwise each reading of frequency would be a write to the inverter.
	linePercent = 10
	linePeriod  = time.Second
)

// A line is the term of the sum that follows a continuous plan.
type line struct {
	// asked is what was last taken from the plan, at taken, for that share.
	asked, share unit.Watts
	taken        unit.Instant
	// wanted is the draw that this comes to, after fading.
	wanted unit.Watts
	trail  trail
	// delay is how old a command was when the battery was last seen to reach one.
	delay time.Duration
	// idle is the battery's miss, as it was when the line last asked for next to nothing. At any other time,
	// a shortfall in following the line would pass for an offset.
	idle miss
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

func (l *line) noteMiss(m miss, share unit.Watts) {
	if abs(m.line) <= share.Percent(linePercent) {
		l.idle = m
	}
}
