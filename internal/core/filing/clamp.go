package filing

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// clampToFile is [ClampReport] for a report that has just come. A copy of a saved one takes the form in which that
// was saved, or it would count as another (promise 10).
func (c *Cabinet) clampToFile(r *checkin.Report, h *Home, boot checkin.Nonce) (over bool) {
	rating := h.Rating
	if earlier, saved := c.savedUnder(r, h, rating, boot); saved {
		return ClampReport(r, earlier) && earlier >= rating
	}
	return c.clampToSave(r, rating)
}

// clampToSave cuts a new report or part to [Cabinet.mostToSave]. It reports whether that claimed over the rating, even if it stays whole.
func (c *Cabinet) clampToSave(r *checkin.Report, rating unit.Watts) (over bool) {
	most := c.mostToSave(r, rating)
	if over = ClampReport(r, most); most > rating {
		over = ClampReport(new(CopyOf(r)), rating) || over
	}
	return over
}

// savedUnder returns the rating to which a report was cut when it was saved. It does not look if there can only have been one.
func (c *Cabinet) savedUnder(r *checkin.Report, h *Home, present unit.Watts, boot checkin.Nonce) (_ unit.Watts, saved bool) {
	if r.Number > h.Account.highest || !c.log.HasLost() && !c.roster.HasRaised() {
		return 0, false
	}
	holds := func(rating unit.Watts) bool {
		cut := *r
		cut.Power = nil
		ClampReport(&cut, rating)
		return h.Account.holds(&c.stubs, &cut, boot)
	}
	for _, rating := range []unit.Watts{checkin.MaxWatts, present} {
		if holds(rating) {
			return rating, true
		}
	}
	for _, rating := range c.roster.EarlierRatings(h.Position) {
		if holds(rating) {
			return rating, true
		}
	}
	return 0, false
}

// mostToSave returns the rating to which a new report or part is cut. There is none if its plan may be from a lost time that hides a raise.
// Homes resend before that can be repeated, and a statement cuts each report to the rating that counts by then.
func (c *Cabinet) mostToSave(r *checkin.Report, rating unit.Watts) unit.Watts {
	if c.log.MayHideChanges(r.Crossing) {
		return checkin.MaxWatts
	}
	return rating
}

// ClampReport limits a report to what equipment of the given rating could have
// done in the report's duration, and reports whether it claimed more.
func ClampReport(r *checkin.Report, rating unit.Watts) (clamped bool) {
	// The duration was rounded down to the millisecond, and a meter may count in whole joules.
	most := rating.For(r.Duration+time.Millisecond) + unit.Joule
	clamped = r.Energy > most || r.Energy < -most || r.Curve.Watts > rating
	r.Energy = min(max(r.Energy, -most), most)
	r.Curve.Watts = min(r.Curve.Watts, rating)

	for i := range r.Power {
		point := &r.Power[i]
		if point.After > r.Duration+plan.ReturnWindow {
			r.Power = r.Power[:i]
			return true
		}
		clamped = clamped || point.Watts > rating || point.Watts < -rating
		point.Watts = min(max(point.Watts, -rating), rating)
	}
	return clamped
}

// CopyOf returns a report that shares no memory with r.
func CopyOf(r *checkin.Report) checkin.Report {
	own := *r
	own.Power, own.Dating.Others = slices.Clone(r.Power), slices.Clone(r.Dating.Others)
	return own
}
