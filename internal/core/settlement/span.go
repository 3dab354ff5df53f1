package settlement

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"prearm/protocol/unit"
)

// A Span is a stretch of time, both ends included.
type Span struct{ From, To unit.UTC }

// Holds reports whether t lies in the span.
func (s Span) Holds(t unit.UTC) bool { return s.From <= t && t <= s.To }

func (s Span) meets(other Span) bool { return s.From <= other.To && other.From <= s.To }

func (s Span) widened(d time.Duration) Span { return Span{s.From.Add(-d), s.To.Add(d)} }

func (s Span) length() time.Duration { return s.To.Sub(s.From) }

func (s Span) shifted(d time.Duration) Span { return Span{s.From.Add(d), s.To.Add(d)} }

// overlap returns the times in both spans. If there are none, it ends before it begins.
func (s Span) overlap(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

// nearest returns the time in the span that is nearest to t.
func (s Span) nearest(t unit.UTC) unit.UTC { return min(max(t, s.From), s.To) }

// Hull returns the least span that holds both.
func (s Span) Hull(other Span) Span { return Span{min(s.From, other.From), max(s.To, other.To)} }

// union sorts spans, and joins those that are at most gap apart.
func union(spans []Span, gap time.Duration) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To.Add(gap) {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// outermost sorts spans, and drops each that lies within an earlier one. [anyMeets] can search the rest.
func outermost(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	kept := spans[:0]
	for _, s := range spans {
		if len(kept) == 0 || s.To > kept[len(kept)-1].To {
			kept = append(kept, s)
		}
	}
	return kept
}

// outside returns what is left of one union outside another.
func outside(spans, gaps []Span) (left []Span) {
	for _, s := range spans {
		for _, gap := range spansMeeting(gaps, s) {
			if s.From < gap.From {
				left = append(left, Span{s.From, gap.From - 1})
			}
			s.From = gap.To + 1
		}
		if s.From <= s.To {
			left = append(left, s)
		}
	}
	return left
}

// anyMeets reports whether s meets one of the spans of a union.
func anyMeets(spans []Span, s Span) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].To >= s.From })
	return i < len(spans) && spans[i].meets(s)
}

// anyHolds reports whether t lies in one of the spans of a union.
func anyHolds(spans []Span, t unit.UTC) bool { return anyMeets(spans, Span{t, t}) }

// bounds returns the indexes between which lie the items that meet s. Here and
// below, a list is in order of time, and the extents of its items do not overlap.
func bounds[T any](list []T, s Span, extent func(T) Span) (from, to int) {
	from = sort.Search(len(list), func(i int) bool { return extent(list[i]).To >= s.From })
	to = sort.Search(len(list), func(i int) bool { return extent(list[i]).From > s.To })
	return from, max(from, to)
}

// meeting returns the stays that meet s.
func meeting(stays []Event, s Span) []Event {
	from, to := bounds(stays, s, Event.stay)
	return stays[from:to]
}

// splice replaces the items that meet the spans of a union with fresh ones,
// which must each meet a span. However many spans there are, an item moves once.
func splice[T any, List ~[]T](list List, spans []Span, fresh List, extent func(T) Span) List {
	first, _ := bounds(list, spans[0], extent)
	next := first
	var middle List
	for _, s := range spans {
		from, to := bounds(list, s, extent)
		_, n := bounds(fresh, s, extent)
		middle = append(middle, list[next:max(from, next)]...)
		middle = append(middle, fresh[:n]...)
		next = to
		fresh = fresh[n:]
	}
	return slices.Replace(list, first, next, middle...)
}
