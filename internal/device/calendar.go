package device

import (
	"time"

	"prearm/internal/plan"
	"prearm/internal/unit"
)

// The first reply after an outage often answers a request that is seconds old.
// A fix so vague could put a report outside its event, so up to vagueTries of
// them are passed over while there is hope of a better one.
const (
	vague      = 500 * time.Millisecond
	vagueTries = 3
)

// A calendar dates instants of the device's clock in cluster time. It keeps
// the best fix that it has had: a slow round trip says little.
type calendar struct {
	at    unit.Instant
	time  unit.UTC // zero until the first reply of this boot
	doubt time.Duration
	tries uint8
}

// learn takes a cluster time that was read between sent and now.
func (c *calendar) learn(sent, now unit.Instant, t unit.UTC) {
	if t == 0 {
		return
	}
	half := now.Sub(sent) / 2
	if c.time == 0 && half > vague && c.tries < vagueTries {
		c.tries++
		return
	}
	fix := calendar{at: sent.Add(half), time: t, doubt: half + time.Millisecond}
	doubt := c.doubt + plan.Drift(fix.at.Sub(c.at))
	// Two fixes that cannot both be right mean that cluster time has stepped.
	stepped := t.Sub(c.date(fix.at)).Abs() > doubt+fix.doubt
	if c.time == 0 || fix.doubt <= doubt || stepped {
		*c = fix
	}
}

// date returns the cluster time at an instant, or zero if it is not yet known.
func (c *calendar) date(at unit.Instant) unit.UTC {
	if c.time == 0 {
		return 0
	}
	return c.time.Add(at.Sub(c.at))
}
