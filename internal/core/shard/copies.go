package shard

import (
	"prearm/internal/core/proof"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A home that resends asks another gateway, which has not seen the request. The shard mostly has, and applying it again would
// change nothing. So a leader answers such a copy from its state, and no node proves, stores or applies it. See journal/copies.md.

// Copies are the requests that have been taken out of a batch, with their answers.
type Copies struct {
	Count   int
	places  proof.Marks
	answers Answers
}

// TakeCopies takes out of a batch, in place, each request that is its device's newest and has nothing left to store.
// It changes no state. The answers are as of the last entry, and may be given once the next is committed.
func (s *Shard) TakeCopies(batch Batch) (rest Batch, copies Copies) {
	last := s.request
	defer func() { s.request = last }()
	s.request, rest = checkin.Request{}, batch[:0]
	var room [fetchAhead]arrival
	for r, place := wire.NewReader(batch), 0; r.More(); {
		arrivals := s.locate(&r, room[:0])
		for i := range arrivals {
			if a := &arrivals[i]; a.enrolled {
				s.fetched += uint64(s.contacts[a.position].number)
			}
		}
		for i := range arrivals {
			if a := &arrivals[i]; s.isCopy(a) {
				reply := s.reply(a, Repeated)
				copies = Copies{copies.Count + 1, copies.places.With(place), copies.answers.Append(Repeated, &reply)}
			} else {
				rest = rest.Append(a.id, a.body)
			}
			place++
		}
	}
	return rest, copies
}

// isCopy reports whether [Shard.checkIn] would find a request Repeated, and store nothing. If so, it leaves it ready for [Shard.reply].
func (s *Shard) isCopy(from *arrival) bool {
	if !from.enrolled {
		return false
	}
	c, q := &s.contacts[from.position], &s.request
	if checkin.NumberOf(from.body) != c.number || c.heard == 0 || c.rating == 0 || uint64(c.number.Boot()) > s.countLimit() {
		return false
	}
	if q.Decode(from.body) != nil || !s.admits(from.position, q) || len(q.Tallies) > 0 {
		return false
	}
	if h := s.filer(from.position); q.HasReports() && (c.about.unproved || s.cabinet.LacksAny(&h, q)) {
		return false
	}
	if len(q.Reports) > 0 {
		from.saved = q.Reports[len(q.Reports)-1].Number
	}
	from.partSaved = q.Part != nil
	return true
}

// Among returns the answers to the whole batch, given those to the rest of it.
func (c *Copies) Among(rest Answers) Answers {
	if c.Count == 0 {
		return rest
	}
	all, own := make(Answers, 0, len(rest)+len(c.answers)), c.answers
	for place := 0; len(own) > 0; place++ {
		var next Answers
		if c.places.Has(place) {
			next, own = own.Cut(1)
		} else if next, rest = rest.Cut(1); len(next) == 0 {
			break // no answer may go to another's request
		}
		all = append(all, next...)
	}
	return append(all, rest...)
}
