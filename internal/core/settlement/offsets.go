package settlement

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"prearm/internal/core/filing"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// Where no meter read a node's clock, all the homes that had the time from it share its error. So that error is solved for once,
// from the shapes of most of their reports, and then dates each of them, whatever its own sensor read (promise 10).

const (
	// maxVotes bounds what one home says of its clocks in one statement.
	maxVotes = 32
	// MaxOffsets bounds those of one shard's cut.
	MaxOffsets = 64
)

// An Offset is how far an era's time was from the trace's during one event.
type Offset struct {
	Era   checkin.Era
	Event EventID
	// A timestamp in Told is on the trace at its own time plus one in By.
	Told, By Span
	// Shard is the one whose homes agreed on it. Shards with one leader share an era.
	Shard shard.ID `json:",omitempty"`
}

// Offsets are of any eras and events.
type Offsets []Offset

// A Guest is a home whose record in an event is one shard's, though another saved a poorly dated report of it from about then.
type Guest struct {
	Home  checkin.DeviceID
	Event EventID
	Shard shard.ID // that has the record
}

// Guests are in order of home.
type Guests []Guest

// Sort puts them so.
func (all Guests) Sort() {
	slices.SortStableFunc(all, func(a, b Guest) int { return cmp.Compare(a.Home, b.Home) })
}

// hostOf returns the shard that has a home's record in an event, given one that saved a report of it.
func (all Guests) hostOf(home checkin.DeviceID, event EventID, savedIn shard.ID) shard.ID {
	for i := sort.Search(len(all), func(i int) bool { return all[i].Home >= home }); i < len(all) && all[i].Home == home; i++ {
		if all[i].Event == event {
			return all[i].Shard
		}
	}
	return savedIn
}

// offsetsOf returns those by which the statements placed a report.
func (p *Placer) offsetsOf(f *filing.Filed) Offsets {
	if p.SavedIn == nil || len(p.around.Offsets) == 0 {
		return p.around.Offsets
	}
	savedIn := p.SavedIn(f)
	return slices.DeleteFunc(slices.Clone(p.around.Offsets), func(o Offset) bool {
		return o.Shard != 0 && o.Shard != p.around.Guests.hostOf(f.Device, o.Event, savedIn)
	})
}

// For returns a shard's own, and its partners' where it has none. A statement takes those for the other events in its movers' histories.
func (all Offsets) For(id shard.ID, partners []shard.ID) Offsets {
	return slices.DeleteFunc(slices.Clone(all), func(o Offset) bool {
		own := func(other Offset) bool { return other.Shard == id && other.Era == o.Era && other.Event == o.Event }
		return o.Shard != 0 && o.Shard != id && (!slices.Contains(partners, o.Shard) || slices.ContainsFunc(all, own))
	})
}

// UpdatedBy returns them with newer ones in the place of those of the same events.
func (all Offsets) UpdatedBy(newer Offsets) Offsets {
	outdated := func(o Offset) bool {
		return slices.ContainsFunc(newer, func(n Offset) bool { return n.Event == o.Event })
	}
	return append(slices.DeleteFunc(slices.Clone(all), outdated), newer...)
}

// UpdateOffsets takes newer offsets, with their guests, in the place of those of the same events.
func (s *Surroundings) UpdateOffsets(newer *Surroundings) {
	outdated := func(g Guest) bool {
		return slices.ContainsFunc(newer.Offsets, func(n Offset) bool { return n.Event == g.Event })
	}
	s.Offsets, s.Guests = s.Offsets.UpdatedBy(newer.Offsets), append(slices.DeleteFunc(slices.Clone(s.Guests), outdated), newer.Guests...)
	s.Guests.Sort()
}

// A vote is one home's report, by one era's time. Unless event is zero, its shape puts it there, and its time needs an offset in by.
type vote struct {
	home  checkin.DeviceID
	told  checkin.Moment
	event EventID
	by    Span
}

// appendVotes appends those of one home. Only a report of a whole dip has one, and only for a clock that leaves its event in doubt.
func (p *Placer) appendVotes(votes []vote, placements []Placement) []vote {
	most := len(votes) + maxVotes
	for i := range placements {
		this := &placements[i]
		r := &this.Report
		if !this.date.loose || r.Crossing == 0 || !whole(r) {
			continue
		}
		for _, told := range append([]checkin.Date{r.Date()}, r.Dating.Others...) {
			if len(votes) == most || told.Uncertainty > dateMargin || Span(p.times.Locate(told.Moment).Range).length() <= sharpShape {
				continue
			}
			v := vote{home: this.Device, told: told.Moment}
			if o, found := this.onlyLike(); found {
				v.event, v.by = o.event, o.crossing.widened(told.Uncertainty).shifted(-told.Time.Sub(0))
			}
			votes = append(votes, v)
		}
	}
	return votes
}

// onlyLike returns the one option that a report's whole shape fits. One sensor's depth proves nothing, but most homes' do.
func (p *Placement) onlyLike() (only option, found bool) {
	for _, o := range p.options {
		if o.unlike {
			continue
		} else if found {
			return only, false
		}
		only, found = o, true
	}
	return only, found && only.event != 0
}

func whole(r *checkin.Report) bool { return !r.LateStart && !r.EarlyEnd && r.Merged == 0 }

// Offsets returns those on which the homes agree. The records should then be folded again, with these in their [Surroundings].
func (t *Tally) Offsets() (offsets Offsets) {
	byEra := map[checkin.Era][]vote{}
	for _, v := range t.votes {
		byEra[v.told.Era] = append(byEra[v.told.Era], v)
	}
	for _, era := range slices.Sorted(maps.Keys(byEra)) {
		votes, byEvent := byEra[era], map[EventID][]Span{}
		slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.told.Time, b.told.Time) })
		for _, v := range votes {
			byEvent[v.event] = append(byEvent[v.event], v.by)
		}
		for _, dip := range t.revision.Around.Dips {
			if spans := byEvent[dip.Event]; len(spans) > 0 {
				delete(byEvent, dip.Event)
				by, stay := median(spans), dip.Stay.widened(edgeMargin)
				if o := (Offset{Era: era, Event: dip.Event, Told: Span{stay.From - by.To, stay.To - by.From}, By: by}); o.carriedBy(votes) {
					offsets = append(offsets, o)
				}
			}
		}
	}
	distance := func(o Offset) time.Duration { return (o.Told.From + o.By.To).Sub(t.revision.Event.Start).Abs() }
	slices.SortStableFunc(offsets, func(a, b Offset) int { return cmp.Compare(distance(a), distance(b)) })
	return offsets[:min(len(offsets), MaxOffsets)]
}

// median returns the span from the middle start to the middle end.
func median(spans []Span) (middle Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(b.From, a.From) })
	middle.From = spans[len(spans)/2].From
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.To, b.To) })
	middle.To = spans[len(spans)/2].To
	return middle
}

// carriedBy reports whether most of the homes that it would date agree with it, even with any one left out (promise 8).
// The votes are its era's, in order of time.
func (o Offset) carriedBy(votes []vote) bool {
	from, to := bounds(votes, o.Told, func(v vote) Span { return Span{v.told.Time, v.told.Time} })
	all, inFavour := map[checkin.DeviceID]bool{}, map[checkin.DeviceID]bool{}
	for _, v := range votes[from:to] {
		if all[v.home] = true; v.event == o.Event && v.by.meets(o.By) {
			inFavour[v.home] = true
		}
	}
	return 2*(len(inFavour)-1) > len(all)-1
}

// narrowed cuts a loose date to what its offsets allow, if they are all of one event. A mover's history may have one from each of its shards.
// It stays loose, so a false trip beside an event stays out of it.
func (p *Placer) narrowed(d date) date {
	applies := func(o Offset) bool { return o.Era == d.told.Era && o.Told.Holds(d.told.Time) }
	offsets := p.offsets
	i := slices.IndexFunc(offsets, applies)
	if !d.loose || i < 0 {
		return d
	}
	by := offsets[i].By
	for _, o := range offsets[i+1:] {
		if !applies(o) {
			continue
		} else if o.Event != offsets[i].Event {
			return d
		}
		by = by.Hull(o.By)
	}
	allowed := by.shifted(d.told.Time.Sub(0)).widened(d.told.Uncertainty)
	if !d.meets(allowed) {
		return d
	}
	if d.Span = d.overlap(allowed); d.best != 0 && (d.best != d.told.Time || !d.Holds(d.best)) {
		d.best = d.nearest(((allowed.From + allowed.To) / 2).Add(sensorLag))
	}
	return d
}

// TakeOffsets lets reports be placed as an event's latest revision did, unless the event has moved since.
func (s *Surroundings) TakeOffsets(r *Revision) {
	stands := slices.ContainsFunc(s.meeting(r.Event.stay()), func(d Dip) bool { return d.Event == r.Event.ID && d.Stay.From == r.Event.Start })
	if stands && !slices.ContainsFunc(s.Offsets, func(o Offset) bool { return o.Event == r.Event.ID }) {
		s.Offsets, s.Guests = append(s.Offsets, r.Around.Offsets...), append(s.Guests, r.Around.Guests...)
		s.Guests.Sort()
	}
}
