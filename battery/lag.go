package battery

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A lag is a step of the resting baseline against one side, which the battery has yet to follow. Until it has, its draw lies on that
// side of the baseline, just as in a response. If a dip came then, that would count as delivered (promise 10).
// Its watts are towards that side.
type lag struct {
	// open says that there is such a step. The last was commanded at stepped.
	open    bool
	stepped unit.Instant
	// baseline is how far the battery would have come with no response, and before is what it was measured at before the step.
	baseline, before unit.Watts
	// gives is the largest response since.
	gives unit.Watts
	// The last reading was of read, at readAt. If one was part of the way, the battery ramps, by at least pace watts a second.
	read   unit.Watts
	readAt unit.Instant
	ramps  bool
	pace   float64
}

// follow takes each order that is commanded, and the one before it. line is the part of the reading that follows a continuous plan,
// and told is when the command was given that the reading is at, or zero.
func (l *lag) follow(now unit.Instant, side plan.Side, in *Input, line unit.Watts, told unit.Instant, last, o *Order) {
	read, was, is := towards(side, in.Draw-o.Offset-line), towards(side, last.Resting()), towards(side, o.Resting())
	if !last.Commanded {
		was = read
	}
	if l.open && in.Read > l.readAt {
		l.takeReading(in, read, was, told)
	}
	if is < was {
		if !l.open {
			*l = lag{open: true, baseline: was, before: read, read: read, readAt: in.Read}
		}
		l.stepped = now
	}
	l.open, l.gives = l.open && is < l.baseline, max(l.gives, last.Gives[side], o.Gives[side])
}

// takeReading moves the baseline on towards its goal.
func (l *lag) takeReading(in *Input, read, goal unit.Watts, told unit.Instant) {
	noise, waited, seconds := min((l.baseline-goal)/16, in.step()), in.Read.Sub(l.stepped), in.Read.Sub(l.readAt).Seconds()
	// A response may be about as large as the step, so that the command is near the old reading. If they are the very same, only time can tell.
	command := goal + l.gives
	moved := max(read-l.before, l.before-read) > min(noise, max(command-l.before, l.before-command)/2) || waited >= obeyTime
	switch {
	case waited >= followTime:
		l.open = false
	case !moved:
	case told != 0 && told < l.stepped: // a command from before the step has landed, which is neither that nor a ramp
		l.baseline = min(l.baseline, read)
	case read > command+noise: // it has not reached even its command
		l.ramps, l.pace, l.baseline = true, max(l.pace, float64(l.read-read)/seconds), min(l.baseline, read)
	case l.ramps: // the response has ended its ramp early, which would otherwise have gone on
		l.baseline = min(l.baseline-unit.Watts(l.pace*seconds), read)
	default:
		l.open = false
	}
	l.read, l.readAt = read, in.Read
}

// behind returns how much of a reading's distance from the baseline is the lag's, and no response.
func (l *lag) behind(baseline unit.Watts) unit.Watts {
	if !l.open {
		return 0
	}
	return l.baseline - baseline
}
