package shard

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// disownFormer disowns devices that have left. It passes over any that never came.
func (s *Shard) disownFormer(devices []checkin.DeviceID) {
	for _, id := range devices {
		if i, known := s.roster.positions.Find(id); known {
			s.disown(i)
		}
	}
}

// disown takes a member out of the books, for all the time that it was in this shard.
func (s *Shard) disown(position int) {
	m := &s.roster.members[position]
	if m.DisownedIndex != 0 {
		return
	}
	m.DisownedIndex = s.index
	for _, visit := range s.visits(position) {
		s.availability.disown(&s.timeline, &visit, s.contacts[position].mostHeld)
	}
}

// visits returns each time for which a member was here, as a membership from its coming to its going.
func (s *Shard) visits(position int) (visits []membership) {
	whole := s.roster.members[position]
	if whole.Revoked == 0 {
		whole.Revoked, whole.RevokedIndex = s.timeline.Now, s.index
	} else if datedInGap(s.gaps, whole.RevokedIndex-1, whole.Revoked) { // unless the restore itself shut it out
		whole.Revoked = s.timeline.Now // it may have been in the floor until the repeat, which only its index dates
	}
	if t := s.contacts[position].travel; t.moves == 0 && t.presence != Gone {
		return []membership{whole}
	}
	for _, stay := range s.roster.stays {
		if stay.Device != whole.ID {
			continue
		}
		visit := whole
		if stay.Moves > 0 {
			visit.Index, visit.Enrolled = stay.Index, stay.Since
		} else {
			visit.RevokedIndex, visit.Revoked = stay.Index, unit.LastUTC
		}
		// The previous format kept no departures, so one of its visits may seem to last through the next.
		if i := slices.IndexFunc(s.departures, func(d Stay) bool { return d.Device == whole.ID && d.Moves == stay.Moves }); i >= 0 {
			visit.RevokedIndex, visit.Revoked = s.departures[i].Index, s.departures[i].Since
		}
		if last := len(visits) - 1; last >= 0 && visits[last].RevokedIndex > visit.Index {
			visits[last].RevokedIndex, visits[last].Revoked = visit.RevokedIndex, visit.Revoked
		} else {
			visits = append(visits, visit)
		}
	}
	return visits
}
