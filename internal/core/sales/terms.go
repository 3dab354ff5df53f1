package sales

import (
	"slices"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// MaxChanges bounds the steps of a part on each side of a crossing.
const MaxChanges = 256

// Terms are all that an event's score takes from the ledger.
type Terms struct {
	// Duty has the fleet's product and its total at the crossing.
	Duty
	// Source is that of the crossing, unless any of the event's time is only assumed.
	Source Source `json:",omitempty"`
	// MayExcuse says that plans from a time that is only assumed may have lasted into the event. A forgotten sale could then lower its error.
	MayExcuse bool `json:",omitempty"`
	// MayExcuseExcess says that responses under such plans may have, from an earlier dip. Those can only excuse too much power.
	MayExcuseExcess bool   `json:",omitempty"`
	Parts           []Part `json:",omitempty"`
	// Overrun says that the sales changed too often in the event, and that the last changes are left out.
	Overrun bool `json:",omitempty"`
}

// A Part is the regions of one group that sold the same products as each other throughout an event.
// Only they can stand in for each other, so each part is scored by itself.
type Part struct {
	// Regions is empty if the part is the whole fleet.
	Regions []string `json:",omitempty"`
	Steps   []Step
}

// A Step is what a part has sold from one time until the next step. The first has no times.
type Step struct {
	// Armed is when the last plan of the earlier steps has ended.
	From, Armed unit.UTC `json:",omitempty"`
	// Duties has one for each product and endurance.
	Duties []Duty `json:",omitempty"`
}

// Share returns the sum of the step's duties.
func (s Step) Share() (share unit.Watts) {
	for _, d := range s.Duties {
		share += d.Watts
	}
	return share
}

// Terms returns those of an event from its crossing to its end, into which responses may have lasted that began since a time.
func (h History) Terms(since, crossing, end unit.UTC) Terms {
	all := slices.Collect(h.Between(since.Add(-contract.MaxLease), max(crossing, end)+1))
	at := slices.IndexFunc(all, func(s Stretch) bool { return s.To > crossing })
	t := Terms{Duty: all[at].duty(), Source: all[at].Source}
	if t.Source == Declared && t.Endurance == 0 || slices.ContainsFunc(all[at:], func(s Stretch) bool { return s.Source == Assumed }) {
		t.Source = Assumed
	}
	assumedAt := func(t unit.UTC) bool {
		return slices.ContainsFunc(all[:at], func(s Stretch) bool { return s.Source == Assumed && h.plansEnd(s.To) > t })
	}
	t.MayExcuse, t.MayExcuseExcess = assumedAt(crossing), assumedAt(since)
	groups := partition(all[at:])
	first := at
	for first > 0 && h.plansEnd(all[first].From) > since && h.vouchesFor(all[first-1], all[first]) && (len(groups) == 1 || all[first-1].ByRegion()) {
		if all[first-1].Source == Assumed && !all[first-1].asksTheSame(all[first]) && h.plansEnd(all[first].From) > crossing {
			t.Source = Assumed // the change may repeat a forgotten one, whose lease of grace is over
		}
		first--
	}
	for _, regions := range groups {
		steps := h.steps(all[first:], regions)
		later := len(steps)
		for later > 1 && steps[later-1].From > crossing {
			later--
		}
		t.Overrun = t.Overrun || len(steps)-later >= MaxChanges
		steps = steps[max(later-1-MaxChanges, 0):min(later+MaxChanges, len(steps))]
		steps[0].From, steps[0].Armed = 0, 0
		t.Parts = append(t.Parts, Part{regions, steps})
	}
	return t
}

// vouchesFor reports whether homes may be taken to have held a stretch's plans when the next began.
// One that is only assumed excuses nothing, unless the log has its end.
func (h History) vouchesFor(s, next Stretch) bool {
	if s.Source != Assumed || s.asksTheSame(next) {
		return len(s.Sales) > 0
	}
	logged := h.Logged().At(next.From)
	return !logged.asksTheSame(s) && logged.Product == next.Product && logged.Total() == next.Total()
}

// steps returns what some regions sold in some stretches, or all regions if none is given.
func (h History) steps(stretches []Stretch, regions []string) (steps []Step) {
	for _, s := range stretches {
		var duties []Duty
		if regions == nil {
			duties = pool(nil, s.Sales)
		}
		for _, region := range regions {
			duties = pool(duties, s.In(region))
		}
		if n := len(steps); n == 0 || !slices.Equal(steps[n-1].Duties, duties) {
			steps = append(steps, Step{s.From, h.plansEnd(s.From), duties})
		}
	}
	return steps
}

// partition returns the regions of each part, or one nil if the fleet is scored as a whole.
// A region is in the first part that it differs from at no time at which both have a sale.
func partition(stretches []Stretch) (parts [][]string) {
	var regions []string
	seen := make(map[string]bool)
	for _, s := range stretches {
		if !s.ByRegion() {
			return [][]string{nil}
		}
		for i := range s.Sales {
			if region := s.Sales[i].Region; !seen[region] {
				regions, seen[region] = append(regions, region), true
			}
		}
	}
	for _, region := range regions {
		i := slices.IndexFunc(parts, func(part []string) bool {
			return !slices.ContainsFunc(stretches, func(s Stretch) bool { return s.parts(region, part) })
		})
		if i < 0 {
			i, parts = len(parts), append(parts, nil)
		}
		parts[i] = append(parts[i], region)
	}
	if len(parts) < 2 {
		return [][]string{nil}
	}
	return parts
}

// parts reports whether a region sells another product, or in another group, than the first of some others that sells any.
func (s Stretch) parts(region string, others []string) bool {
	own := s.In(region)
	for _, other := range others {
		if theirs := s.In(other); len(own) > 0 && len(theirs) > 0 {
			return own[0].Product != theirs[0].Product || own[0].Group != theirs[0].Group
		}
	}
	return false
}

// Same reports whether two terms ask for the same on the same word, allowing for times that later readings of the clocks have sharpened.
func (t Terms) Same(other Terms) bool {
	near := func(a, b unit.UTC) bool { return a.Sub(b).Abs() <= time.Second }
	alike := t.Source == other.Source && t.MayExcuse == other.MayExcuse && t.MayExcuseExcess == other.MayExcuseExcess
	return alike && t.Duty == other.Duty && t.Overrun == other.Overrun && slices.EqualFunc(t.Parts, other.Parts, func(a, b Part) bool {
		return slices.Equal(a.Regions, b.Regions) && slices.EqualFunc(a.Steps, b.Steps, func(a, b Step) bool {
			return near(a.From, b.From) && near(a.Armed, b.Armed) && slices.Equal(a.Duties, b.Duties)
		})
	})
}

// PartOf returns the place of a region's part, or -1 if it is in none.
func (t Terms) PartOf(region string) int {
	return slices.IndexFunc(t.Parts, func(p Part) bool { return slices.Contains(p.Regions, region) })
}

// At returns the part's duty at a time. If it had sold nothing by then, that is no watts of the product that it sold next.
func (p Part) At(t unit.UTC) Duty {
	steps := p.Steps
	for len(steps) > 1 && steps[1].From <= t {
		steps = steps[1:]
	}
	if i := slices.IndexFunc(steps, func(s Step) bool { return len(s.Duties) > 0 }); i >= 0 {
		return Duty{steps[i].Duties[0].Product, steps[i].Duties[0].Endurance, steps[0].Share()}
	}
	return Duty{}
}
