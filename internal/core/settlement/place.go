package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file decides in which event each report happened (promise 10). A report
// starts with a list of options: the dips that its time, length and depth fit.
// The device's other reports then rule some out. It is placed if the options
// that are left are all in one event. No other device's reports play any part.

const (
	// dateMargin is how far a date may miss its event, beyond its own doubt.
	dateMargin = 500 * time.Millisecond
	// Tolerance is how far a date may miss if nothing fits better, and the report covers a
	// whole dip whose length and depth fit. It allows for a meter whose clock is a few seconds out.
	Tolerance = 10 * time.Second
	// nearby is how close to an event a dated report that fits none must be to make
	// the device's record there Unplaced.
	nearby = 30 * time.Second
)

// A Placement is where one saved report belongs.
type Placement struct {
	*shard.Filed
	// Event is the one event that fits, or zero.
	Event EventID
	// Crossing is the best guess at its true time. For a report with neither a date
	// nor an event, it is the latest that it can have been.
	Crossing unit.UTC

	// options are the dips that the report may be of.
	options []option
	// A run is consecutive reports whose distances in time are known. This report is in
	// the given run, and began sinceRun after its first report, give or take runDoubt.
	run                int
	sinceRun, runDoubt time.Duration
}

// An option is a stretch in which a report's crossing would fit an event. Event
// zero stands for those beyond the horizon, or in a hole of the trace.
type option struct {
	event    EventID
	crossing Span
	best     unit.UTC
	replaced bool // as its Dip says
}

// Ambiguous reports whether more than one event fits.
func (p *Placement) Ambiguous() bool { return p.Event == 0 && len(p.options) > 0 }

// A Placer places the reports of one shard.
type Placer struct {
	around      Surroundings
	corrections timeline.Corrections
	// Reach holds every time at which it has looked for an event.
	Reach Span
}

// NewPlacer returns a placer for an extract's reports.
func NewPlacer(around Surroundings, x *shard.Extract) *Placer {
	return &Placer{around: around, corrections: x.Timeline.Corrections(), Reach: Span{endOfTime, 0}}
}

// ByDevice returns each device's reports, once each, in the order that they happened.
func ByDevice(x *shard.Extract) map[checkin.DeviceID][]*shard.Filed {
	reports := make(map[checkin.DeviceID][]*shard.Filed, len(x.Members))
	for i := range x.Reports {
		f := &x.Reports[i]
		reports[f.Device] = append(reports[f.Device], f)
	}
	for device, own := range reports {
		if len(own) > 1 {
			reports[device] = withoutCopies(own)
		}
	}
	return reports
}

// withoutCopies keeps the first of each of one device's reports, in order of time.
// Boots go by the order of saving, since an old disk repeats numbers.
func withoutCopies(reports []*shard.Filed) []*shard.Filed {
	firstSaved := map[checkin.Nonce]int{}
	for i, f := range slices.Backward(reports) {
		firstSaved[f.Report.Nonce] = i
	}
	slices.SortStableFunc(reports, func(a, b *shard.Filed) int {
		return cmp.Or(cmp.Compare(firstSaved[a.Report.Nonce], firstSaved[b.Report.Nonce]), cmp.Compare(a.Report.Number, b.Report.Number))
	})
	return slices.CompactFunc(reports, func(a, b *shard.Filed) bool { return a.Report.ID() == b.Report.ID() })
}

// Place places one device's reports, which are in the order that they happened.
func (p *Placer) Place(reports []*shard.Filed) []Placement {
	placements := make([]Placement, len(reports))
	for i, f := range reports {
		placements[i] = Placement{Filed: f, run: i}
		if i > 0 {
			placements[i].follow(&placements[i-1])
		}
	}
	p.listOptions(placements)
	alone := slices.Clone(placements)
	if suspects := narrowAll(placements); len(suspects) > 0 {
		// Drop the suspects' options, and narrow the other reports again without them.
		placements = alone
		for _, i := range suspects {
			placements[i].options = nil
		}
		narrowAll(placements)
	}
	for i := range placements {
		p.decide(&placements[i])
		if i > 0 {
			placements[i].keepAfter(&placements[i-1])
		}
	}
	return placements
}

// listOptions gives each of one device's reports its first options. A report with no
// date must leave room for the rest of its run, whether or not those fit any event.
func (p *Placer) listOptions(placements []Placement) {
	var next *Placement // the nearest later report with no date
	var nextLatest unit.UTC
	for i := range slices.Backward(placements) {
		this := &placements[i]
		if this.Report.Merged > 0 {
			continue // it is of several activations, so no one event fits it
		}
		if this.Report.Crossing != 0 {
			this.options = p.options(&this.Report)
			continue
		}
		when := p.bounds(&this.Report)
		if next != nil && next.run == this.run {
			least, _ := distance(this, next)
			when.To = min(when.To, nextLatest.Add(-least))
		}
		this.options = p.fits(nil, &this.Report, when.widened(dateMargin), 0)
		next = this
		nextLatest = when.To
	}
}

// narrowAll lets each of one device's reports rule out options of its neighbours.
// It returns the indexes of the suspects: vague reports whose options a known
// distance contradicts. A faulty sensor can make one dip look like another.
func narrowAll(placements []Placement) (suspects []int) {
	var chain []int // those that fit any event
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
	return slices.DeleteFunc(suspects, func(i int) bool { return !shard.Vague(&placements[i].Report) })
}

// options lists the ways in which a dated report fits the events, taken alone. It
// uses the strongest evidence under which anything fits.
func (p *Placer) options(r *checkin.Report) []option {
	correction := p.corrections.Of(r.Dating.Era)
	byDate := p.byDate(r, correction.Likely)
	if correction.Sure() && len(byDate) == 1 {
		byDate[0].best = p.sharpenedDate(r, byDate[0])
		return byDate // a good date needs no help to find its event
	}
	// An event that the meter recorded live is in the meter's time, right or wrong.
	if options := slices.DeleteFunc(p.byShape(r, correction.ByMeter, dateMargin), func(o option) bool { return o.replaced }); len(options) > 0 {
		return options
	}
	options := p.byShape(r, correction.Likely, dateMargin)
	if offsets := correction.Range; offsets != nil && (correction.Contradicted || len(options) == 0) {
		when := Span{r.Crossing.Add(offsets.Least), r.Crossing.Add(offsets.Most)}
		options = p.fits(options, r, when.widened(r.Dating.Doubt+dateMargin), 0)
	}
	if len(options) > 0 {
		return options
	}
	if len(byDate) > 0 {
		return byDate // a faulty sensor's length and depth fit nothing
	}
	if r.LateStart || r.EarlyEnd {
		return nil // a part of a dip fits too many to overrule its date
	}
	return p.byShape(r, correction.Likely, Tolerance)
}

// sharpenedDate returns when a report most likely began, within the one event that
// its date allows. A date from a slow round trip can be seconds out, which would
// shift its power in the event's series, so the dip's shape takes precedence.
// A good date is kept unless the shape rules it out, as when a clock is slightly wrong.
func (p *Placer) sharpenedDate(r *checkin.Report, only option) unit.UTC {
	var fitting []option
	if r.Dating.Doubt <= dateMargin {
		fitting = p.fits(nil, r, only.crossing.widened(Tolerance), only.best)
		fitting = slices.DeleteFunc(fitting, func(o option) bool { return o.event != only.event })
	} else {
		fitting = p.fits(nil, r, only.crossing, 0)
	}
	if len(fitting) != 1 || fitting[0].event != only.event {
		return only.best
	}
	return fitting[0].best
}

// byDate lists the events in which a report's date lies, under any of the offsets.
func (p *Placer) byDate(r *checkin.Report, offsets []time.Duration) (options []option) {
	if shard.Vague(r) {
		return nil
	}
	for _, offset := range offsets {
		date := r.Crossing.Add(offset)
		when := Span{date, date}.widened(r.Dating.Doubt + dateMargin)
		for _, dip := range p.look(when) {
			options = append(options, option{dip.Event, when, dip.onMetersClock(r, date), dip.Replaced})
		}
	}
	return slices.Compact(options)
}

// byShape lists the dips that fit a report, and lie within a margin of its date.
func (p *Placer) byShape(r *checkin.Report, offsets []time.Duration, margin time.Duration) (options []option) {
	for _, offset := range offsets {
		date := r.Crossing.Add(offset)
		options = p.fits(options, r, Span{date, date}.widened(r.Dating.Doubt+margin), date)
	}
	return options
}

// bounds returns the times between which a report with no date began.
func (p *Placer) bounds(r *checkin.Report) Span {
	from, to := r.Dating.NotBefore, r.Dating.NotAfter
	return Span{p.corrections.Of(from.Era).Earliest(from.Time), p.corrections.Of(to.Era).Latest(to.Time)}
}

// look returns the dips of the events that meet a span, and adds the span to p.Reach.
func (p *Placer) look(when Span) []Dip {
	p.Reach = p.Reach.Hull(when)
	return p.around.meeting(when)
}

// fits appends an option for each dip that a report fits if it began at some
// time in when. Its date, if it has one, is the best guess.
func (p *Placer) fits(options []option, r *checkin.Report, when Span, date unit.UTC) []option {
	for _, dip := range p.look(when.widened(timeMargin)) {
		byShape := dip.crossingOf(r)
		crossing := byShape.overlap(when)
		if crossing.From > crossing.To {
			continue
		}
		date := dip.onMetersClock(r, date)
		var best unit.UTC
		switch {
		case date == 0 || shard.Vague(r):
			best = (crossing.From + crossing.To) / 2
		case !byShape.Holds(date):
			best = byShape.inside(date)
		case date > byShape.inside(date):
			// A slow sensor is truly late, but a slow round trip only makes a date seem so.
			// The middle of what the doubt and the shape both allow is the least wrong.
			both := Span{date, date}.widened(r.Dating.Doubt).overlap(byShape)
			best = max((both.From+both.To)/2, byShape.inside(date))
		default:
			// No sensor sees a dip before it begins, so a date that says so is early, by up to its doubt.
			best = min(byShape.inside(date), date.Add(r.Dating.Doubt))
		}
		options = append(options, option{dip.Event, crossing, best, dip.Replaced})
	}
	if shard.Vague(r) && len(options) > 0 {
		options = p.inHoles(options, r, when)
	}
	if horizon := p.around.Horizon; when.From < horizon.From {
		options = append(options, option{crossing: Span{when.From, horizon.From}})
	}
	if horizon := p.around.Horizon; when.To > horizon.To {
		options = append(options, option{crossing: Span{horizon.To, when.To}})
	}
	return options
}

// onMetersClock corrects a report's date for a difference between the cluster's clock and
// the meter's that is too small for the timeline to see. A date that has been corrected already stays as it is.
func (d Dip) onMetersClock(r *checkin.Report, date unit.UTC) unit.UTC {
	if date == 0 || date != r.Crossing {
		return date
	}
	return date.Add(d.MeterAhead)
}

// inside clamps t to a span of crossings, less the timeMargin that was added to each of its ends.
func (s Span) inside(t unit.UTC) unit.UTC {
	margin := min(timeMargin, s.To.Sub(s.From)/2)
	return min(max(t, s.From.Add(margin)), s.To.Add(-margin))
}

// inHoles appends an option for each hole in the meter's trace that could hide
// the report's dip. A recorded event that looks the same may not be the one.
func (p *Placer) inHoles(options []option, r *checkin.Report, when Span) []option {
	for _, hole := range spansMeeting(p.around.Holes, when) {
		room := hole.overlap(when)
		if room.From.Add(r.Duration) <= min(hole.To.Add(plan.ReleaseDwell), when.To) {
			options = append(options, option{crossing: room})
		}
	}
	return options
}

// crossingOf returns when a report must have begun to be of this dip. The span
// is empty if its length or depth rule that out.
func (d Dip) crossingOf(r *checkin.Report) Span {
	begins, ends, minDepth := d.Begins, d.Ends, d.MinDepth
	if r.LateStart {
		begins.To = d.Stay.To
		minDepth = 0
	}
	if r.EarlyEnd {
		ends.From = 0
		minDepth = 0
	}
	if r.EarlyEnd && !r.PowerLost {
		ends.To = ends.To.Add(plan.BlindTimeout)
	}
	if r.Depth != 0 && (r.Depth < minDepth || r.Depth > d.MaxDepth) {
		return Span{1, 0}
	}
	return begins.overlap(ends.shifted(-r.Duration))
}

// follow puts a report in the run of the one before, if their distance is known.
func (p *Placement) follow(before *Placement) {
	r, b := &p.Report, &before.Report
	var gap, doubt time.Duration
	switch {
	case r.Dating.Gap > 0 && r.Nonce == b.Nonce && r.Number == b.Number+1:
		gap = r.Dating.Gap
		doubt = plan.Drift(r.Dating.Gap)
	case r.Crossing != 0 && b.Crossing != 0 && r.Dating.Era == b.Dating.Era:
		gap = r.Crossing.Sub(b.Crossing)
		doubt = r.Dating.Doubt + b.Dating.Doubt
	default:
		return
	}
	p.run = before.run
	p.sinceRun = before.sinceRun + gap
	p.runDoubt = before.runDoubt + doubt
}

// distance bounds the time from one report's crossing to a later one's.
func distance(first, second *Placement) (least, most time.Duration) {
	if first.run != second.run {
		const century = 100 * 365 * 24 * time.Hour
		return first.Report.Duration - timeMargin, century
	}
	gap := second.sinceRun - first.sinceRun
	doubt := second.runDoubt - first.runDoubt + dateMargin
	return gap - doubt, gap + doubt
}

// narrow keeps the options that lie from least to most after some option of another
// report. If none does, the two reports contradict each other: it then keeps
// every option, and returns false.
func (p *Placement) narrow(other *Placement, least, most time.Duration) bool {
	allowed := make([]Span, len(other.options))
	for i, o := range other.options {
		allowed[i] = Span{o.crossing.From.Add(least), o.crossing.To.Add(most)}
	}
	allowed = union(allowed, 0)
	var kept []option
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

// decide sets a placement's Event, if all its options are in one, and its Crossing.
func (p *Placer) decide(placement *Placement) {
	options := placement.options
	if len(options) > 0 && options[0].event != 0 && !slices.ContainsFunc(options, func(o option) bool { return o.event != options[0].event }) {
		placement.Event = options[0].event
		placement.Crossing = options[0].best
	} else if r := &placement.Report; r.Crossing != 0 {
		placement.Crossing = p.corrections.Of(r.Dating.Era).Best(r.Crossing)
	} else {
		placement.Crossing = p.bounds(r).To
	}
}

// keepAfter moves a report back to its own date, if fitting it to a dip has made it
// overlap the device's previous report. A dip gives a device only one activation.
func (p *Placement) keepAfter(before *Placement) {
	if p.Event == 0 || p.Event != before.Event {
		return
	}
	dated := p.options[0].crossing
	if p.Crossing < dated.From && p.Crossing < before.Crossing.Add(before.Report.Duration) {
		p.Crossing = (dated.From + dated.To) / 2
	}
}

// mayBeIn reports whether a report that is not placed may be an event's: it
// fits that event among others, or it fits none and some clock puts it nearby.
func (p *Placer) mayBeIn(placement *Placement, e Event) bool {
	if placement.Ambiguous() {
		return slices.ContainsFunc(placement.options, func(o option) bool { return o.event == e.ID })
	}
	r := &placement.Report
	stay := p.around.Holes.widestStay(e)
	if r.Crossing == 0 {
		from, to := r.Dating.NotBefore, r.Dating.NotAfter
		widest := Span{from.Time.Add(p.corrections.Of(from.Era).Widest().Least), to.Time.Add(p.corrections.Of(to.Era).Widest().Most)}
		return widest.Hull(p.bounds(r)).meets(stay.widened(dateMargin + timeMargin))
	}
	near := stay.widened(nearby + r.Dating.Doubt)
	correction := p.corrections.Of(r.Dating.Era)
	if correction.MayLie(r.Crossing, near.From, near.To) {
		return true
	}
	// These offsets span a day or more, so only a report of the event's shape counts.
	return correction.MayLieBeside(r.Crossing, near.From, near.To) && p.hasShapeOf(r, e)
}

// hasShapeOf reports whether a report's length and depth fit one of an event's dips.
func (p *Placer) hasShapeOf(r *checkin.Report, e Event) bool {
	return slices.ContainsFunc(p.look(e.stay()), func(d Dip) bool {
		crossing := d.crossingOf(r)
		return crossing.From <= crossing.To
	})
}

// ReportsFor returns the times for which to ask a shard, in order to place all
// the reports that may have happened in a span.
func ReportsFor(s Span) Span { return s.widened(nearby + shard.MaxDoubt) }
