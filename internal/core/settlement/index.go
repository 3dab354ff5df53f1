package settlement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// A report belongs where its home's whole history puts it, whoever asks (promise 10). For nearly every report the ten minutes
// round it say as much, so a reader begins with that window. A report whose date is wider is looked up in the history: it may be a
// copy of one that was saved long ago, or the home may have answered the other dips that it fits. See journal/placing-index.md.

const (
	// Context is how far round its time a reader takes a home's other reports.
	Context = 10 * time.Minute
	// A cut keeps findings for at most maxFindings homes, and adds at most maxAdded reports for each. The rest stay unplaced.
	// Those that take a report away are all kept.
	maxFindings, maxAdded = 1024, 64
)

// Doubts are the homes whose histories must be read, and the times that their wide reports can be of.
type Doubts struct {
	homes map[checkin.DeviceID]bool
	Span  Span
}

// Note takes in a report if only its home's history can place it, and reports whether that is so. That of a home
// which has moved is in several shards, so one shard's window places only its good dates.
func (d *Doubts) Note(p *Placement, moved bool) (doubted bool) {
	if doubted = p.wide || moved && p.date.loose && p.Report.Merged == 0; doubted {
		d.add(p.Device, p.date.Span)
	}
	return doubted
}

func (d *Doubts) add(home checkin.DeviceID, when Span) {
	if d.homes == nil {
		d.homes, d.Span = map[checkin.DeviceID]bool{}, when
	}
	d.homes[home], d.Span = true, d.Span.Hull(when)
}

// Homes returns them in order.
func (d *Doubts) Homes() []checkin.DeviceID { return slices.Sorted(maps.Keys(d.homes)) }

// A Finding is what a home's history says of one event, where its window says otherwise. A revision keeps it, since
// retention may delete that history first.
type Finding struct {
	Shard shard.ID // whose cut has the home's record
	Home  checkin.DeviceID
	// In and Out have the [filing.Fingerprint] of each report that is the event's after all, and of each that is not.
	In, Out []uint64 `json:",omitempty"`
	// Unplaced says that some report which is in no event may be this one's.
	Unplaced bool `json:",omitempty"`
}

// Findings are in order of home.
type Findings []Finding

// Sort puts them so.
func (all Findings) Sort() {
	slices.SortFunc(all, func(a, b Finding) int { return cmp.Compare(a.Home, b.Home) })
}

// Of returns those of one cut.
func (all Findings) Of(id shard.ID) Findings {
	return slices.DeleteFunc(slices.Clone(all), func(f Finding) bool { return f.Shard != id })
}

// place is [Placer.Place] as the revision's statement has it. It also reports whether one that is in no event may be this one's.
func (r *Revision) place(placer *Placer, home checkin.DeviceID, reports []*filing.Filed) (_ []Placement, unplaced bool) {
	placements := placer.Place(reports)
	at, found := slices.BinarySearchFunc(r.Around.Findings, home, func(f Finding, home checkin.DeviceID) int { return cmp.Compare(f.Home, home) })
	if !found {
		return placements, placer.anyMayBeIn(placements, r.Event)
	}
	finding := &r.Around.Findings[at]
	unplaced = finding.Unplaced
	for i := range placements {
		switch p, id := &placements[i], filing.Fingerprint(&placements[i].Report); {
		case slices.Contains(finding.Out, id):
			p.options = nil
			placer.decide(p)
		case slices.Contains(finding.In, id):
			p.options = slices.DeleteFunc(p.options, func(o option) bool { return o.event != r.Event.ID })
			placer.decide(p)
			unplaced = unplaced || p.Event == 0
		}
	}
	return placements, unplaced
}

// Holds reports whether the revision's statement has one of a home's reports, or a part of it. The placer must be of its surroundings and its cut.
func (r *Revision) Holds(placer *Placer, reports []*filing.Filed, one *filing.Filed) bool {
	placements, _ := r.place(placer, one.Device, reports)
	return slices.ContainsFunc(placements, func(p Placement) bool { return p.Filed == one && (p.Event == r.Event.ID || r.inherits(&p)) })
}

func (p *Placer) anyMayBeIn(placements []Placement, e Event) bool {
	for i := range placements {
		if this := &placements[i]; this.Event == 0 && p.mayBeIn(this, e) && !outOfOrder(placements, i, e) {
			return true
		}
	}
	return false
}

// A verdict is what some of a home's reports say of one event.
type verdict struct {
	home checkin.DeviceID
	// loose and good have the fingerprints of the reports that are placed in it, by the kind of their dates.
	loose, good []uint64
	unplaced    bool
	// wide holds the dates of the wide reports that are in it, or may be.
	wide Span
}

// appendDoubted appends a home's verdict, if a wide report has a part in it.
func (p *Placer) appendDoubted(verdicts []verdict, placements []Placement, e Event, unplaced bool) []verdict {
	wide := Span{endOfTime, 0}
	for i := range placements {
		if this := &placements[i]; this.wide && (this.Event == e.ID || this.Event == 0 && p.mayBeIn(this, e)) {
			wide = wide.Hull(this.date.Span)
		}
	}
	if wide.From > wide.To {
		return verdicts
	}
	v := verdictOf(placements, e, unplaced)
	v.wide = wide
	return append(verdicts, v)
}

func verdictOf(placements []Placement, e Event, unplaced bool) verdict {
	v := verdict{home: placements[0].Device, unplaced: unplaced}
	for i := range placements {
		if p := &placements[i]; p.Event == e.ID && p.date.loose {
			v.loose = append(v.loose, filing.Fingerprint(&p.Report))
		} else if p.Event == e.ID {
			v.good = append(v.good, filing.Fingerprint(&p.Report))
		}
	}
	return v
}

// A Lookup sets the histories of a tally's doubted homes against what their windows said.
type Lookup struct {
	Doubts
	event    Event
	byWindow map[checkin.DeviceID]verdict
	findings Findings
}

// Lookup returns one, unless no wide report may be the event's.
func (t *Tally) Lookup() *Lookup {
	if len(t.doubted) == 0 {
		return nil
	}
	l := &Lookup{event: t.revision.Event, byWindow: make(map[checkin.DeviceID]verdict, len(t.doubted))}
	for _, v := range t.doubted {
		l.add(v.home, v.wide)
		l.byWindow[v.home] = v
	}
	return l
}

// Add takes some homes' histories. Only the first of each home's counts.
func (l *Lookup) Add(around Surroundings, x *extract.Extract) {
	placer := NewPlacer(around, x)
	for home, reports := range ByDevice(x) {
		window, doubted := l.byWindow[home]
		if !doubted {
			continue
		}
		delete(l.byWindow, home)
		whole := verdict{unplaced: true} // if it is too long to be read, it shows no report to be the event's
		if !x.Overfull[home] {
			placements := placer.Place(reports)
			whole = verdictOf(placements, l.event, placer.anyMayBeIn(placements, l.event))
		}
		f := Finding{Home: home, In: without(window, whole.loose, whole.good), Out: without(whole, window.loose), Unplaced: whole.unplaced}
		if len(f.In) > maxAdded {
			f.In, f.Unplaced = f.In[:maxAdded], true
		}
		if len(f.In)+len(f.Out) > 0 || f.Unplaced != window.unplaced {
			l.findings = append(l.findings, f)
		}
	}
}

// without returns the fingerprints in some lists that a verdict does not have.
func without(v verdict, lists ...[]uint64) []uint64 {
	has := slices.Concat(v.loose, v.good)
	slices.Sort(has)
	return slices.DeleteFunc(slices.Concat(lists...), func(id uint64) bool {
		_, found := slices.BinarySearch(has, id)
		return found
	})
}

// Findings returns as many as a cut keeps.
func (l *Lookup) Findings() Findings {
	l.findings.Sort()
	room := maxFindings
	return slices.DeleteFunc(l.findings, func(f Finding) bool {
		room--
		return room < 0 && len(f.Out) == 0
	})
}
