package fleet

import (
	"fmt"
	"slices"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A meter's token is kept on a machine in the field, and may be stolen. Every home reads the same frequency, so a dip that rests
// on that token alone is withdrawn if the homes deny it. Its samples are kept, and an operator's import makes it an event again.

// maxDeniable bounds the events that the leader is given at once to check, and the withdrawn ones in Books.Unvouched.
const maxDeniable = 256

// Deny withdraws an event in which most homes saw calm, and which none has reported.
type Deny struct {
	Event settlement.Event `json:"Deny"`
}

// post is [Books.measure], for whoever sent the command.
func (s *State) post(x *Measure, c *Command) (string, *Refusal) {
	if refusal := s.Almanac.refuseIfFull(); refusal != nil && x.MustAgree {
		return "", refusal
	}
	defer s.tapMeter()()
	before := s.Meter.LastID
	action, refusal := s.measure(x, s.Time, s.Config.Envelope.Side)
	if token, _ := s.Config.Authorize(c.Bearer, Meter, s.Time); token.Role == Meter {
		for id := before + 1; id <= s.Meter.LastID; id++ {
			s.Unvouched = append(s.Unvouched, id)
		}
	}
	if len(s.Unvouched) > len(s.Meter.Events)+maxDeniable {
		var standing []settlement.EventID
		for _, e := range s.Meter.Events {
			if s.unvouched(e.ID) {
				standing = append(standing, e.ID)
			}
		}
		slices.Sort(standing)
		s.Unvouched = standing
	}
	if refusal == nil && x.MustAgree && !x.DryRun {
		s.vouchBy(x.Samples)
	}
	return action, refusal
}

func (b *Books) unvouched(id settlement.EventID) bool {
	_, found := slices.BinarySearch(b.Unvouched, id)
	return found
}

func (b *Books) vouch(id settlement.EventID) {
	if i, found := slices.BinarySearch(b.Unvouched, id); found {
		b.Unvouched = slices.Delete(b.Unvouched, i, i+1)
	}
}

// vouchBy takes an operator's recording as word of each event that it has a sample in.
func (b *Books) vouchBy(samples settlement.Trace) {
	for _, e := range b.Meter.EventsIn(samples) {
		b.vouch(e.ID)
	}
}

func (b *Books) mayBeDenied(e settlement.Event) bool { return !e.Closed && b.unvouched(e.ID) }

// deniable returns the latest unvouched events that have ended since a time, or that the homes' recorded calm denies.
func (b *Books) deniable(since unit.UTC) (events []Deniable) {
	for _, e := range slices.Backward(b.Meter.Events) {
		if !b.mayBeDenied(e) {
			continue
		}
		if own := (Deniable{e, b.Calms.Deny(e)}); own.InCalm || e.End >= since {
			if events = append(events, own); len(events) == maxDeniable {
				break
			}
		}
	}
	return events
}

// A Deniable is an event that the homes may yet deny. InCalm says that Books.Calms does.
type Deniable struct {
	Event  settlement.Event
	InCalm bool `json:",omitempty"`
}

func (s *State) deny(x *Deny) (string, *Refusal) {
	e := x.Event
	if now := s.Meter.Event(e.ID); now == nil || *now != e || !s.mayBeDenied(e) {
		return "", refuse(Conflict, "event %d has changed since the homes were asked", e.ID)
	}
	s.keepTrace(e)
	s.Meter.Deny(e)
	return fmt.Sprintf("withdrew event %d, from %v to %v, since most homes saw no dip then", e.ID, e.Start, e.End), nil
}
