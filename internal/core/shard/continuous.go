package shard

import (
	"prearm/internal/core/continuous"
	"prearm/internal/core/moves"
)

// beginContinuous tells the continuous planner how the shard stands, before an entry's check-ins.
func (s *Shard) beginContinuous(e *Entry) {
	setting := continuous.Setting{Assignment: &s.assignment, Time: s.log.Now, Members: s.roster.Served(), Learning: s.learning(), Holder: &s.holder, Lapses: e.Standby.Lapses}
	if s.assignment.Continuous != nil {
		setting.ForDips, setting.OfferedForDips = s.assignment.Share+s.borrowing(), s.ledger.Offered
	}
	s.continuous.Begin(setting)
}

// serveContinuous serves what a new request says of a home's continuous plan.
func (s *Shard) serveContinuous(position int) {
	c := &s.contacts[position]
	home := continuous.Home{Rating: c.rating, Leaving: c.travel.Presence() == moves.Leaving}
	if a := s.ledger.Account(position); !a.Switched && s.request.Continuous.Product != 0 {
		home.Most = c.service().most()
		home.InForce, home.Planned = a.Ceiling().Watts, max(a.Sent.Curve.Watts, a.Holding.Watts)
	}
	c.next = s.continuous.CheckIn(position, &s.request, home, c.next)
}
