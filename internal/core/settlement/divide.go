package settlement

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// One activation can last through several events. Each pays for what was given from its own crossing until the next
// one's, as it would if the home had released between them (promise 10). See journal/dividing-reports.md.

// divides reports whether the revision follows that rule. One from before the upgrade keeps its bytes.
func (r *Revision) divides() bool { return r.Stored == nil }

// inherits reports whether a carried report is of an event that leaves the rest of it to this one.
func (r *Revision) inherits(p *Placement) bool { return r.divides() && r.SharesIn(p) }

// SharesIn reports whether a part of an earlier event's report was given in this one.
func (r *Revision) SharesIn(p *Placement) bool {
	return r.carries(p) && slices.ContainsFunc(r.earlierDips(), func(d Dip) bool { return d.Event == p.Event })
}

// earlierDips returns those of the events from which an activation can have run into this one.
func (r *Revision) earlierDips() []Dip {
	if r.Since == 0 {
		return nil
	}
	return r.Around.meeting(Span{r.Since, r.Event.Start - 1})
}

// divide leaves a record with just this event's parts of its activations.
func (r *Revision) divide(record *Record) {
	if !r.divides() {
		return
	}
	if record.inherits {
		record.Reports = slices.Insert(record.Reports, 0, record.Carried)
	}
	for i, whole := range record.Reports {
		from, to := time.Duration(0), whole.Duration
		if i == 0 && record.inherits {
			from = min(max(r.Event.Crossing.Sub(whole.Crossing), 0), to)
		}
		if r.Next != 0 {
			to = min(max(r.Next.Sub(whole.Crossing), from), to)
		}
		if from > 0 || to < whole.Duration {
			record.Reports[i], record.divided = partOf(whole, from, to), true
			record.dividedByMean = record.dividedByMean || whole.Flattened && whole.Energy > 0
		}
	}
}

// Pays returns the time within which the revision pays for one of a record's Reports. Its ends are open unless another event takes over there.
func (r *Revision) Pays(record *Record, report int) Span {
	pays := Span{0, LastTime}
	if report == 0 && record.inherits {
		pays.From = r.Event.Crossing
	}
	if r.Next != 0 {
		pays.To = r.Next
	}
	return pays
}

// Overlaps reports whether two results of [Revision.Pays] share more than a crossing moves when its trace is filled in.
func (s Span) Overlaps(other Span) bool {
	both := s.overlap(other)
	return both.To > both.From.Add(alike)
}

// partOf returns a report of what was given between two times after a crossing. The parts of one report add up to it exactly.
func partOf(whole *checkin.Report, from, to time.Duration) *checkin.Report {
	part := *whole
	part.Crossing, part.Duration, part.Power = whole.Crossing.Add(from), to-from, powerBetween(whole, from, to)
	share := func(total unit.Millijoules, most unit.Watts) unit.Millijoules {
		return givenBy(whole, to, total, most) - givenBy(whole, from, total, most)
	}
	part.Energy, part.Notes.Other = share(whole.Energy, checkin.MaxWatts), share(whole.Notes.Other, checkin.MaxWatts)
	// What is assumed is the draw that was forgone, up to the baseline. If that changed, or some readings failed, nothing
	// says when it was assumed. Each part then keeps as much as can be its own, as it does of the unmeasured time.
	switch n := &whole.Notes; {
	case n.Assumed >= whole.Energy:
		part.Notes.Assumed = part.Energy
	case !n.Rebased && n.Unmeasured == 0 && whole.Baseline > 0:
		part.Notes.Assumed = share(n.Assumed, whole.Baseline)
	}
	if from > 0 {
		part.LateStart, part.ToFull = false, 0
	}
	if to < whole.Duration {
		part.EarlyEnd, part.PowerLost, part.Notes.WayBack, part.Notes.WayBackPower = false, false, 0, 0
	}
	return &part
}

// givenBy returns how much of a total had been given by a time, if it followed the report's power up to most.
func givenBy(r *checkin.Report, by time.Duration, total unit.Millijoules, most unit.Watts) unit.Millijoules {
	if by >= r.Duration {
		return total
	}
	so, all := area(r, by, most), area(r, r.Duration, most)
	if all == 0 {
		so, all = by.Seconds(), r.Duration.Seconds()
	}
	return unit.Millijoules(float64(total) * (so / all))
}

// area returns the joules under a report's power until a time. Each product is rounded by itself, so that every machine gets the same.
func area(r *checkin.Report, until time.Duration, most unit.Watts) (joules float64) {
	for i := range r.Power {
		if a, b := lineFrom(r, i); a.After < min(b.After, until) {
			lasts, first, last := min(b.After, until)-a.After, float64(min(a.Watts, most)), float64(min(b.Watts, most))
			mean := first + float64((last-first)*(float64(lasts)/float64(2*(b.After-a.After))))
			joules += float64(mean * lasts.Seconds())
		}
	}
	return joules
}

// lineFrom returns one of a report's points, and the next. The last holds until the release.
func lineFrom(r *checkin.Report, i int) (a, b checkin.Breakpoint) {
	if a = r.Power[i]; i+1 < len(r.Power) {
		return a, r.Power[i+1]
	}
	return a, checkin.Breakpoint{After: r.Duration, Watts: a.Watts}
}

// powerBetween returns a report's points between two times, counted from the first, with one at each end.
func powerBetween(r *checkin.Report, from, to time.Duration) (points []checkin.Breakpoint) {
	for i := range r.Power {
		a, b := lineFrom(r, i)
		first, last := max(a.After, from), min(b.After, to)
		if first >= last {
			continue
		}
		for _, t := range [...]time.Duration{first, last} {
			rise := int64(b.Watts-a.Watts) * (t - a.After).Milliseconds() / max((b.After-a.After).Milliseconds(), 1)
			if p := (checkin.Breakpoint{After: t - from, Watts: a.Watts + unit.Watts(rise)}); len(points) == 0 || points[len(points)-1] != p {
				points = append(points, p)
			}
		}
	}
	return points
}
