package check

import (
	"math"
	"time"
)

// This file measures the whole fleet's reserve, with no time left out.

// measureFleet adds the least deliverable power and the longest time to fresh power.
func (f *fleet) measureFleet(s *Summary) {
	s.Fleet = Fleet{DeliverableMin: math.Inf(1), InForceMax: s.InForceMax}
	for tick := f.totals.tick(0); tick < f.totals.ticks; tick++ {
		at := f.totals.time(tick)
		if due, _ := f.contractsAt(at); due.total == 0 {
			continue // nothing is sold, so nothing can be short
		}
		if now := f.deliverable(at); now < s.Fleet.DeliverableMin {
			s.Fleet.DeliverableMin = now
			s.Fleet.DeliverableMinAtS = round(at.Seconds())
		}
	}
	if math.IsInf(s.Fleet.DeliverableMin, 1) {
		s.Fleet.DeliverableMin = 1
	}
	activations := f.trace.activations(f.triggerHz, 0)
	for i, a := range activations {
		watched := span{a.to, f.Duration}
		if i+1 < len(activations) {
			watched.to = min(watched.to, activations[i+1].from)
		}
		if watched.from >= watched.to {
			continue
		}
		took, reached := f.untilFresh(watched)
		s.Fleet.FreshSMax = max(s.Fleet.FreshSMax, round(took.Seconds()))
		s.Fleet.FreshUnfinished += count(!reached)
	}
}

// untilFresh returns the time from the start of a span until a new dip would
// add 97% of the contract, or the span's length if that moment is not in it.
func (f *fleet) untilFresh(s span) (took time.Duration, reached bool) {
	for at := s.from; at < s.to; at += tickInterval {
		due, _ := f.contractsAt(at)
		if f.over(at, func(r *regionTotals) sum { return r.fresh(f.droopAt(r.index, at)) }) >= enough*due.total {
			return at - s.from, true
		}
	}
	return s.to - s.from, false
}

// fresh is the part of the deliverable power that is not being delivered already.
func (r *regionTotals) fresh(droop bool) sum {
	if droop {
		return r.freshAtFull
	}
	return r.freshAtTrigger
}

// addFreshPower adds what the device would deliver in a new dip, beyond what it delivers now.
func (d *device) addFreshPower() {
	region := &d.totals.regions[d.life.Region]
	var atTrigger, atFull int32
	for i := range d.moments {
		m := &d.moments[i]
		shallow := max(m.deliverable(0)-m.delivered, 0)
		deep := max(m.deliverable(deepest)-m.delivered, 0)
		tick := d.totals.tick(m.from - d.host.Offset)
		region.freshAtTrigger.add(tick, int64(shallow-atTrigger))
		region.freshAtFull.add(tick, int64(deep-atFull))
		atTrigger = shallow
		atFull = deep
	}
}
