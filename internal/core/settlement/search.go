package settlement

import (
	"cmp"
	"slices"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A Search looks through all of a shard's reports, a page at a time, for those that an event's records miss.
type Search struct {
	*Tally
	// voters gives each device's place in missing.
	voters map[checkin.DeviceID]int
	// polls has one for each other event in which reports are dated. That of event zero is for all other times.
	polls map[EventID]*poll
}

// A poll asks the devices with missing records whether their event truly was at some other time.
type poll struct {
	// votes has one for each device (promise 8). It is +1 if a report from then has the event's shape,
	// and otherwise -1 if one has the shape of the event that the trace shows then.
	votes []int8
	// earliest is the first time that those reports give.
	earliest unit.UTC
}

// lost asks for over four to one, since a few liars must not turn an honest home's doubt into a missing record.
func (p *poll) lost() bool {
	var inFavour, against int
	for _, vote := range p.votes {
		inFavour, against = inFavour+int(max(vote, 0)), against+int(max(-vote, 0))
	}
	return against > 4*inFavour
}

// Search returns a search, if the event may have been at any time. That is so unless the
// live meter saw it, or the records that fit it are as many as those that are missing.
func (t *Tally) Search() *Search {
	if t.revision.Basis == Measured || t.fitting >= len(t.missing) {
		return nil
	}
	s := &Search{t, make(map[checkin.DeviceID]int, len(t.missing)), map[EventID]*poll{}}
	for voter, device := range t.missing {
		s.voters[device] = voter
	}
	return s
}

// Add looks at one page. A report is passed over if its date puts it in an event that the live meter saw, or whose shape it has too,
// or that is beyond the horizon.
func (s *Search) Add(page *shard.Extract) {
	placer := NewPlacer(s.revision.Around, page)
	for i := range page.Reports {
		r := &page.Reports[i].Report
		voter, missing := s.voters[page.Reports[i].Device]
		if !missing {
			continue
		}
		when := placer.dateOf(r).widened(dateMargin + timeMargin)
		others := placer.look(when)
		if anyMeets(placer.around.Beyond, when) || slices.ContainsFunc(others, func(d Dip) bool { return d.Live }) {
			continue
		}
		var datedIn EventID
		if len(others) > 0 && others[0].Event == others[len(others)-1].Event && dated(r) {
			datedIn = others[0].Event
		}
		switch ours, theirs := fitsAny(r, s.dips), fitsAny(r, others); {
		case ours && !theirs:
			p, told := s.poll(datedIn), max(r.Crossing, r.Dating.NotBefore.Time)
			p.votes[voter], p.earliest = +1, min(p.earliest, told)
		case theirs && !ours && datedIn != 0:
			p := s.poll(datedIn)
			p.votes[voter] = cmp.Or(p.votes[voter], -1)
		}
	}
	s.Reach = s.Reach.Hull(placer.Reach)
}

func (s *Search) poll(e EventID) *poll {
	if s.polls[e] == nil {
		s.polls[e] = &poll{votes: make([]int8, len(s.missing)), earliest: endOfTime}
	}
	return s.polls[e]
}

// Finish has the tally make the records for which it found a report unplaced, if they outnumber those whose reports fit
// where the event is. Fewer are false trips, and those that lost a poll are of faulty sensors.
// If the records depend on what it found, it returns the earliest time that those reports give.
func (s *Search) Finish() (earliest unit.UTC, needed bool) {
	found, believed := map[checkin.DeviceID]bool{}, map[checkin.DeviceID]bool{}
	earliest = endOfTime
	for _, p := range s.polls {
		lost := p.lost()
		for voter, vote := range p.votes {
			if vote <= 0 {
				continue
			}
			found[s.missing[voter]], earliest = true, min(earliest, p.earliest)
			if !lost {
				believed[s.missing[voter]] = true
			}
		}
	}
	if len(believed) > s.fitting {
		s.elsewhere = believed
	}
	return earliest, len(found) > s.fitting
}
