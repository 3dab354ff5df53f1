package settlement

import (
	"slices"

	"prearm/internal/core/extract"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Search looks through all of a shard's reports, a page at a time, for those that an event's records miss.
// It judges each by itself. What other homes saw at that time could be the word of liars (promise 8).
type Search struct {
	*Tally
	// found has the devices with missing records that have a report of the event's shape.
	found map[checkin.DeviceID]bool
	// earliest is the first time that those reports give.
	earliest unit.UTC
}

// Search returns a search, if the event may have been at any time. That is so unless the
// live meter saw it, or the records that fit it are as many as those that are missing.
func (t *Tally) Search() *Search {
	if t.revision.Basis == Measured || t.fitting >= len(t.missing) {
		return nil
	}
	slices.Sort(t.missing)
	return &Search{t, map[checkin.DeviceID]bool{}, endOfTime}
}

// Add looks at one page. A report is passed over if its date puts it in an event that the live meter saw, or whose shape it has too,
// or that is beyond the horizon.
func (s *Search) Add(page *extract.Extract) {
	placer := NewPlacer(s.revision.Around, page)
	for i := range page.Reports {
		r, home := &page.Reports[i].Report, page.Reports[i].Device
		if _, missing := slices.BinarySearch(s.missing, home); !missing {
			continue
		}
		when := placer.dateOf(r).widened(dateMargin + timeMargin)
		others := placer.look(when)
		elsewhere := anyMeets(placer.around.Beyond, when) || slices.ContainsFunc(others, func(d Dip) bool { return d.Live }) || fitsAny(r, others)
		if !elsewhere && fitsAny(r, s.dips) {
			s.found[home], s.earliest = true, min(s.earliest, max(r.Crossing, r.Dating.NotBefore.Time))
		}
	}
	s.Reach = s.Reach.Hull(placer.Reach)
}

// Finish has the tally make the records for which it found a report unplaced, if they outnumber those whose reports fit
// where the event is. Fewer are false trips. If the records depend on what it found, it returns the earliest time that those reports give.
func (s *Search) Finish() (earliest unit.UTC, needed bool) {
	if needed = len(s.found) > s.fitting; needed {
		s.elsewhere = s.found
	}
	return s.earliest, needed
}
