package settlement

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file has what a record says was assumed, was not measured, or came after the release (promise 10).

// oldBaseline is an age that no baseline has, if its meter is quick and is read once a second.
const oldBaseline = 1500 * time.Millisecond

// muchDrift is how far a home's clock must be able to drift in an activation for that to show in its power at each tick.
const muchDrift = 100 * time.Millisecond

// drifted reports whether a crossing is dated little better than from the end of a long activation, as agents up to 0.1.0 date it.
// Nothing tells a clock that drifted from a sensor that crossed a little sooner or later.
func drifted(r *checkin.Report) bool {
	drift := plan.Drift(r.Duration)
	return drift > muchDrift && r.Dating.Uncertainty >= drift/2
}

// slowFix is the uncertainty of a date from a round trip of half a second.
const slowFix = 250 * time.Millisecond

// unanchored reports whether only a slow round trip says when a report gave its power. It saw neither end of its dip, so its
// shape cannot correct its date, and nothing tells a slow request from a slow reply.
func unanchored(r *checkin.Report) bool {
	return r.LateStart && r.EarlyEnd && r.Energy > 0 && r.Dating.Uncertainty > slowFix
}

// Notes sum the [checkin.Notes] of some records. A record counts only if all of its reports have them.
type Notes struct {
	Records          int
	Assumed, WayBack unit.Millijoules
	// UnmeasuredMillis is no Duration, which a fleet's sum could overflow.
	UnmeasuredMillis int64
}

func (n *Notes) add(other Notes) {
	n.Records += other.Records
	n.Assumed += other.Assumed
	n.WayBack += other.WayBack
	n.UnmeasuredMillis += other.UnmeasuredMillis
}

// notes returns the record's own, or the zero Notes if it has none.
func (r Record) notes() (n Notes) {
	for _, report := range r.Reports {
		own := &report.Notes
		if !own.Given {
			return Notes{}
		}
		n.add(Notes{Assumed: own.Assumed, WayBack: own.WayBackEnergy(), UnmeasuredMillis: own.Unmeasured.Milliseconds()})
		n.Records = 1
	}
	return n
}

// caveats returns a word for each thing about the record that could not be known, or fell short.
func (r Record) caveats(revision *Revision) (words []string) {
	if r.regionUnknown() {
		words = append(words, "region_unknown")
	}
	if revision.RegionsInDoubt() {
		words = append(words, "roster_pending")
	}
	if len(r.Reports) == 0 {
		return words
	}
	if r.byLength {
		words = append(words, "event_by_length")
	}
	if r.revocationUndated {
		words = append(words, "revocation_undated")
	}
	if slices.ContainsFunc(r.Reports, func(p *checkin.Report) bool { return p.EarlyEnd }) {
		words = append(words, "cut_short")
	}
	if slices.ContainsFunc(r.Reports, func(p *checkin.Report) bool { return p.Notes.Unsettled }) {
		words = append(words, "unsettled_baseline")
	}
	if slices.ContainsFunc(r.Reports, func(p *checkin.Report) bool { return p.Notes.BaselineAge > oldBaseline }) {
		words = append(words, "old_baseline")
	}
	if slices.ContainsFunc(r.Reports, func(p *checkin.Report) bool { return p.Notes.Solar }) {
		words = append(words, "solar_baseline")
	}
	if revision.Stored == nil && (slices.ContainsFunc(r.Reports, drifted) || slices.ContainsFunc(r.Reports, unanchored)) { // a revision from before the upgrade keeps its bytes
		words = append(words, "loose_crossing")
	}
	stated := r.Main().Baseline
	if slices.ContainsFunc(r.Reports, func(p *checkin.Report) bool {
		return p.Notes.Rebased || p.Energy > 0 && max(p.Baseline-stated, stated-p.Baseline) > r.Rating.Percent(2)
	}) {
		words = append(words, "several_baselines")
	}
	if r.divided {
		words = append(words, "divided")
	}
	if r.dividedByMean {
		words = append(words, "divided_by_mean")
	}
	if r.capped {
		words = append(words, "capped")
	}
	if r.unread {
		words = append(words, "too_many_reports")
	}
	// A revision from before the upgrade keeps its bytes.
	if revision.Stored == nil && slices.ContainsFunc(r.Reports, revision.late) {
		words = append(words, "late")
	}
	return words
}

// late reports whether a response took longer than its product allows. What a line asks for goes on rising while frequency falls,
// so that a prompt battery may show 90% of it only at the nadir. A line is surely late only if it had given nothing by then.
func (r *Revision) late(p *checkin.Report) bool {
	due := max(r.Due, checkin.Prompt)
	if p.ToFull <= due || p.Curve.Shape != plan.Line {
		return p.ToFull > due
	}
	first := slices.IndexFunc(p.Power, func(b checkin.Breakpoint) bool { return b.Watts > 0 })
	return p.Curve.Rules.Trigger() >= r.Event.Band.Trigger() && first >= 0 && p.Power[first].After > due
}

// DueIn returns [Revision.Due] for a region. If its product had changed, a plan of either may have answered, so the longer time counts.
func (r *Revision) DueIn(region string) (due time.Duration) {
	for _, part := range r.Terms.Parts {
		if part.Regions != nil && !slices.Contains(part.Regions, region) {
			continue
		}
		for _, step := range part.Steps {
			for _, duty := range step.Duties {
				if within := duty.Product.FullWithin(); within > checkin.Prompt {
					due = max(due, within)
				}
			}
		}
	}
	return due
}

// limitNotes cuts a report's notes to what its other figures and its device's rating allow (promise 8).
func (r *Revision) limitNotes(report *checkin.Report, rating unit.Watts) {
	n, longest := &report.Notes, report.Duration
	if report.EarlyEnd && r.Stored == nil { // a revision from before the upgrade keeps its bytes
		longest += checkin.MaxOutlast
	}
	n.Assumed, n.Unmeasured, n.WayBackPower = min(n.Assumed, report.Energy), min(n.Unmeasured, longest), min(n.WayBackPower, rating)
}

// Neighbours returns the time from the start of the event before e to that of the one after, as far as an honest
// way back could reach from one to the next. It returns the zero Span if there are none so near.
func (s Surroundings) Neighbours(e Event) (near Span) {
	near = Span{e.Start, e.Start}
	fromTimed := false // a timed response may run across the events between
	for _, dip := range s.Dips {
		switch held := (Span{dip.Stay.From, max(dip.Stay.To, dip.Timed)}); {
		case dip.Event == e.ID:
			e.End = max(e.End, dip.Timed)
		case !held.meets(e.Shown().widened(releaseDelay + plan.ReturnWindow)):
		case dip.Stay.From < e.Start && !fromTimed:
			near.From, fromTimed = dip.Stay.From, dip.Timed > dip.Stay.To
		case dip.Stay.From >= e.Start && near.To <= e.End:
			near.To = dip.Begins.To
		}
	}
	if near.From == near.To {
		return Span{}
	}
	return near
}

// A wayBack is what equipment was set to deliver after a release.
type wayBack struct {
	Span
	power unit.Watts
}

func wayBackOf(crossing unit.UTC, r *checkin.Report) wayBack {
	released := crossing.Add(r.Duration)
	return wayBack{Span{released, released.Add(r.Notes.WayBack)}, r.Notes.WayBackPower}
}

// endWaysBack ends each of a device's ways back at its next crossing, from which on the next report
// counts that power. It returns the earlier event's way back that shows in this event's series, if any.
func (r *Revision) endWaysBack(placements []Placement) (earlier wayBack) {
	e := &r.Event
	for i := range placements {
		p := &placements[i]
		length, released := &p.Report.Notes.WayBack, p.Crossing.Add(p.Report.Duration)
		if i+1 < len(placements) && placements[i+1].Crossing > p.Crossing {
			lasted := min(*length, max(placements[i+1].Crossing.Sub(released), 0))
			if r.Stored == nil { // a revision from before the upgrade keeps its bytes
				p.Report.Notes.WayBackPower = meanWayBack(&p.Report, &placements[i+1].Report, lasted)
			}
			*length = lasted
		}
		if p.Event != 0 && p.Event != e.ID && p.Crossing < e.Start && *length > 0 && released.Add(*length) > e.Shown().From {
			earlier = wayBackOf(p.Crossing, &p.Report)
		}
	}
	return earlier
}

// meanWayBack returns the mean power of as much of a report's way back as lasted until the next report's crossing. A battery's
// steps down once if it holds an earlier dip's larger response, and the notes have only the mean of the whole. But the next
// report begins with the power that was left, which shows on which side of that step its crossing fell.
func meanWayBack(r, next *checkin.Report, lasted time.Duration) unit.Watts {
	mean, planned := r.Notes.WayBackPower, r.Notes.WayBack
	if lasted < time.Millisecond || lasted >= planned || len(r.Power) == 0 || r.Flattened || next.Flattened {
		return mean
	}
	first, left := r.Power[len(r.Power)-1].Watts, unit.Watts(0)
	if len(next.Power) > 0 && next.Power[0].After == 0 {
		left = next.Power[0].Watts
	}
	switch {
	case first <= mean:
		return mean
	case left > mean:
		return min(first, left)
	}
	return min(first, mean+unit.Watts((mean-left).For(planned-lasted)/unit.Millijoules(lasted.Milliseconds())))
}

// addWaysBack adds what a record's equipment was set to deliver after each release. No tick takes two of them.
func (s *Series) addWaysBack(r Record) {
	from := s.From
	add := func(w wayBack) {
		if w.From < w.To {
			first, end := s.tickFrom(max(from, w.From)), s.tickFrom(max(from, w.To))
			s.wayBack[first] += min(w.power, r.Rating)
			s.wayBack[end] -= min(w.power, r.Rating)
			from = max(from, w.To)
		}
	}
	add(r.earlier)
	for _, report := range r.Reports {
		add(wayBackOf(report.Crossing, report))
	}
}

// WayBack returns, at each tick, what homes were set to go on delivering after their release.
func (s *Series) WayBack() []unit.Watts {
	watts := slices.Clone(s.wayBack[:len(s.jumps)])
	for i := 1; i < len(watts); i++ {
		watts[i] += watts[i-1]
	}
	return watts
}
