package device

import (
	"cmp"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// applyEnvelope fills in what a config leaves out.
func (c *Config) applyEnvelope() {
	c.Lease = cmp.Or(c.Lease, 2*time.Minute)
	c.Sustain = cmp.Or(c.Sustain, 15*time.Minute)
	if c.Envelope == (plan.Envelope{}) {
		c.Envelope = contract.WidestEnvelope(c.Lease)
		c.Envelope.Fallback = c.Fallback.Watts
	}
}

// allows reports whether a grant fits the envelope (promise 9). A grant that does not is refused, and
// never cut down to fit: the cluster counts on all of every plan that a device acknowledges.
func (d *Device) allows(now unit.Instant, grant plan.Plan) bool {
	e := &d.config.Envelope
	return e.Allows(grant, d.config.Rating) && grant.Version <= e.HighestVersion(d.bootVersion, now.Sub(d.booted))
}
