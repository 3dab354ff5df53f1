package shard

import (
	"prearm/internal/core/continuous"
	"prearm/internal/core/moves"
)

// serveContinuous serves what a new request says of a home's continuous plan.
func (s *Shard) serveContinuous(position int) {
	c := &s.contacts[position]
	home := continuous.Home{Rating: c.rating, Leaving: c.travel.Presence() == moves.Leaving}
	if !c.benched() && !s.ledger.Account(position).Switched {
		home.Most = c.rated(false).most
	}
	c.next = s.continuous.CheckIn(position, &s.request, home, c.next)
}
