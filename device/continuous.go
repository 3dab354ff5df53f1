package device

import (
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file holds a battery's second plan. That has no activation, and nothing that answers a dip reads it. Only a shell
// that calls ObserveContinuous takes part. It adds ContinuousSetpoint to the battery's sum. See journal/fcr-n.md.

// A ContinuousReading is a battery as its continuous plan sees it. Package battery works it out.
type ContinuousReading struct {
	// Offer is the share that it has the room and the charge for now, beside its slices for events. The shell must keep
	// the room of [plan.Continuous.Reserved] out of what it offers for those.
	Offer unit.Watts
	// Reach is the share that it could hold with notice, if it sold nothing else.
	Reach unit.Watts
	// Draw was measured, unless Unread. Baseline is what it would be without the continuous plan, with any event's response.
	Draw, Baseline unit.Watts
	Unread         bool
	// Told is the setpoint that it was last commanded, if that is not always the newest. Near nominal the two can lie on either side of zero.
	Told unit.Watts
}

// continuousReadingLasts is for how long a reading stands. The battery then offers nothing, and its time is unmeasured.
const continuousReadingLasts = 3 * time.Second

// continuous is the state of a device that has offered a continuous product in this boot.
type continuous struct {
	plan    plan.Continuous
	version checkin.Number
	// asked is when the request was opened that the plan answers.
	asked, expires unit.Instant
	// confirm says that the plan is to be acknowledged at once. stated is the offer in the last request that had one.
	confirm bool
	stated  unit.Watts

	reading ContinuousReading
	readAt  unit.Instant

	ledger continuousLedger
	trace  trace
}

// ContinuousProduct returns the continuous product that the device may serve, or zero. A widening can change it.
func (d *Device) ContinuousProduct() plan.ContinuousProduct {
	if d.config.Mirrored != plan.Low || d.band.Nominal() != plan.Nominal || d.config.Switched {
		return 0
	}
	return d.config.Envelope.Continuous
}

// ObserveContinuous takes the state of a battery that can serve a continuous product. Call it at least once a second.
func (d *Device) ObserveContinuous(now unit.Instant, r ContinuousReading) {
	if d.continuous == nil {
		if r.Reach <= 0 || d.ContinuousProduct() == 0 {
			return
		}
		d.continuous = &continuous{expires: now, ledger: continuousLedger{at: now}}
	}
	d.account(now)
	r.Draw, r.Baseline = withinRange(r.Draw), withinRange(r.Baseline)
	d.continuous.reading, d.continuous.readAt = r, now
	d.noteRates(now)
	d.due = now
}

// measures reports whether the last reading still stands.
func (c *continuous) measures(now unit.Instant) bool {
	return !c.reading.Unread && now.Sub(c.readAt) < continuousReadingLasts
}

func withinRange(w unit.Watts) unit.Watts { return min(max(w, -checkin.MaxWatts), checkin.MaxWatts) }

// Continuous returns the continuous plan, with the time that is now left until what is coming. It is zero once its
// lease has ended. That is decided here, and by no timer.
func (d *Device) Continuous(now unit.Instant) plan.Continuous {
	c := d.continuous
	if c == nil || now >= c.expires || c.plan.Product != d.ContinuousProduct() {
		return plan.Continuous{}
	}
	p := c.plan
	p.In = max(p.In-now.Sub(c.asked), 0)
	return p
}

// ContinuousLease returns the version of the newest continuous plan of this boot, and when its lease ends.
func (d *Device) ContinuousLease() (version checkin.Number, expires unit.Instant) {
	if d.continuous == nil {
		return 0, 0
	}
	return d.continuous.version, d.continuous.expires
}

// ContinuousSetpoint returns how much less than its baseline the line asks the battery to draw. It is negative above
// nominal, and zero without a valid lease or readings of frequency.
func (d *Device) ContinuousSetpoint(now unit.Instant) unit.Watts {
	if d.continuous == nil || !d.meter.live(now) {
		return 0
	}
	p, f := d.Continuous(now), d.meter.frequency
	if d.TestsLine() {
		f = d.test.line
	}
	if (d.Testing() || d.TestsLine()) && p.Watts > d.test.MostWatts { // promise 9
		return 0
	}
	return p.Product.At(p.Watts, f)
}

// continuousOffer returns what the device could hold now, and with notice. It offers no more than it was told to keep room
// for, so the cluster cannot give the same watts to both plans.
func (d *Device) continuousOffer(now unit.Instant) (offer, reach unit.Watts) {
	c := d.continuous
	if !d.meter.live(now) || !c.measures(now) || d.disk.Tallies.full() {
		return 0, 0
	}
	reach = min(max(c.reading.Reach, 0), d.lent())
	return min(max(c.reading.Offer, 0), d.Continuous(now).Reserved(), d.lent()), reach
}

// continuousNewsDue returns when the device must say that it can hold less than the cluster counts on (promise 2).
func (d *Device) continuousNewsDue(now unit.Instant) unit.Instant {
	if d.continuous == nil || !d.continuousOverstated(now) {
		return never
	}
	if x := &d.exchange; x.open {
		return x.opened.Add(newsInterval) // an offer that keeps falling must not replace each request before its reply
	}
	return now
}

func (d *Device) continuousOverstated(now unit.Instant) bool {
	offer, _ := d.continuousOffer(now)
	return fallsShort(offer, min(d.Continuous(now).Watts, d.continuous.stated))
}

// stateContinuous gives a request the state of the continuous plan. It says nothing while the device is re-arming, or only
// acknowledges its other plan, unless that cannot wait. So a storm has the same bytes as in a fleet that sells no such product.
func (d *Device) stateContinuous(now unit.Instant, q *checkin.Request) {
	c := d.continuous
	if c == nil || d.ContinuousProduct() == 0 {
		return
	}
	p, left := d.Continuous(now), c.expires.Sub(now)
	pressing := c.confirm || d.continuousOverstated(now) || p.Product != 0 && left < p.Lease/2
	if !pressing && (q.AckOnly || d.inStorm()) {
		return
	}
	s := checkin.ContinuousState{Product: d.ContinuousProduct()}
	s.Offer, s.Reach = d.continuousOffer(now)
	if p.Product != 0 && left >= time.Millisecond {
		s.Version, s.Watts, s.Left = c.version, p.Watts, left
	}
	q.Continuous, c.stated, c.confirm = s, s.Offer, false
}

// inStorm reports whether the device was released a short while ago, and is still re-arming. One whose reports
// are refused may re-arm for hours, and must go on selling meanwhile.
func (d *Device) inStorm() bool {
	return d.exchange.rearming && d.continuous != nil && d.continuous.ledger.at.Sub(d.activation.lastLow) < plan.SlowRequestLife
}

// hearContinuous takes what a reply says of the continuous plan, its trace and its tallies.
func (d *Device) hearContinuous(now unit.Instant, a *checkin.Reply) {
	d.hearOfTallies(a)
	c, x, g := d.continuous, &d.exchange, &a.Continuous
	if c == nil {
		return
	}
	d.account(now)
	c.trace.dropSent()
	// The plan's tallies need a date, a disk and room on it.
	recordable := d.calendar.best.known() && !d.disk.failed(now) && !d.disk.Tallies.full()
	if !recordable || g.Product != d.ContinuousProduct() || !d.config.Envelope.AllowsContinuous(g.Continuous, d.config.Rating) {
		return
	}
	c.plan, c.version, c.confirm = g.Continuous, a.Number, g.Confirm
	c.asked, c.expires = x.opened, x.opened.Add(g.Lease-plan.Drift(g.Lease))
	x.confirm = x.confirm || g.Confirm
	d.disk.Tallies.Every = max(g.TallyEvery, checkin.LeastTallyEvery)
	d.disk.changes++ // which writes the running tally down
	d.redate(now)
	d.noteRates(now)
}

// renewContinuous brings the next check-in forward, if the continuous plan needs it sooner than the other.
func (d *Device) renewContinuous(now unit.Instant) {
	if d.Continuous(now).Watts > 0 {
		wait := min(max(d.continuous.expires.Sub(now)/2, defaultResendDelay), plan.LongestContinuousInterval)
		d.exchange.next = min(d.exchange.next, now.Add(wait))
	}
}

// addRecords gives a request that is otherwise complete the tallies that are due, and as much of the trace as fits.
func (d *Device) addRecords(now unit.Instant, q *checkin.Request) {
	d.exchange.talliesSent = 0
	if d.continuous != nil {
		d.account(now)
		d.continuous.trace.sent = 0
	}
	routine := !q.AckOnly && !d.inStorm()
	if !q.HasReports() && (routine || d.disk.failed(now)) {
		d.addTallies(now, q)
	}
	if routine && d.continuous != nil {
		d.continuous.trace.addTo(q)
	}
}
