package settlement

import (
	"cmp"
	"maps"
	"slices"

	"prearm/internal/core/sales"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// A restore can forget a move, which is then made again under a later date. But a home's report says where it was at
// the time: it is dated by the eras of the shard that served it, and has a curve of that shard's product.

// reportsAfterGaps returns each device's dated reports, if any shard has forgotten some time.
func reportsAfterGaps(extracts []shard.Extract) map[checkin.DeviceID][]checkin.Report {
	reports := make(map[checkin.DeviceID][]checkin.Report)
	if !slices.ContainsFunc(extracts, func(x shard.Extract) bool { return len(x.Gaps) > 0 }) {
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

// recallMoves dates before the event any move that a device's reports show to have been made by then. If they
// leave a doubt, it takes the likeliest visit, and marks each other in which the event may have fallen.
func (r *Revision) recallMoves(visits []visit, reports []checkin.Report) {
	for i := range visits {
		visits[i].again = slices.ContainsFunc(visits[:i], func(v visit) bool { return v.in.Shard == visits[i].in.Shard })
	}
	visits = visits[visitAt(visits, r.Event.Crossing):]
	possible := 1 + slices.IndexFunc(visits[1:], func(v visit) bool { return !v.mayRepeat() })
	if possible > 0 {
		visits = visits[:possible]
	}
	if len(visits[0].gaps) == 0 || len(visits) == 1 {
		return
	}
	at, sure := r.witness(visits, reports)
	for i := range visits {
		v := &visits[i]
		v.perhaps = !sure && i != at && r.Stored == nil // a revision from before the upgrade keeps its bytes
		if v.later = v.later && i > at && !v.perhaps; 0 < i && i <= at {
			v.began = min(v.began, r.Event.Shown().From)
		}
	}
}

// mayRepeat reports whether the visit was noted after a gap that meets the event, and has no date from within that.
func (v visit) mayRepeat() bool {
	return slices.ContainsFunc(v.gaps, func(g shard.Gap) bool { return g.After < v.Index && v.Since >= g.To.Time })
}

// witness returns the visit in which a device most likely made its reports of the event.
func (r *Revision) witness(visits []visit, reports []checkin.Report) (at int, sure bool) {
	spell := Span{cmp.Or(r.Since, r.Event.Start), r.Event.End}.widened(nearby)
	for i := range reports {
		report := &reports[i]
		dates := append(slices.Clone(report.Dating.Others), report.Date())
		if !slices.ContainsFunc(dates, func(d checkin.Date) bool {
			return spell.Holds(visits[max(0, visitOfEra(visits, d.Era))].times.Locate(d.Moment).Best)
		}) {
			continue
		}
		if at, sure = byDates(visits, dates); sure {
			return at, true
		}
		if only, found := r.byCurve(visits, report); found {
			return only, true
		}
		at = max(at, r.byStayers(visits, dates))
	}
	return at, false
}

func visitOfEra(visits []visit, era checkin.Era) int {
	return slices.IndexFunc(visits, func(v visit) bool { return v.in.Timeline.Has(era) })
}

// byDates returns the visit whose shard a home had last heard when it made a report. The dates are in the order of hearing.
func byDates(visits []visit, dates []checkin.Date) (at int, sure bool) {
	wentOn := false // perhaps to another shard
	for i, date := range slices.Backward(dates) {
		at = visitOfEra(visits, date.Era)
		if wentOn = wentOn || at < 0; at < 0 {
			continue // an era that is forgotten too may have been any shard's
		}
		v := visits[at]
		gap := v.gaps[len(v.gaps)-1]
		switch before := v.in.Timeline.AsOf(gap.After); {
		case !before.Has(date.Era): // it was dated again, when it was sent again
		case i == 0 || i < len(dates)-1 || !v.mayHaveDatedLater(date, gap):
			// It may be from another restore, which is forgotten too. A slow reply can also blur it, but seldom as much.
			best := mostPrecise(dates[:i+1])
			nearest := visitOfEra(visits, best.Era)
			if nearest != at && date.Uncertainty > 2*best.Uncertainty {
				return max(nearest, 0), false
			}
			return at, nearest == at && (!wentOn || at == len(visits)-1)
		case (at > 0 || mayBeOfAnEarlierStay(visits, dates[:i])) && date.Uncertainty <= dates[i-1].Uncertainty:
			return at, false // it was likely heard nearer to the crossing
		case at == 0 && mayBeOfAnEarlierStay(visits, dates[:i]):
			return visitOfEra(visits, dates[i-1].Era), false
		default:
			wentOn = at > 0
		}
	}
	return 0, false
}

// mostPrecise returns the date that was likely heard nearest to the crossing, since each allows for the drift in between. Of equals it is the last.
func mostPrecise(dates []checkin.Date) checkin.Date {
	best := dates[0]
	for _, date := range dates {
		if date.Uncertainty <= best.Uncertainty {
			best = date
		}
	}
	return best
}

// mayBeOfAnEarlierStay reports whether the last of some dates is of a shard that the home has gone back to, and may be from before it left.
func mayBeOfAnEarlierStay(visits []visit, dates []checkin.Date) bool {
	at := visitOfEra(visits, dates[len(dates)-1].Era)
	return at > 0 && visits[at].again && !slices.ContainsFunc(dates, func(d checkin.Date) bool { return visitOfEra(visits, d.Era) == 0 })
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

// byStayers returns the visit whose shard likeliest had the last forgotten era among some dates: that whose other homes heard it too.
// If the first shard's did not, it is one that had no others. That is no proof, since the era may have come after the event.
func (r *Revision) byStayers(visits []visit, dates []checkin.Date) int {
	for _, date := range slices.Backward(dates) {
		if visitOfEra(visits, date.Era) >= 0 {
			continue
		}
		if at := slices.IndexFunc(visits, func(v visit) bool { return slices.Contains(r.JointEras[v.in.Shard], date.Era) }); at >= 0 {
			return at
		}
		return max(0, slices.IndexFunc(visits, func(v visit) bool { return r.JointEras[v.in.Shard] == nil }))
	}
	return 0
}

// IsForgottenIn reports whether the event may be in a time that an extract's shard has forgotten.
func (r *Revision) IsForgottenIn(x *shard.Extract) bool {
	return len(x.Gaps) > 0 && len(gapsAround(r.Event, x.Gaps, x.Timeline.Map(r.Around.Clocks)).meeting) > 0
}

// NoteJointEras sets a shard's [Revision.JointEras], from some reports by homes that never moved. Most of the homes must agree (promise 8).
func (r *Revision) NoteJointEras(id shard.ID, reports []shard.Filed) {
	homes, heard := make(map[checkin.DeviceID]bool), make(map[checkin.Era]int)
	for i := range reports {
		f := &reports[i]
		if f.Report.Crossing == 0 || homes[f.Device] {
			continue
		}
		homes[f.Device] = true
		own := map[checkin.Era]bool{f.Report.Dating.Era: true}
		for _, date := range f.Report.Dating.Others {
			own[date.Era] = true
		}
		for era := range own {
			heard[era]++
		}
	}
	if maps.DeleteFunc(heard, func(_ checkin.Era, n int) bool { return 2*n <= len(homes) }); len(heard) == 0 {
		return
	}
	if r.JointEras == nil {
		r.JointEras = make(map[shard.ID][]checkin.Era)
	}
	r.JointEras[id] = slices.Sorted(maps.Keys(heard))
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

// mayHaveDatedLater reports whether a home can have heard a date's era after a gap. An era outlasts one if the same
// machine leads again. The date then allows for all that the home's clock can have drifted since the crossing.
func (v visit) mayHaveDatedLater(date checkin.Date, gap shard.Gap) bool {
	return date.Era == gap.To.Era && date.Uncertainty >= plan.Drift(max(gap.To.Time, v.Since).Sub(date.Time))
}
