package fleet

import (
	"fmt"
	"slices"

	"prearm/internal/core/settlement"
	"prearm/protocol/unit"
)

// A meter's token is kept on a machine in the field, and may be stolen. Every home reads the same frequency, so a dip that rests
// on that token alone is withdrawn if the homes deny it. Its samples are kept, and an operator's import makes it an event again.

// maxUnvouched bounds Books.Unvouched. The oldest go first.
const maxUnvouched = 256

// Deny withdraws an event in which most homes saw calm, and which none has reported.
type Deny struct {
	Event settlement.Event `json:"Deny"`
}

// post is [Books.measure], for whoever sent the command.
func (s *State) post(x *Measure, c *Command) (string, *Refusal) {
	before := s.Meter.LastID
	action, refusal := s.measure(x, s.Time, s.Config.Envelope.Side)
	if token, _ := s.Config.Authorize(c.Bearer, Meter, s.Time); token.Role == Meter {
		for id := before + 1; id <= s.Meter.LastID; id++ {
			s.Unvouched = append(s.Unvouched, id)
		}
		s.Unvouched = s.Unvouched[max(len(s.Unvouched)-maxUnvouched, 0):]
	}
	return action, refusal
}

// deniable returns the unvouched events that have ended since a time.
func (b *Books) deniable(since unit.UTC) []settlement.Event {
	return slices.DeleteFunc(slices.Clone(b.Meter.EventsMeeting(settlement.Span{From: since, To: settlement.LastTime})), func(e settlement.Event) bool {
		return e.Closed || !slices.Contains(b.Unvouched, e.ID)
	})
}

func (s *State) deny(x *Deny) (string, *Refusal) {
	e := x.Event
	if !slices.Contains(s.deniable(e.Start), e) {
		return "", refuse(Conflict, "event %d has changed since the homes were asked", e.ID)
	}
	s.keepTrace(e)
	s.Meter.Deny(e)
	return fmt.Sprintf("withdrew event %d, from %v to %v, since most homes saw no dip then", e.ID, e.Start, e.End), nil
}
