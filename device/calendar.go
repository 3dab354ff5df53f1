package device

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The first reply after an outage often answers a request that is seconds old.
// Reports are dated by so vague a fix, but wait for up to maxPoorFixes more replies.
const (
	maxGoodDoubt = 500 * time.Millisecond
	maxPoorFixes = 3
)

// maxDrift is the most drift that a report's date may include before the report
// waits for a newer fix. At 500 ppm a fix is that old after 33 minutes.
const maxDrift = time.Second

// A timeFix is the cluster's time at one instant of the device's clock, give or
// take its doubt. The zero fix says nothing.
type timeFix struct {
	at unit.Instant
	checkin.Moment
	doubt time.Duration
}

func (f timeFix) known() bool { return f.Time != 0 }

func (f timeFix) earliest() checkin.Moment {
	return checkin.Moment{Era: f.Era, Time: f.Time.Add(-f.doubt)}
}

func (f timeFix) latest() checkin.Moment {
	return checkin.Moment{Era: f.Era, Time: f.Time.Add(f.doubt)}
}

// extrapolate returns what the fix says of another instant, earlier or later.
func (f timeFix) extrapolate(at unit.Instant) timeFix {
	if !f.known() {
		return timeFix{at: at}
	}
	elapsed := at.Sub(f.at)
	f.at = at
	f.Time = f.Time.Add(elapsed)
	f.doubt += plan.Drift(elapsed.Abs())
	return f
}

// agrees reports whether two fixes of one instant can both be right.
func (f timeFix) agrees(other timeFix) bool {
	return f.Era == other.Era && f.Time.Sub(other.Time).Abs() <= f.doubt+other.doubt
}

// combine returns what two fixes of one instant say together.
func (f timeFix) combine(other timeFix) timeFix {
	switch {
	case !f.known():
		return other
	case f.agrees(other):
		from := max(f.earliest().Time, other.earliest().Time)
		to := min(f.latest().Time, other.latest().Time)
		f.Time = (from + to) / 2
		f.doubt = to.Sub(f.Time)
		return f
	case other.doubt < f.doubt:
		return other
	}
	return f
}

// A calendar dates instants of the device's clock in cluster time. It keeps
// the best fix that it has had in this boot: a slow round trip says little.
type calendar struct {
	best timeFix
	// tries counts this boot's vague fixes. It is over maxPoorFixes once one will do.
	tries uint8

	// booted is when the device started, which was no earlier than bootedAfter.
	booted      unit.Instant
	bootedAfter checkin.Moment
}

// learn takes a cluster time that was read between sent and now, and reports
// whether reports need wait for no better one.
func (c *calendar) learn(sent, now unit.Instant, told checkin.Moment) bool {
	if told.Time == 0 {
		return false
	}
	half := now.Sub(sent) / 2
	heard := timeFix{at: sent.Add(half), Moment: told, doubt: half + time.Millisecond}
	held := c.best.extrapolate(heard.at)
	if !held.known() || heard.doubt <= held.doubt || !heard.agrees(held) {
		c.best = heard
	}
	if c.best.doubt <= maxGoodDoubt {
		c.tries = maxPoorFixes + 1
	} else if c.tries <= maxPoorFixes {
		c.tries++
	}
	return c.tries > maxPoorFixes
}

// stale reports whether a later fix is likely to date an instant much better.
func (c *calendar) stale(at unit.Instant) bool {
	return c.tries <= maxPoorFixes || plan.Drift(at.Sub(c.best.at).Abs()) > maxDrift
}

// earliest returns a time that had surely passed at an instant, if any is known.
func (c *calendar) earliest(at unit.Instant) checkin.Moment {
	if c.best.known() {
		return c.best.extrapolate(at).earliest()
	}
	m := c.bootedAfter
	if m.Time != 0 {
		uptime := max(at.Sub(c.booted), 0)
		m.Time = m.Time.Add(uptime - plan.Drift(uptime))
	}
	return m
}
