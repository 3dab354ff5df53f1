package device

import (
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A watch follows frequency in the band that the device's shard asks about. That is lower than the fleet's if the shard's
// product is. Frequency may rest between the two for minutes, in which none of that product's responses runs.
type watch struct {
	band           plan.Band
	inDip, notCalm bool
	// lastLow is when frequency was last at or below the band's release, or was not being read.
	lastLow, calmSince, restSince unit.Instant
}

// read takes each reading that is not calm in the fleet's band. All others are calm in this one too.
func (w *watch) read(now unit.Instant, f unit.Millihertz, resumed bool) {
	if f <= w.band.Release() || resumed {
		w.lastLow = now
	}
	high := now.Sub(w.lastLow)
	w.inDip = f < w.band.Trigger() || w.inDip && high < plan.ReleaseDwell
	if f < w.band.Near() || resumed {
		w.restSince = now
	}
	if w.notCalm || f < w.band.Near() || resumed {
		w.calmSince, w.notCalm = w.lastLow, high < plan.ReleasedAfter
	}
}

// takeWatch turns to the band with the given trigger, or for zero the device's own.
func (d *Device) takeWatch(trigger unit.Millihertz) {
	band := d.band
	if trigger != 0 {
		band = plan.BandAt(min(trigger, d.band.Trigger()))
	}
	switch w := &d.watch; {
	case band > w.band:
		d.restartWatch(band)
	case band < w.band:
		w.band, w.inDip = band, w.inDip && d.meter.frequency < band.Trigger()
	}
}

// restartWatch goes on from what is known of the fleet's band. It claims no dip whose crossing it has not seen,
// since other homes may be calm in that band, and would belie it.
func (d *Device) restartWatch(band plan.Band) {
	inDip := d.activated && (band == d.band || d.watch.inDip)
	d.watch = watch{band: band, inDip: inDip, notCalm: d.notCalm, lastLow: d.meter.lastLowOrUnknown, calmSince: d.calmSince, restSince: d.restSince}
}

// shallow reports whether an activation is running that may be no dip in the band of the device's shard. Its first plan comes with that band.
// A fallback's response shows no such dip, since it may begin over that band.
func (d *Device) shallow() bool {
	onPlan := d.activation.answered && d.activation.version != 0
	return d.activated && !onPlan && (!d.watch.inDip || d.taken == d.booted)
}

// reportCalm adds to q how long frequency has been normal, if it is, and the time of the reading that shows it.
// It prefers the fleet's band, since calm there is evidence for every shard.
// The cluster assumes a reading every SamplePeriod. A slower sensor notices a dip later, so its
// reading is dated back by the difference (promise 5).
func (d *Device) reportCalm(q *checkin.Request) {
	delay := d.meter.extraDelay()
	seen := d.meter.lastReading().Add(-delay)
	band, since, calm := d.band, d.calmSince, !d.notCalm && !d.activated
	if w := &d.watch; w.band < band && (!calm || since > max(w.calmSince, seen.Add(-plan.QuietAfter))) {
		band, since, calm = w.band, w.calmSince, !w.notCalm && !d.committed()
	}
	if !calm || delay > 0 && seen < max(d.taken, since) {
		return
	}
	q.Calm, q.CalmBand = min(seen.Sub(since), plan.QuietAfter), band
	q.HeldFor = seen.Sub(d.taken)
}

// reportRest adds to q how long frequency has kept clear of the trigger, unless its calm says so. It chooses the band, and
// dates the reading, as [Device.reportCalm] does. Reports may need all of the room.
func (d *Device) reportRest(q *checkin.Request) {
	delay := d.meter.extraDelay()
	seen := d.meter.lastReading().Add(-delay)
	band, since := d.band, d.restSince
	if w := &d.watch; w.band < band && since > max(w.restSince, seen.Add(-plan.QuietAfter)) {
		band, since = w.band, w.restSince
	}
	if q.Calm > 0 && q.CalmBand >= band || q.HasReports() || seen.Sub(since) < plan.ReleasedAfter || delay > 0 && seen < d.taken {
		return
	}
	q.Rest, q.RestBand = min(seen.Sub(since), plan.QuietAfter), band
	q.HeldFor = seen.Sub(d.taken)
}
