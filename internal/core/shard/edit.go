package shard

import (
	"cmp"

	"prearm/internal/core/directive"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func (s *Shard) edit(e *directive.Edit, at unit.UTC) {
	for _, id := range e.Devices {
		i, ok := s.roster.Find(id)
		if !ok {
			continue
		}
		c := &s.contacts[i]
		if e.Retag && s.roster.Name(i) != "" && len(e.Tags) <= roster.MaxTagBytes {
			s.roster.SetTags(i, e.Tags)
		}
		if e.Rating > 0 && e.Rating <= checkin.MaxWatts && c.rating != 0 && (e.MayRaise || e.Rating <= s.roster.Rating(i)) {
			s.setService(i, at, func(v *service) { v.rating = e.Rating })
		}
		if (e.Remove || e.Return) && c.rating != 0 {
			s.setService(i, at, func(v *service) { v.removed = e.Remove })
		}
		if e.Forget && (c.rating == 0 || c.travel.Presence() == moves.Leaving) { // after a loss, the shard may have yet to release it again
			s.setService(i, at, func(v *service) { v.removed = false })
			s.roster.Forget(i)
			c.about = about{}
		}
	}
}

// rated returns a member with the rating that the operator last gave it.
func (s *Shard) rated(position int) roster.Member {
	m := s.roster.Member(position)
	m.Rating = cmp.Or(s.contacts[position].about.limit, m.Rating)
	return m
}
