package settlement

import (
	"slices"
	"time"

	"prearm/protocol/plan"
)

// A hole that ends just before an event may hide an earlier dip of that event, which would be in its score (promise 10).
// But every home reports every dip, in order. So the homes that have reported the event have also said whether there was one.

// longestGap is the longest hole that is taken for a gap in one recording, and not for the time between two.
// No testimony excuses such a gap (line 97 of the promise check).
const longestGap = time.Minute

// lead returns the time before the event in which an earlier stay would be part of it.
func (e Event) lead() Span { return Span{e.Shown().From, e.Start} }

// hidingLead returns the holes that reach into an event's lead.
func (h Holes) hidingLead(e Event) (holes Holes) {
	for _, hole := range spansMeeting(h, e.lead()) {
		if hole.From < e.lead().From {
			holes = append(holes, hole)
		}
	}
	return holes
}

// precedes reports whether a report that is in no event may be of a dip that lasted into an event's lead.
func (p *Placement) precedes(e Event) bool {
	ran := Span{p.date.From, p.date.To.Add(p.Report.Duration - plan.ReleaseDwell + timeMargin)}
	return p.Event == 0 && ran.meets(e.lead())
}

// A testimony counts the homes that have reported an event, and those of them that may have seen a dip in its lead.
type testimony struct{ homes, preceded int }

func (t *testimony) hear(r *Record) {
	if len(r.Reports) > 0 {
		t.homes++
		if r.preceded {
			t.preceded++
		}
	}
}

// clears reports whether there was no such dip. Fewer homes than make a [MissedDip] prove nothing either way (promise 8).
func (t testimony) clears() bool {
	return t.homes >= leastWitnesses && t.preceded < witnessesIn(t.homes)
}

// unseenLead returns the parts of the event's lead that leave it unscored. A recording is excused by the homes' testimony,
// or if the trace has no sample in the hour before it. How the samples were divided among posts plays no part.
func (r *Revision) unseenLead(t testimony) []Span {
	holes := slices.DeleteFunc(r.Around.Holes.hidingLead(r.Event), func(hole Span) bool {
		return r.Basis != Measured && (hole.length() > maxUnseen || hole.length() > longestGap && t.clears())
	})
	for i := range holes {
		holes[i] = holes[i].overlap(r.Event.lead())
	}
	return holes
}
