package settlement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A meter can keep a dip that no clock dates. But the homes saw it too, and their reports have dates (promise 10).

const (
	// An undated recording is sought in the newest maxSought gaps of the trace, and no further back than longestSought.
	maxSought     = 64
	longestSought = 31 * 24 * time.Hour
	// maxUndated bounds its events, each of which takes memory for every home.
	maxUndated = 16
)

// ErrNoDate is returned for a recording to which the homes' reports give no time, or several.
var ErrNoDate = errors.New("the homes' reports do not date this recording")

// An Undated is a recording whose clock may be out by any time.
type Undated struct {
	// Gaps are the times of which it can be.
	Gaps []Span

	samples Trace
	dips    []soughtDip
	heard   map[checkin.DeviceID]bool
}

// A soughtDip is the first of one of a recording's events.
type soughtDip struct {
	Dip
	crossing unit.UTC
	fits     map[checkin.DeviceID][]offsetFit
}

// An offsetFit has the offsets by which a report is of a dip, and the best guess among them.
type offsetFit struct {
	allowed Span
	guess   unit.UTC
}

// SoughtSpan returns the times among which a recording is sought.
func SoughtSpan(now unit.UTC) Span { return Span{max(now.Add(-longestSought), 1), now} }

// Between cuts a span to the time after one boot of a meter, and before another. A boot that read no node's clock bounds nothing.
func (s Surroundings) Between(span Span, after, before uint64) Span {
	for _, tie := range s.Clocks.Ties {
		switch on := tie.OnTrace(); tie.Boot {
		case after:
			span.From = max(span.From, on.To.Add(-sharpShape))
		case before:
			span.To = min(span.To, on.From.Add(sharpShape))
		}
	}
	return span
}

// NewUndated prepares to date a recording of some time in a span. It fails if another meter may have posted the same dip.
// Timed says that homes may hold timed plans, whose reports outlast their dips.
func NewUndated(samples Trace, band plan.Band, timed bool, around Surroundings, sought Span) (*Undated, error) {
	alone := Meter{Watches: Watches{{Band: band}}}
	if alone.Add(samples); len(alone.Events) == 0 {
		return nil, fmt.Errorf("%w, since it has no dip", ErrNoDate)
	} else if len(alone.Events) > maxUndated {
		return nil, fmt.Errorf("%w, since it has over %d dips", ErrNoDate, maxUndated)
	}
	u := &Undated{samples: samples, heard: map[checkin.DeviceID]bool{}}
	for _, e := range alone.Events {
		e.Timed = timed
		u.dips = append(u.dips, soughtDip{dipsOf(e, alone.Trace.Around(e.Shown()), maxDips)[0], e.Crossing, map[checkin.DeviceID][]offsetFit{}})
	}
	dips := around.meeting(sought)
	if i := slices.IndexFunc(dips, u.dips[0].resembles); i >= 0 {
		return nil, fmt.Errorf("%w, since it may be of event %d", ErrNoDate, dips[i].Event)
	}
	for _, gap := range spansMeeting(union(slices.Concat([]Span(around.Holes), around.Silences), 0), sought) {
		if gap.To < endOfTime && gap.length() > u.dips[0].Stay.length() {
			u.Gaps = append(u.Gaps, gap.overlap(sought))
		}
	}
	if around.First > sought.From {
		u.Gaps = slices.Insert(u.Gaps, 0, Span{sought.From, around.First})
	}
	u.Gaps = u.Gaps[max(len(u.Gaps)-maxSought, 0):]
	return u, nil
}

// resembles reports whether two working meters can have seen one dip so.
func (d Dip) resembles(other Dip) bool {
	longer, deeper := d.Ends.From.Sub(d.Begins.From)-other.Ends.From.Sub(other.Begins.From), d.MinDepth-other.MinDepth
	return longer.Abs() <= d.Begins.length()+other.Begins.length() && max(deeper, -deeper) <= depthMargin
}

// Hear lets a home's reports count, if it has checked in since the last time at which the recording's dips can have ended.
// Until then it may have reported an earlier dip like them, and not them. It must be called before the reports are read.
func (u *Undated) Hear(home checkin.DeviceID, checkedIn unit.UTC) {
	calm := u.samples.span().To - u.dips[len(u.dips)-1].Stay.To
	if n := len(u.Gaps); n > 0 && checkedIn >= u.Gaps[n-1].To-calm {
		u.heard[home] = true
	}
}

// Note takes in a report of one of the gaps, if it is in no event and has a dip's shape.
func (u *Undated) Note(p *Placement, gap Span) {
	if u.heard[p.Device] && p.Event == 0 && p.date.best != 0 && whole(&p.Report) {
		for _, d := range u.dips {
			d.note(p, gap)
		}
	}
}

func (d soughtDip) note(p *Placement, gap Span) {
	crossing := d.crossingOf(&p.Report)
	if crossing.From > crossing.To || len(d.fits[p.Device]) == maxVotes {
		return
	}
	room := Span{gap.From - d.Stay.From, gap.To - d.Stay.To}.widened(timeMargin)
	by := Span{p.date.From - crossing.To, p.date.To - crossing.From}
	if guess := p.date.best.Add(-sensorLag) - crossing.nearest(d.crossing); room.Holds(guess) {
		d.fits[p.Device] = append(d.fits[p.Device], offsetFit{by.overlap(Span{guess, guess}.widened(sharpShape)), guess})
	}
}

// agreed returns the offsets that so many homes allow.
func (d soughtDip) agreed(homes int) (agreed []Span) {
	var starts, ends []unit.UTC
	for _, fits := range d.fits {
		var spans []Span
		for _, f := range fits {
			spans = append(spans, f.allowed)
		}
		for _, s := range union(spans, 0) {
			starts, ends = append(starts, s.From), append(ends, s.To)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for i, at := range starts {
		if ended, _ := slices.BinarySearch(ends, at); i+1-ended >= homes {
			agreed = append(agreed, Span{at, ends[ended]})
		}
	}
	return union(agreed, sharpShape)
}

// likeliest returns the middle of the guesses in a span. Each home has one, however many reports it sent (promise 8).
func (d soughtDip) likeliest(s Span) unit.UTC {
	var guesses []unit.UTC
	for _, fits := range d.fits {
		if i := slices.IndexFunc(fits, func(f offsetFit) bool { return s.Holds(f.guess) }); i >= 0 {
			guesses = append(guesses, fits[i].guess)
		}
	}
	slices.Sort(guesses)
	return guesses[len(guesses)/2]
}

// Dated returns the samples at the one time that most of a fleet's homes allow, even with any one of them left out (promise 8).
// In a fleet of one or two, all must. As many must have seen each later dip that would become an event, unless a sound sensor can miss it.
func (u *Undated) Dated(fleet int) (Trace, error) {
	most := min((fleet+1)/2+1, fleet)
	agreed := u.dips[0].agreed(most)
	if len(agreed) != 1 {
		return nil, fmt.Errorf("%w: %d of the %d homes have checked in since, and most reported %d such dips while the meter was silent", ErrNoDate, len(u.heard), fleet, len(agreed))
	}
	near := agreed[0].widened(sharpShape)
	by := u.dips[0].likeliest(near)
	for i, d := range u.dips {
		if d.MinDepth > 0 && anyHolds(u.Gaps, d.crossing+by) && !anyMeets(d.agreed(most), near) {
			return nil, fmt.Errorf("%w: most homes reported a dip like its first, but not its dip %d", ErrNoDate, i+1)
		}
	}
	return slices.DeleteFunc(u.samples.shifted(by), func(s Sample) bool { return !anyHolds(u.Gaps, s.At) }), nil
}
