package settlement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A meter can keep a dip that no clock dates. But the homes saw it too, and their reports have dates (promise 10).

const (
	// An undated recording is sought in the newest maxSought gaps of the trace, and no further back than longestSought.
	maxSought     = 64
	longestSought = 31 * 24 * time.Hour
)

// ErrNoDate is returned for a recording to which the homes' reports give no time, or several.
var ErrNoDate = errors.New("the homes' reports do not date this recording")

// An Undated is a recording whose clock may be out by any time.
type Undated struct {
	// Gaps are the times of which it can be.
	Gaps []Span

	samples Trace
	first   Dip
	around  Surroundings
	// allowed holds, for each home, the offsets by which one of its reports is of the recording's first dip.
	allowed map[checkin.DeviceID][]Span
	// likeliest holds the best guess that each of those reports gives.
	likeliest []unit.UTC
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
func NewUndated(samples Trace, band plan.Band, around Surroundings, sought Span) (*Undated, error) {
	alone := Meter{Watches: Watches{{Band: band}}}
	if alone.Add(samples); len(alone.Events) == 0 {
		return nil, fmt.Errorf("%w, since it has no dip", ErrNoDate)
	}
	u := &Undated{samples: samples, first: alone.Surroundings(samples.span()).Dips[0], around: around, allowed: map[checkin.DeviceID][]Span{}}
	dips := around.meeting(sought)
	if i := slices.IndexFunc(dips, u.first.resembles); i >= 0 {
		return nil, fmt.Errorf("%w, since it may be of event %d", ErrNoDate, dips[i].Event)
	}
	for _, gap := range spansMeeting(union(slices.Concat([]Span(around.Holes), around.Silences), 0), sought) {
		if gap.To < endOfTime && gap.length() > u.first.Stay.length() {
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

// Note takes in the reports of one of the gaps that are in no event, and have the dip's shape.
func (u *Undated) Note(x *shard.Extract, gap Span) {
	placer := NewPlacer(u.around, x)
	room := Span{gap.From - u.first.Stay.From, gap.To - u.first.Stay.To}.widened(timeMargin)
	for home, reports := range ByDevice(x) {
		for _, p := range placer.Place(reports) {
			crossing := u.first.crossingOf(&p.Report)
			if p.Event != 0 || p.date.best == 0 || !whole(&p.Report) || crossing.From > crossing.To || len(u.allowed[home]) == maxVotes {
				continue
			}
			by := Span{p.date.From - crossing.To, p.date.To - crossing.From}
			if guess := p.date.best.Add(-sensorLag) - (crossing.From+crossing.To)/2; room.Holds(guess) {
				u.allowed[home], u.likeliest = append(u.allowed[home], by.overlap(Span{guess, guess}.widened(sharpShape))), append(u.likeliest, guess)
			}
		}
	}
}

// Dated returns the samples at the one time that most of a fleet's homes allow, even with any one of them left out (promise 8).
// In a fleet of one or two, all must.
func (u *Undated) Dated(fleet int) (Trace, error) {
	var starts, ends []unit.UTC
	for _, spans := range u.allowed {
		for _, s := range union(spans, 0) {
			starts, ends = append(starts, s.From), append(ends, s.To)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	var agreed []Span
	for i, at := range starts {
		if ended, _ := slices.BinarySearch(ends, at); i+1-ended >= min((fleet+1)/2+1, fleet) {
			agreed = append(agreed, Span{at, ends[ended]})
		}
	}
	if agreed = union(agreed, sharpShape); len(agreed) != 1 {
		return nil, fmt.Errorf("%w: most homes reported %d such dips while the meter was silent", ErrNoDate, len(agreed))
	}
	guesses := slices.DeleteFunc(u.likeliest, func(by unit.UTC) bool { return !agreed[0].widened(sharpShape).Holds(by) })
	slices.Sort(guesses)
	return slices.DeleteFunc(u.samples.shifted(guesses[len(guesses)/2]), func(s Sample) bool { return !anyHolds(u.Gaps, s.At) }), nil
}
