package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/extract"
	"prearm/internal/core/logbook"
	"prearm/internal/core/sales"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// A restore can forget a move. One that is replayed from the audit log has its first date, and any other has only that of the repeat.
// The home may then have been in either region, unless they sold different products, and its report has the curve of only one.

// reportsAfterGaps returns each device's dated reports, if any shard has forgotten some time.
func reportsAfterGaps(extracts []extract.Extract) map[checkin.DeviceID][]checkin.Report {
	reports := make(map[checkin.DeviceID][]checkin.Report)
	if !slices.ContainsFunc(extracts, func(x extract.Extract) bool { return len(x.Lost) > 0 }) {
		return reports
	}
	for i := range extracts {
		for _, f := range slices.Concat(extracts[i].Reports, extracts[i].Parts) {
			if f.Report.Crossing != 0 {
				reports[f.Device] = append(reports[f.Device], f.Report)
			}
		}
	}
	return reports
}

// recallMoves marks each visit in which the event may have fallen, besides the one that their dates give.
// If the device's reports name one of them, it dates that before the event instead.
func (r *Revision) recallMoves(visits []visit, reports []checkin.Report) {
	for i := len(visits) - 2; i >= 0; i-- { // a visit is no later than the next, which may have its first date
		visits[i].began = min(visits[i].began, visits[i+1].began)
	}
	if r.undoReplays(visits, reports) {
		return
	}
	r.doubtReplays(visits, reports)
	visits = visits[visitAt(visits, r.Event.Crossing):]
	if possible := 1 + slices.IndexFunc(visits[1:], func(v visit) bool { return !v.mayRepeat() }); possible > 0 {
		visits = visits[:possible]
	}
	if len(visits[0].gaps) == 0 || len(visits) == 1 {
		return
	}
	at, sure := r.witness(visits, reports)
	for i := 1; i < len(visits); i++ {
		if visits[i].perhaps = !sure; i <= at {
			visits[i].began = min(visits[i].began, r.Event.Shown().From)
		}
	}
}

// undoReplays dates replayed moves after the event, if the device's reports name a visit from before them. An earlier
// recovery, itself since forgotten, had then put it back there.
func (r *Revision) undoReplays(visits []visit, reports []checkin.Report) bool {
	spell, last := r.reportedSpell(), visitAt(visits, r.Event.Crossing)
	first := last
	for first > 0 && visits[first].replayed && visits[first].began < spell.From {
		first--
	}
	at, sure := r.witness(visits[first:last+1], reports)
	if at += first; !sure || at == last {
		return false
	}
	for i := at + 1; i < len(visits); i++ {
		visits[i].began = max(visits[i].began, spell.To)
	}
	return true
}

// doubtReplays marks the visits to which [Revision.PutBack] may have returned a device, unless its reports say where it was.
func (r *Revision) doubtReplays(visits []visit, reports []checkin.Report) {
	last := visitAt(visits, r.Event.Crossing)
	first := last
	for first > 0 && visits[first].replayed && visits[first].Since < r.PutBack {
		first--
	}
	if at, sure := r.witness(visits[first:last+1], reports); !sure || first+at != last {
		for i := first; i < last; i++ {
			visits[i].perhaps = true
		}
	}
}

// reportedSpell is the time in which a report that bears on the event may have begun.
func (r *Revision) reportedSpell() Span {
	return Span{cmp.Or(r.Since, r.Event.Start), r.Event.End}.widened(nearby)
}

// mayRepeat reports whether the visit was noted after a gap that meets the event, and has no date from within that.
func (v visit) mayRepeat() bool {
	return slices.ContainsFunc(v.gaps, func(g logbook.LostTime) bool { return g.After < v.Index && v.Since >= g.To.Time })
}

// witness returns the visit in which a device made its reports of the event, if they say.
func (r *Revision) witness(visits []visit, reports []checkin.Report) (at int, sure bool) {
	spell := r.reportedSpell()
	inSpell := func(d checkin.Date) bool {
		dater := slices.IndexFunc(visits, func(v visit) bool { return v.in.Timeline.Has(d.Era) })
		return spell.Holds(visits[max(0, dater)].times.Locate(d.Moment).Best)
	}
	for i := range reports {
		if report := &reports[i]; inSpell(report.Date()) || slices.ContainsFunc(report.Dating.Others, inSpell) {
			if at, found := r.byCurve(visits, report); found {
				return at, true
			}
		}
	}
	return 0, false
}

// byCurve returns the visit whose shard alone sold the product of a report's plan.
func (r *Revision) byCurve(visits []visit, report *checkin.Report) (at int, found bool) {
	fits := func(v visit) bool {
		product, known := r.JointProducts[v.in.Shard]
		return !known || product.Has(report.Curve)
	}
	at = slices.IndexFunc(visits, fits)
	return at, statusOf(report) == Delivered && at >= 0 && !slices.ContainsFunc(visits[at+1:], fits)
}

// NoteJointProducts sets [Revision.JointProducts], once the joint cuts have been made.
func (r *Revision) NoteJointProducts(regionOf func(shard.ID) string) {
	if r.Epoch <= 1 || len(r.Terms.Parts) < 2 || r.Terms.Source == sales.Assumed || slices.ContainsFunc(r.Terms.Parts, func(p sales.Part) bool { return len(p.Steps) > 1 }) {
		return
	}
	r.JointProducts = make(map[shard.ID]contract.Product, len(r.Joint))
	for _, cut := range r.Joint {
		r.JointProducts[cut.Shard] = r.Terms.Product
		if i := r.Terms.PartOf(regionOf(cut.Shard)); i >= 0 {
			r.JointProducts[cut.Shard] = r.Terms.Parts[i].At(r.Event.Crossing).Product
		}
	}
}
