package settlement

import (
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// This file lets one device's reports bound each other's times, for place.go.

// cameAfter reports whether a report is known to be later than the one before it in the list. Within a boot it is. But boots are
// listed as they were saved, and a disk that is put back brings earlier ones. So the second must be able to come from the disk that
// held the first: its number is higher, and its boot knew of every time that the first one shows to have passed.
func (p *Placer) cameAfter(second, first *checkin.Report) bool {
	if second.Nonce == first.Nonce {
		return true
	}
	if second.Number <= first.Number {
		return false
	}
	knew, passed := second.Dating.NotBefore, first.Dating.NotAfter
	if second.Crossing != 0 {
		knew = checkin.Moment{Era: second.Dating.Era, Time: second.Crossing.Add(second.Dating.Uncertainty)}
	}
	switch {
	case first.Crossing != 0:
		passed = checkin.Moment{Era: first.Dating.Era, Time: first.Crossing.Add(-first.Dating.Uncertainty)}
	case first.Merged > 0 || second.Crossing == 0 && foundTogether(first, second):
		passed = first.Dating.NotBefore
	}
	if knew.Era == passed.Era {
		return knew.Time.Add(dateMargin) >= passed.Time
	}
	return p.times.Locate(knew).To.Add(dateMargin) >= p.times.Locate(passed).From
}

// foundTogether reports whether one boot gave two undated reports their upper bounds, which are its start less their durations.
func foundTogether(a, b *checkin.Report) bool {
	apart := a.Dating.NotAfter.Time.Add(a.Duration).Sub(b.Dating.NotAfter.Time.Add(b.Duration))
	return a.Dating.NotAfter.Era == b.Dating.NotAfter.Era && apart.Abs() <= dateMargin+plan.Drift(a.Duration+b.Duration)
}

// follow puts a report in the line of the one before, and in its run if their distance is known.
func (p *Placement) follow(before *Placement) {
	p.line = before.line
	gap, uncertainty, known := gapBetween(&before.Report, &p.Report)
	if !known {
		return
	}
	p.run = before.run
	p.sinceRun = before.sinceRun + gap
	p.runUncertainty = before.runUncertainty + uncertainty
}

// gapBetween returns the time from a report's crossing to the next one's. It is known if the
// device measured it, or dated both by one era, whether or not the meter has read that era's clock.
func gapBetween(first, second *checkin.Report) (gap, uncertainty time.Duration, known bool) {
	if measured := second.Dating.Gap; measured > 0 && second.Nonce == first.Nonce && second.Number == first.Number+1 {
		return measured, plan.Drift(measured), true
	}
	if first.Crossing == 0 || second.Crossing == 0 {
		return 0, 0, false
	}
	for _, from := range append([]checkin.Date{first.Date()}, first.Dating.Others...) {
		for _, to := range append([]checkin.Date{second.Date()}, second.Dating.Others...) {
			if from.Era == to.Era {
				gap = to.Time.Sub(from.Time)
				return gap, from.Uncertainty + to.Uncertainty + plan.Drift(gap.Abs()), true
			}
		}
	}
	return 0, 0, false
}

// distance bounds the time from one report's crossing to that of one further down the list.
func distance(first, second *Placement) (least, most time.Duration) {
	const century = 100 * 365 * 24 * time.Hour
	if first.line != second.line {
		return -century, century
	}
	least = first.Report.Duration - timeMargin
	if first.run != second.run {
		return least, century
	}
	gap := second.sinceRun - first.sinceRun
	uncertainty := second.runUncertainty - first.runUncertainty + dateMargin
	return max(least, gap-uncertainty), gap + uncertainty
}

// keepDatesInOrder cuts each of one device's loose dates to what its other reports' dates leave room for.
// That holds even for reports that fit no event.
func keepDatesInOrder(placements []Placement) {
	cut := func(d *date, room Span) {
		if d.loose && d.meets(room) {
			d.Span = d.overlap(room)
		}
	}
	for i := 1; i < len(placements); i++ {
		if before, this := &placements[i-1], &placements[i]; before.Report.Merged == 0 {
			least, most := distance(before, this)
			cut(&this.date, Span{before.date.From.Add(least), before.date.To.Add(most)})
		}
	}
	for i := len(placements) - 2; i >= 0; i-- {
		if this, next := &placements[i], &placements[i+1]; this.Report.Merged == 0 {
			least, most := distance(this, next)
			cut(&this.date, Span{next.date.From.Add(-most), next.date.To.Add(-least)})
		}
	}
}

// narrowAll lets each of one device's reports rule out options of its neighbours.
// It returns the indexes of the suspects: reports whose options a known
// distance contradicts. A faulty sensor can make one dip look like another.
func narrowAll(placements []Placement) (suspects []int) {
	chain := make([]int, 0, 16) // those that fit any event
	for i := range placements {
		if len(placements[i].options) > 0 {
			chain = append(chain, i)
		}
	}
	for i := 1; i < len(chain); i++ {
		first, second := &placements[chain[i-1]], &placements[chain[i]]
		least, most := distance(first, second)
		agree := second.narrow(first, least, most)
		if !agree && first.run == second.run {
			suspects = append(suspects, chain[i-1], chain[i])
		}
	}
	for i := len(chain) - 1; i > 0; i-- {
		first, second := &placements[chain[i-1]], &placements[chain[i]]
		least, most := distance(first, second)
		first.narrow(second, -most, -least)
	}
	return suspects
}

// narrow keeps the options that lie from least to most after some option of another
// report. If none does, the two reports contradict each other: it then keeps
// every option, and returns false.
func (p *Placement) narrow(other *Placement, least, most time.Duration) bool {
	allowed := make([]Span, 0, fewOptions)
	for _, o := range other.options {
		allowed = append(allowed, Span{o.crossing.From.Add(least), o.crossing.To.Add(most)})
	}
	allowed = union(allowed, 0)
	kept := p.options[:0]
	for _, o := range p.options {
		if spans := spansMeeting(allowed, o.crossing); len(spans) > 0 {
			o.crossing = o.crossing.overlap(Span{spans[0].From, spans[len(spans)-1].To})
			kept = append(kept, o)
		}
	}
	if len(kept) > 0 {
		p.options = kept
	}
	return len(kept) > 0
}

// keepApart drops the options in which a report that fits several events would overlap one that is placed, and reports whether
// it dropped any. A device has one activation at a time, so this holds between lines too, whichever came first.
func (p *Placer) keepApart(placements []Placement) (dropped bool) {
	if len(placements) == 0 || placements[len(placements)-1].line == 0 {
		return false // their order has said as much
	}
	var busy []Span
	for i := range placements {
		if this := &placements[i]; this.onlyEvent() != 0 && !p.doubtful(placements, i) {
			busy = append(busy, this.surelyActive())
		}
	}
	busy = outermost(busy)
	for i := range placements {
		this := &placements[i]
		overlaps := func(o option) bool { return anyMeets(busy, activeThrough(o.crossing, &this.Report)) }
		if this.date.loose && this.onlyEvent() == 0 && slices.ContainsFunc(this.options, overlaps) {
			if kept := slices.DeleteFunc(slices.Clone(this.options), overlaps); len(kept) > 0 {
				this.options, dropped = kept, true
			}
		}
	}
	return dropped
}

// activeThrough returns the latest start and the earliest end of an activation that began in a span. Two activations
// must overlap if these meet, even if one of them ends before it begins.
func activeThrough(crossing Span, r *checkin.Report) Span {
	return Span{crossing.To, crossing.From.Add(r.Duration - timeMargin)}
}

// surelyActive is activeThrough, for all of a report's options.
func (p *Placement) surelyActive() Span {
	crossing := p.options[0].crossing
	for _, o := range p.options {
		crossing = crossing.Hull(o.crossing)
	}
	return activeThrough(crossing, &p.Report)
}

// keepAfter moves a report back to its own date, if fitting it to a dip has made it
// overlap the device's previous report. A dip gives a device only one activation.
func (p *Placement) keepAfter(before *Placement) {
	if p.Event == 0 || p.Event != before.Event || p.line != before.line {
		return
	}
	dated := p.options[0].crossing
	if p.Crossing < dated.From && p.Crossing < before.Crossing.Add(before.Report.Duration) {
		p.Crossing = (dated.From + dated.To) / 2
	}
}

// outOfOrder reports whether one of a device's reports cannot be an event's, because a good date
// puts an earlier report in a later event, or a later report in an earlier one. A merged report
// has no place in that order, since its activations may lie on either side of the others.
func outOfOrder(placements []Placement, i int, e Event) bool {
	if placements[i].Report.Merged > 0 {
		return false
	}
	elsewhere := func(p *Placement) bool {
		return p.line == placements[i].line && p.Event != 0 && p.Event != e.ID && !p.date.loose
	}
	for j := range placements {
		if other := &placements[j]; elsewhere(other) && (j < i && other.Crossing > e.End || j > i && other.Crossing < e.Start) {
			return true
		}
	}
	return false
}
