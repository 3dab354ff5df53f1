// Package armed records what was armed in each half hour, which is what capacity is paid by.
//
// Shards keep summaries of their floors, from which a lower bound can be worked out. A later bound
// may be looser than an earlier one, so every answer is recorded first, and the record only rises.
// When what an answer rested on proves wrong, the lower figures begin a new revision.
package armed

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"prearm/protocol/unit"
)

const (
	// maxHalfHours bounds a Record, to 25 months. The oldest go first, and the shards still have them.
	maxHalfHours = 48 * 762
	// maxRevisions bounds those that are kept of one half hour: the first, and the latest.
	maxRevisions = 8
)

// Figures are lower bounds on the fleet's floor in one half hour, with what they rest on.
type Figures struct {
	From   unit.UTC
	Mean   unit.Watts `json:",omitempty"`
	Lowest unit.Watts `json:",omitempty"`
	// Disowned was taken off the mean, for devices that were never the fleet's.
	Disowned unit.Watts `json:",omitempty"`
	// Estimated says that this may be too much, since nothing recorded when one of them left.
	Estimated bool `json:",omitempty"`
	Basis
}

// A Cause is why a revision was begun.
type Cause string

// The causes.
const (
	Disowning Cause = "disowning"
	Clock     Cause = "clock"
	Product   Cause = "product"
	// Restore stands also for an accepted loss.
	Restore Cause = "restore"
)

// A Gap is a time whose additions a record has forgotten. People may hold the answers of that time.
type Gap struct {
	From, To unit.UTC
	// Number is above that of every forgotten revision.
	Number int
}

// rising is how long after its start a half hour's figures go on rising, if nothing is corrected.
const rising = 90 * time.Minute

// Gaps are in order.
type Gaps []Gap

// least returns the least number that a half hour's revision may have. One whose figures were final, and have not changed, keeps its own.
func (gaps Gaps) least(from unit.UTC, changed bool) (number int) {
	for _, g := range gaps {
		if from < g.To && (changed || g.From < from.Add(rising)) {
			number = g.Number
		}
	}
	return number
}

// A Revision is a half hour's figures between two corrections.
type Revision struct {
	Figures
	Number int
	Cause  Cause    `json:",omitempty"` // of all but the first
	Begun  unit.UTC `json:",omitempty"` // likewise
	// MeanDated and LowestDated are the datings that gave each figure, if other ones now give less.
	MeanDated, LowestDated []Dating `json:",omitempty"`
}

// A Record has the revisions of each half hour in which anything was armed, in order of time and then of number.
type Record []Revision

// Of returns the revisions of the half hour that begins at a time.
func (r Record) Of(from unit.UTC) Record { return r[r.index(from):r.index(from+1)] }

func (r Record) index(from unit.UTC) int {
	i, _ := slices.BinarySearchFunc(r, from, func(v Revision, t unit.UTC) int { return cmp.Compare(v.From, t) })
	return i
}

// Dropped reports whether a half hour is too old to be in the record.
func (r Record) Dropped(from unit.UTC) bool { return len(r) >= maxHalfHours && from < r[0].From }

// Answer returns a copy of the revisions of a half hour whose figures have been added.
// If it is too old to be in the record, the figures stand for themselves, with no number.
func (r Record) Answer(f Figures) Record {
	if r.Dropped(f.From) {
		return Record{{Figures: f}}
	}
	return slices.Clone(r.Of(f.From))
}

// Changes reports whether Add would change the record.
func (r Record) Changes(f Figures, gaps Gaps) bool {
	held := r.Of(f.From)
	if len(held) == 0 {
		return f.Mean+f.Lowest+f.Disowned > 0 && !r.Dropped(f.From)
	}
	latest := held[len(held)-1]
	return !reflect.DeepEqual(latest.followedBy(f, 0, gaps), latest)
}

// Add records figures that were worked out at the given time.
func (r *Record) Add(f Figures, now unit.UTC, gaps Gaps) {
	if !r.Changes(f, gaps) {
		return
	}
	first, end := r.index(f.From), r.index(f.From+1)
	next := Revision{Figures: f, Number: 1}
	if least := gaps.least(f.From, true); least > 1 {
		next = Revision{Figures: f, Number: least, Cause: Restore, Begun: now}
	}
	if first < end {
		next = (*r)[end-1].followedBy(f, now, gaps)
		if next.Number == (*r)[end-1].Number {
			(*r)[end-1] = next
			return
		}
	}
	*r = slices.Insert(*r, end, next)
	if end-first == maxRevisions {
		*r = slices.Delete(*r, first+1, first+2)
	}
	if oldest := len(r.Of((*r)[0].From)); len(*r)-oldest >= maxHalfHours {
		*r = slices.Delete(*r, 0, oldest)
	}
}

// followedBy returns the revision raised to newer figures, or else the next revision.
func (v Revision) followedBy(f Figures, now unit.UTC, gaps Gaps) Revision {
	v.MeanDated, v.LowestDated = v.datingsOfHeld(v.MeanDated, f.Mean < v.Mean), v.datingsOfHeld(v.LowestDated, f.Lowest < v.Lowest)
	restsOn := v.Basis
	restsOn.Datings = slices.Concat(v.MeanDated, v.LowestDated)
	if cause := restsOn.outdatedBy(&f.Basis); cause != "" && (f.Mean < v.Mean || f.Lowest < v.Lowest) {
		return Revision{Figures: f, Number: max(v.Number+1, gaps.least(f.From, true)), Cause: cause, Begun: now}
	} else if cause == "" {
		f.Until = max(f.Until, v.Until)
	}
	f.Mean, f.Lowest = max(f.Mean, v.Mean), max(f.Lowest, v.Lowest)
	if least := gaps.least(f.From, f.Mean > v.Mean || f.Lowest > v.Lowest); least > v.Number {
		return Revision{Figures: f, Number: least, Cause: Restore, Begun: now}
	}
	v.Figures = f
	for _, dated := range []*[]Dating{&v.MeanDated, &v.LowestDated} {
		if slices.Equal(*dated, v.Datings) {
			*dated = nil
		}
	}
	return v
}

// datingsOfHeld returns what one figure rests on, if it is held above a newer one. Each correction is measured from there,
// and not from the last, so that small ones add up.
func (v Revision) datingsOfHeld(earlier []Dating, held bool) []Dating {
	switch {
	case !held:
		return nil
	case earlier != nil:
		return earlier
	}
	return v.Datings
}
