package battery

import (
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A lag is a step of the baseline against one side, which the battery has yet to follow. Until it has, its draw lies on that
// side of the baseline, just as in a response. If a dip came then, that would count as delivered (promise 10).
// Its watts are towards that side.
type lag struct {
	// open says that there is such a step. The last was commanded at stepped.
	open    bool
	stepped unit.Instant
	// baseline is the one that the battery last followed, and read is what it was then measured at.
	baseline, read unit.Watts
	// gives is the largest response since.
	gives unit.Watts
}

// follow takes each order that is commanded, and the one before it.
func (l *lag) follow(now unit.Instant, side plan.Side, in *Input, last, o *Order) {
	read, was, is := towards(side, in.Draw-o.Offset), towards(side, last.Baseline), towards(side, o.Baseline)
	if !last.Commanded {
		was = read
	}
	if l.open {
		// A battery starts to follow within obeyTime. If the reading is then the same, the response is as large as the step.
		noise, waited := min((l.baseline-was)/4, in.step()), in.Read.Sub(l.stepped)
		moved := max(read-l.read, l.read-read) > noise || waited >= obeyTime
		arrived := read <= was+l.gives+noise || waited >= followTime
		l.open = !moved || !arrived
	}
	if is < was {
		if !l.open {
			*l = lag{open: true, baseline: was, read: read}
		}
		l.stepped = now
	}
	l.open, l.gives = l.open && is < l.baseline, max(l.gives, last.Gives[side], o.Gives[side])
}

// behind returns how much of a reading's distance from the baseline is the lag's, and no response.
func (l *lag) behind(baseline unit.Watts) unit.Watts {
	if !l.open {
		return 0
	}
	return l.baseline - baseline
}
