package settlement

import (
	"cmp"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const (
	// Reports that fit no event tell of a dip if they are from leastWitnesses homes, and from one in every homesPerWitness.
	// Half of a fleet are always enough. Fewer are taken for false trips, which never become events.
	leastWitnesses, homesPerWitness = 3, 1000
	// Homes are counted in two steps at a time, so that crossings which are within one of each other always count together.
	witnessStep = time.Minute
)

func witnessesIn(fleet int) int { return max(min(leastWitnesses, (fleet+1)/2), fleet/homesPerWitness) }

// A MissedDip is a time at which many homes reported a dip that is no event.
type MissedDip struct {
	// Span holds their crossings.
	Span
	Homes int
	last  checkin.DeviceID
}

// Witnesses finds them among the reports of a span.
type Witnesses struct {
	around  Surroundings
	span    Span
	dated   MissedDips
	undated UndatedDips
}

// NewWitnesses returns one that has heard none.
func NewWitnesses(around Surroundings, span Span) *Witnesses {
	return &Witnesses{around, span, MissedDips{}, UndatedDips{}}
}

// Note counts a report that is in no event, unless the trace explains it.
func (w *Witnesses) Note(p *Placement) {
	switch when := (Span{max(p.date.From, w.span.From), p.date.To}); {
	case p.Event != 0 || p.Report.Merged > 0 || w.grazed(p):
	case p.date.best == 0 || p.wide:
		w.undated[p.Device] = when.Hull(cmp.Or(w.undated[p.Device], when))
	case w.span.Holds(p.Crossing):
		w.dated.Note(p.Device, p.Crossing)
	}
}

// grazed reports whether a report is of a near miss that the meter saw. Its date must leave no room for a dip that was not measured,
// and if that is loose, it must be as shallow.
func (w *Witnesses) grazed(p *Placement) bool {
	when := p.date.widened(dateMargin + timeMargin)
	measured := !anyMeets(w.around.Holes, when) && !anyMeets(w.around.Silences, when) && when.From >= w.around.First
	return measured && anyMeets(w.around.Grazes, when) && (!p.date.loose || p.Report.Depth <= levelMargin)
}

// First returns the earliest, in a fleet of so many homes. With none, it has no homes. A clock that nobody read bounds nothing, so it is over by now.
func (w *Witnesses) First(fleet int, now unit.UTC) MissedDip {
	first, found := w.dated.First(fleet, w.undated)
	if dip, ok := w.undated.First(fleet); ok && (!found || dip.From <= first.From) {
		first = dip
		first.To = max(min(dip.To, now), dip.From)
	}
	return first
}

// MissedDips finds them among the reports that have dates. It has at most one entry for each step of time.
type MissedDips map[int64]MissedDip

// Note counts a report. One home's reports of the same time must come together.
func (m MissedDips) Note(home checkin.DeviceID, crossing unit.UTC) {
	step := crossing.Time().Unix() / int64(witnessStep/time.Second)
	for _, first := range []int64{step - 1, step} {
		dip, seen := m[first]
		if !seen {
			dip.Span = Span{crossing, crossing}
		}
		if !seen || dip.last != home {
			dip.Homes++
		}
		dip.Span, dip.last = Span{min(dip.From, crossing), max(dip.To, crossing)}, home
		m[first] = dip
	}
}

// First returns the earliest, in a fleet of so many homes. A home whose undated report can be of the same time is a witness too.
func (m MissedDips) First(fleet int, undated UndatedDips) (first MissedDip, ok bool) {
	starts, ends := undated.edges()
	for _, dip := range m {
		begun, _ := slices.BinarySearch(starts, dip.To+1)
		ended, _ := slices.BinarySearch(ends, dip.From)
		dip.Homes += begun - ended
		if dip.Homes < witnessesIn(fleet) {
			continue
		}
		if !ok || dip.From < first.From || dip.From == first.From && dip.To > first.To {
			first, ok = dip, true
		}
	}
	return first, ok
}

// UndatedDips finds missed dips among the reports that are in no event and have no date. Their homes may have come
// back at any time, so they tell of a dip wherever enough of them can have been together. For each home it holds the times of all such reports.
type UndatedDips map[checkin.DeviceID]Span

// First returns the earliest, in a fleet of so many homes. It lasts until the latest that any of its reports can have been.
func (u UndatedDips) First(fleet int) (first MissedDip, ok bool) {
	starts, ends := u.edges()
	for i, at := range starts {
		if ended, _ := slices.BinarySearch(ends, at); i+1-ended >= witnessesIn(fleet) {
			return u.beginningAt(at), true
		}
	}
	return first, false
}

func (u UndatedDips) edges() (starts, ends []unit.UTC) {
	for _, when := range u {
		starts, ends = append(starts, when.From), append(ends, when.To)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return starts, ends
}

// beginningAt returns the dip of the homes whose reports can be of a time, and of all whose reports can be of the same time as one of those.
func (u UndatedDips) beginningAt(at unit.UTC) MissedDip {
	witnessed := Span{at, at}
	for _, when := range u {
		if when.Holds(at) {
			witnessed.To = max(witnessed.To, when.To)
		}
	}
	dip := MissedDip{Span: witnessed}
	for _, when := range u {
		if when.meets(witnessed) {
			dip.To, dip.Homes = max(dip.To, when.To), dip.Homes+1
		}
	}
	return dip
}
