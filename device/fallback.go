package device

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Fallback returns the curve that the device follows without a valid plan: the one that came with its last plan, or else its credential's.
func (d *Device) Fallback() plan.Curve {
	return d.config.fitFallback(d.disk.Fallback.Or(d.config.Fallback))
}

// fitFallback cuts a fallback down to the envelope (promise 9).
func (c *Config) fitFallback(f plan.Curve) plan.Curve {
	most := min(c.Envelope.Fallback, c.Rating)
	if f.Threshold() > c.Envelope.Trigger {
		return plan.Curve{}
	}
	return f.WithWatts(min(f.Watts, most))
}

// allowsFallback reports whether a plan may come with the fallback. A switched load sheds all that it draws, so it takes no part of that.
func (c *Config) allowsFallback(f checkin.NewFallback) bool {
	return !f.Given || f.Curve.Watts == 0 || f.Curve == c.fitFallback(f.Curve) && (!c.Switched || f.Curve.Watts == c.Rating)
}

// stateFallback adds the fallback to a request, if the cluster may not know it. Reports may need the room.
func (d *Device) stateFallback(now unit.Instant, q *checkin.Request) {
	x := &d.exchange
	x.fallbackKnown = x.fallbackKnown && x.accepted && d.leased(now)
	if x.fallbackStated = !x.fallbackKnown && !q.HasReports(); x.fallbackStated {
		q.Fallback = checkin.FallbackState{Limit: min(d.config.Envelope.Fallback, d.config.Rating), Held: d.Fallback().Watts}
	}
}
