package battery

import (
	"slices"
	"time"

	"prearm/protocol/unit"
)

// mostCommands bounds a trail. It holds 20 a second for the ten seconds that the slowest product allows. Past that, the second oldest goes.
const mostCommands = 200

// A trail has the commands that a battery may still be obeying, oldest first. One meter reads the line and an event's response
// as one, so only the battery's place on its trail tells how much is whose (promise 10). It is kept for as long as the
// battery may serve a continuous product, since a first share can come while other commands are on their way.
type trail []command

// A command is a draw, with its parts that follow the line and answer an event.
type command struct {
	at                unit.Instant
	draw, line, event unit.Watts
}

// add takes a new command. One that changes only the parts is obeyed as soon as the last is.
func (t *trail) add(c command) {
	if n := len(*t); n > 0 && (*t)[n-1].draw == c.draw {
		(*t)[n-1].line, (*t)[n-1].event = c.line, c.event
		return
	}
	if len(*t) == mostCommands {
		*t = slices.Delete(*t, 1, 2)
	}
	*t = append(*t, c)
}

// pass drops the commands that a reading shows to be past, and those that the battery has had its time to leave.
// It reports whether the reading shows a new one, which can be no other.
func (t *trail) pass(read unit.Instant, draw unit.Watts, within time.Duration) (moved bool) {
	for len(*t) > 1 && read.Sub((*t)[1].at) >= within {
		*t = slices.Delete(*t, 0, 1)
	}
	from, _ := t.between(read, draw)
	*t = slices.Delete(*t, 0, from)
	return from > 0 && !slices.ContainsFunc((*t)[1:], func(c command) bool { return c.draw == (*t)[0].draw })
}

// between returns the command that is nearest to a reading, and its neighbour if the reading is on the way between them, in their order.
func (t trail) between(read unit.Instant, draw unit.Watts) (from, to int) {
	for len(t) > 1 && t[len(t)-1].at > read {
		t = t[:len(t)-1]
	}
	var near int
	for i, c := range t {
		if abs(c.draw-draw) < abs(t[near].draw-draw) {
			near = i
		}
	}
	for _, i := range [...]int{near - 1, near + 1} {
		if i >= 0 && i < len(t) && draw != t[near].draw && (draw < t[near].draw) == (t[i].draw < t[near].draw) {
			return min(i, near), max(i, near)
		}
	}
	return near, near
}

// place returns the command that a battery is obeying. That of one which ramps may be a blend of two.
// No reading can tell apart two of the same draw, so the later is taken once it is as old as the battery's delay.
func (t trail) place(read unit.Instant, draw unit.Watts, delay time.Duration) command {
	if len(t) == 0 {
		return command{draw: draw}
	}
	from, to := t.between(read, draw)
	a, b := t[from], t[to]
	if a.draw == b.draw {
		for _, c := range t[to:] {
			if c.draw == a.draw && read.Sub(c.at) >= delay {
				a = c
			}
		}
		return a
	}
	blend := func(x, y unit.Watts) unit.Watts { return x + (y-x)*(draw-a.draw)/(b.draw-a.draw) }
	return command{draw: draw, line: blend(a.line, b.line), event: blend(a.event, b.event)}
}

func (t trail) hasLine() bool {
	return slices.ContainsFunc(t, func(c command) bool { return c.line != 0 })
}

// noteCommand puts a new order on the trail, once it is clear of those before it.
func (m *Manager) noteCommand(now unit.Instant, in *Input, limits Bounds, last, o *Order) {
	t, followed := &m.line.trail, m.follower.followed
	if len(*t) > 0 && t.pass(in.Read, m.follower.obeyed(in), in.followTime()) {
		m.line.delay = in.Read.Sub((*t)[0].at)
	}
	if o.Line == 0 && in.continuous().Product == 0 && !t.hasLine() {
		*t = nil
		return
	}
	if len(*t) == 0 {
		t.add(command{at: in.Read, draw: m.follower.obeyed(in), event: followed(last.Draw) - last.Baseline})
	}
	m.keepApart(in, limits, o)
	t.add(m.command(now, o))
}

func (m *Manager) command(now unit.Instant, o *Order) command {
	draw := m.follower.followed(o.Draw)
	return command{now, draw, o.Line, draw - o.Baseline}
}

// keepApart has an order give way by up to a hundredth of the rating, so that no reading of it can pass for one of an earlier command
// (promise 10). If there is no room to clear a meter's noise, any difference is better than none.
func (m *Manager) keepApart(in *Input, limits Bounds, o *Order) {
	for _, apart := range [...]unit.Watts{in.step(), 1} {
		try := *o
		for range 2 * in.step() {
			if !m.line.trail.confuses(m.command(0, &try), apart) {
				*o = try
				return
			}
			if m.follower.followed(try.Draw) != try.Draw || !try.giveWay(limits) {
				break
			}
		}
	}
}

// confuses reports whether a reading of a new command could pass for one of an earlier command that is split otherwise. That is so
// if the line has moved by about as much as the response, the other way. The more is at stake, the further apart they must be, up to most.
func (t trail) confuses(c command, most unit.Watts) bool {
	return slices.ContainsFunc(t, func(old command) bool {
		stake := min(abs(c.line-old.line), abs(c.event-old.event))
		return abs(c.draw-old.draw) < min((stake+7)/8, most)
	})
}

// giveWay takes a watt off the line, or with none off the response. It reports whether it could.
func (o *Order) giveWay(limits Bounds) bool {
	for _, side := range sides {
		if less := towards(side, -1); towards(side, o.Line) > 0 && limits.cut(o.Draw+less) == o.Draw+less {
			o.Line, o.Baseline, o.Draw = o.Line+less, o.Baseline+less, o.Draw+less
			return true
		}
	}
	for _, side := range sides {
		if less := towards(side, -1); o.Gives[side] > 1 && limits.cut(o.Draw+less) == o.Draw+less {
			o.Gives[side], o.Draw = o.Gives[side]-1, o.Draw+less
			return true
		}
	}
	return false
}

// lineDrawn returns how much of a reading is the line's, as an event's report counts it, and as the line's own log does.
//
// What the battery misses its command by is taken for an error of gain. So the line and the response share it by how far each has
// moved since the offset was taken. The log also has what that offset hides.
func (m *Manager) lineDrawn(in *Input) (beside, logged unit.Watts) {
	if len(m.line.trail) == 0 || in.continuous().Watts == 0 && !m.line.trail.hasLine() {
		return 0, 0
	}
	c := m.line.trail.place(in.Read, m.follower.obeyed(in), m.line.delay)
	resting := c.draw - c.line - c.event
	offset := m.offset(resting)
	missed, moved := in.Draw-offset-c.draw, abs(c.line-m.follower.last.line)
	whole := max(moved+abs(c.event), 1)
	return c.line + missed*moved/whole, c.line + missed - missed*abs(c.event)/whole + offset - m.follower.offset(m.line.idle, resting, 0)
}
