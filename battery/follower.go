package battery

import (
	"slices"
	"time"

	"prearm/device"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	// followTime is how long a battery has to follow a command. If it is then further away than the sum
	// of these parts of its rating and of the command, a limit of its own has stopped it.
	followTime                 = 3 * time.Second
	offsetPercent, gainPercent = 2, 5
	// obeyTime is how long even the smallest step may take. No battery is taken to have stopped on less evidence.
	obeyTime = time.Second
	// A draw that has kept within noisePercent of the rating for restTime is at a command, and not on its way to one.
	noisePercent = 1
	restTime     = 400 * time.Millisecond
	// lateTime is longer than a sound battery rests at a command that has been replaced (promise 1).
	lateTime = 1500 * time.Millisecond
	// After a longer gap in the readings, the shell may have stood still, and not yet have passed on its last command.
	longestGap = 2 * time.Second
	// Inverters ignore commands of up to deadbandPercent of their rating, or draw that much for themselves. That is no stall.
	deadbandPercent = 5
	// stallLasts is for how long a battery that has stopped short offers no more than it gave.
	stallLasts = 15 * time.Minute
)

// A follower is what the readings show of how a battery follows its commands. It misses them by a little, and may take much less,
// as when it is cold or nearly full. Neither may count as delivered (promise 10), or be offered (promise 2).
// Each reading is held to the recent commands, whatever changed them. See journal/following.md.
type follower struct {
	// told has those that it may still be obeying, oldest first.
	told []told
	// The last reading was of draw, at read. They have kept near level since levelAt.
	draw, level   unit.Watts
	read, levelAt unit.Instant
	watches       [len(sides)]watch
	// lateUntil is a little after it was last seen to rest at a command that it should have left.
	lateUntil unit.Instant
	// last is what it last missed a command by, and errs how that changes with the command.
	last miss
	errs errorFit

	// stops have how far it goes on each side, until a reading goes further. stalls outlast that, for the offers. A battery that is
	// asked for less again shows nothing of whether it could now go further, and one that comes and goes cannot be counted on.
	stops, stalls [len(sides)]stop
}

// A told is a command, of which line follows a continuous plan. The first is only what the battery was found to draw.
type told struct {
	at         unit.Instant
	draw, line unit.Watts
	found      bool
}

// A stop is how far a battery was seen to go towards a side, when it fell short of its command.
type stop struct {
	reach unit.Watts
	until unit.Instant
	// atEnd says that it had no energy to sell that way, so the stop says nothing of what it can offer once it has.
	atEnd bool
}

func (s *stop) most(now unit.Instant) unit.Watts {
	if now >= s.until {
		return device.OffLimits
	}
	return s.reach
}

// handedBack returns what is still known once the battery runs by itself.
func (f *follower) handedBack() follower { return follower{stalls: f.stalls} }

// tell takes each order's draw.
func (f *follower) tell(now unit.Instant, in *Input, o *Order) {
	if len(f.told) == 0 {
		f.told = append(f.told, told{at: in.Read, draw: in.Draw, found: true})
		f.draw, f.level, f.read, f.levelAt = in.Draw, in.Draw, in.Read, in.Read
	}
	if last := &f.told[len(f.told)-1]; last.draw == o.Draw && !last.found {
		last.line = o.Line
		return
	}
	if len(f.told) == mostCommands {
		f.told = slices.Delete(f.told, 1, 2)
	}
	f.told = append(f.told, told{at: now, draw: o.Draw, line: o.Line})
}

// forget drops the commands that the battery has had its time to leave. It may finish with one before it looks at the next,
// so that time counts twice until a command has stood for it.
func (f *follower) forget(read unit.Instant, within time.Duration) {
	ends := read
	for i, c := range slices.Backward(f.told) {
		if ends.Sub(c.at) >= within || read.Sub(c.at) >= 2*within {
			f.told = slices.Delete(f.told, 0, i)
			return
		}
		ends = c.at
	}
}

// span returns the range of the commands that pass a test, and whether any does. The test is also told when each was replaced.
func (f *follower) span(passes func(c told, ends unit.Instant) bool) (b Bounds, some bool) {
	ends := unit.Instant(1<<63 - 1)
	for _, c := range slices.Backward(f.told) {
		if passes(c, ends) {
			if !some {
				b, some = Bounds{c.draw, c.draw}, true
			}
			b = Bounds{min(b.Least, c.draw), max(b.Most, c.draw)}
		}
		ends = c.at
	}
	return b, some
}

// toldAt returns when the battery was last given the recent command that is nearest to a draw, or zero if none is within some noise.
func (f *follower) toldAt(draw, noise unit.Watts) (at unit.Instant) {
	for _, c := range f.told {
		if off := abs(c.draw - draw); off <= noise {
			at, noise = c.at, off
		}
	}
	return at
}

func (in *Input) noise() unit.Watts { return in.Rating.Percent(noisePercent) }

func (in *Input) tolerance(command unit.Watts) unit.Watts {
	return in.Rating.Percent(offsetPercent) + abs(command).Percent(gainPercent)
}

func (in *Input) isAt(command unit.Watts) bool { return abs(in.Draw-command) <= in.tolerance(command) }

// followTime returns how long the battery may take over a command.
func (in *Input) followTime() time.Duration {
	return max(followTime, in.continuous().Product.Terms().FullWithin)
}

// take judges a reading. It reports whether that was one at rest, which showed what the battery misses its command by.
func (f *follower) take(in *Input) (measured bool) {
	if len(f.told) == 0 || in.Read <= f.read {
		return false
	}
	f.forget(in.Read, in.followTime())
	if in.Read.Sub(f.read) > longestGap {
		f.read, f.levelAt, f.watches = in.Read, in.Read, [len(sides)]watch{}
	}
	if abs(in.Draw-f.level) > in.noise() {
		f.level, f.levelAt = in.Draw, in.Read
	}
	recent, _ := f.span(func(told, unit.Instant) bool { return true })
	standing, _ := f.span(func(_ told, ends unit.Instant) bool { return ends > f.read })
	near, explained := f.span(func(c told, _ unit.Instant) bool { return in.isAt(c.draw) })
	for _, side := range sides {
		f.watch(side, in, recent, standing, explained)
	}
	f.draw, f.read = in.Draw, in.Read
	if in.Read.Sub(f.levelAt) < restTime {
		return f.measure(in, recent)
	}
	if _, timely := f.span(func(c told, ends unit.Instant) bool { return in.isAt(c.draw) && ends.Sub(in.Read) > -lateTime }); explained && !timely {
		f.lateUntil = in.Read.Add(2 * followTime)
	}
	return explained && f.measure(in, near)
}

// A watch gathers the evidence that a battery goes no further towards a side.
type watch struct {
	// outside says that the readings have been short of every recent command, and since when.
	outside bool
	since   unit.Instant
	// A battery that lags or ramps is always at a command or moving. between is where this one stood still that was neither,
	// and stuck where it stayed at an old command, for all that it was told to go further.
	between, stuck plateau
	// pressed is where it stood still under commands that were too large to ignore.
	pressed plateau
	// against is when it was last read to go the other way.
	against unit.Instant
}

// A plateau is a level that no reading has passed, and the time in all for which the battery stood at it though it was told to.
type plateau struct {
	level  unit.Watts
	lasted time.Duration
}

// take returns how long the plateau has lasted, if the reading adds to that. stood is zero unless the battery stood short since the last.
func (p *plateau) take(read, noise unit.Watts, stood time.Duration) time.Duration {
	if read > p.level+noise || read < p.level-noise && stood > 0 {
		*p = plateau{level: read}
	}
	if p.lasted += stood; stood == 0 {
		return 0
	}
	return p.lasted
}

// watch holds a reading to the recent commands on one side. standing are those that have been in force since the reading before.
func (f *follower) watch(side plan.Side, in *Input, recent, standing Bounds, explained bool) {
	w, s := &f.watches[side], &f.stops[side]
	read, noise := towards(side, in.Draw), in.noise()
	isShort := func(b Bounds) bool {
		asked := -b.towards(opposite(side))
		return asked-read > in.tolerance(asked) && (!in.busy() || f.stopsInResponse(side, in, asked))
	}
	if outside := isShort(recent); outside != w.outside {
		w.outside, w.since = outside, in.Read
	}
	if read < -in.tolerance(0) {
		w.against = in.Read
	}
	// A rest that it is known to take is a stop while it lasts, but says nothing of how far it can go afterwards.
	rests := in.Rests[side] > 0 && read <= in.tolerance(0) && in.Read.Sub(w.against) <= in.Rests[side]+obeyTime
	var stood [2]time.Duration // between commands, and at one
	if isShort(standing) && abs(in.Draw-f.draw) <= noise {
		if stood[0] = in.Read.Sub(f.read); explained {
			stood[0], stood[1] = 0, stood[0]
		}
	}
	between, stuck := w.between.take(read, noise, stood[0]), w.stuck.take(read, noise, stood[1])
	deadband := in.Rating.Percent(deadbandPercent)
	if -standing.towards(opposite(side)) > deadband {
		w.pressed.take(read, noise, stood[0]+stood[1])
	} else {
		w.pressed.take(read, noise, 0)
	}
	switch {
	case w.outside && in.Read.Sub(min(w.since, f.levelAt)) >= obeyTime, between >= obeyTime, stuck >= 2*in.followTime():
		*s = stop{read, in.Read.Add(stallLasts), in.Room[side].Energy <= 0}
		// A larger command has had no time to show yet, while a slight one is among the recent, unless it has been failed again and again.
		slight := w.outside && max(-recent.towards(opposite(side)), read) <= deadband && w.pressed.lasted < in.followTime()
		if standing.towards(side) > 0 && !s.atEnd && !rests && !slight {
			f.stalls[side] = stop{reach: max(read, 0), until: s.until}
		}
	case read > s.reach+noise, s.atEnd && in.Room[side].Energy > 0:
		*s = stop{}
	}
}

// stopsInResponse reports whether falling short of a command then can be a stop. A stop moves the baseline, and so the command.
// Were a mere error of gain taken for one, each would bring on the next (promise 5).
func (f *follower) stopsInResponse(side plan.Side, in *Input, asked unit.Watts) bool {
	read := towards(side, in.Draw)
	if in.Read < f.stops[side].until && read < f.stops[side].reach-in.noise() {
		asked -= asked.Percent(4 * gainPercent)
	}
	return asked > 0 && read > -in.tolerance(0) && asked-read > in.tolerance(asked)
}

// measure takes a reading that was under one of a range of commands. Inside the range it may be under any, and shows nothing.
func (f *follower) measure(in *Input, under Bounds) bool {
	guess := f.obeyed(in)
	command := under.cut(guess)
	if in.busy() || f.told[0].found || !in.isAt(command) || f.isStopped(in.Draw, in.noise()) || under.Least < guess && guess < under.Most {
		return false
	}
	by := in.Draw - command
	if f.errs.take(command, by, in.Rating); f.last.known && abs(command-f.last.command) <= in.noise() {
		by += (f.missAt(command) - by) * 3 / 4 // which evens out the meter's noise
	}
	f.last = miss{true, command, f.last.line, by}
	for _, c := range f.told {
		if c.draw == command {
			f.last.line = c.line
		}
	}
	return true
}

// missAt returns how much more than a command the battery would be measured to draw, if nothing stopped it.
func (f *follower) missAt(command unit.Watts) unit.Watts { return f.errs.carry(f.last, command) }

// offset is missAt for a baseline, by some measurement. One that a stop has cut is a reading already.
func (f *follower) offset(by miss, resting, line unit.Watts) unit.Watts {
	if f.isStopped(resting, 0) {
		return 0
	}
	return f.errs.carry(by, resting+line)
}

// obeyed returns the command that a reading shows, by the battery's known errors.
func (f *follower) obeyed(in *Input) unit.Watts {
	if f.isStopped(in.Draw, in.noise()) {
		return in.Draw
	}
	return in.Draw - f.missAt(in.Draw-f.missAt(in.Draw))
}

func (f *follower) isStopped(draw, noise unit.Watts) bool {
	return slices.ContainsFunc(sides[:], func(side plan.Side) bool { return towards(side, draw)+noise >= f.stops[side].most(f.read) })
}

// followed returns what the battery draws under a command.
func (f *follower) followed(draw unit.Watts) unit.Watts {
	for _, side := range sides {
		draw = towards(side, min(towards(side, draw), f.stops[side].most(f.read)))
	}
	return draw
}

// most returns how far the battery can be counted on to go towards a side, or [device.OffLimits] if it has not fallen short.
func (f *follower) most(side plan.Side, now unit.Instant) unit.Watts {
	return min(f.stops[side].most(now), f.stalls[side].most(now))
}

func abs(w unit.Watts) unit.Watts { return max(w, -w) }
