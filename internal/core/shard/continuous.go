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
	if !c.benched() && !s.ledger.Account(position).Switched {
		home.Most = c.rated(false).most
	}
	c.next = s.continuous.CheckIn(position, &s.request, home, c.next)
}
