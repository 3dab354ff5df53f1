package device

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Coming returns the sale that came with the plan, with the time that is now left until it starts. It is zero
// once that plan's lease has ended, so no server can hold a battery's charge for longer than it could its power (promise 9).
func (d *Device) Coming(now unit.Instant) plan.Coming {
	if d.coming == nil || !d.leased(now) {
		return plan.Coming{}
	}
	c := d.coming.Coming
	c.In = max(c.In-now.Sub(d.coming.asked), 0)
	return c
}

// A coming is a sale, and when the request was opened that it counts from.
type coming struct {
	plan.Coming
	asked unit.Instant
}

// takeComing goes with taking a plan. A sale that is outside the envelope is dropped, and the plan kept: nothing counts on the sale.
func (d *Device) takeComing(c plan.Coming) {
	d.coming = nil
	if c.Watts > 0 && d.config.Envelope.AllowsComing(c, d.config.Rating) {
		d.coming = &coming{c, d.exchange.opened}
	}
}

// reach returns what the device could offer with notice. A home with no readings could take no share.
func (d *Device) reach(now unit.Instant) (r checkin.Reach) {
	if !d.equipment.Commanded || !d.meter.live(now) {
		return r
	}
	for i, w := range d.equipment.Reach {
		r[i] = min(max(w, 0), d.lent())
	}
	return r
}
