package shard

import (
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Agents of release 0.1.0 get no share of what they would answer wrongly, and play no test: see [admission.OldAgentServes].

// runsEarlierAgent reports whether a home runs that of 0.2.0, which plays no test either.
func (s *Shard) runsEarlierAgent(position int) bool {
	return admission.EarlierAgent(s.roster.Label(position).Program)
}

// mostNamedAgents is how many of them a summary names.
const mostNamedAgents = 5

// namedOldAgents returns the names of the first few that hold a plan.
func (s *Shard) namedOldAgents() (names []string) {
	for _, position := range s.readings.OldAgents(mostNamedAgents) {
		names = append(names, s.roster.Name(position))
	}
	return names
}

// unknownAgents counts the devices that serve a line with the basic protocol, and name no program. The first release's
// agent sends no more than that, and so may any sound firmware. It keeps a line's response through a rest.
func (s *Shard) unknownAgents() (n int) {
	if p := &s.assignment.Terms.Product; !p.Basic() || p.Shape != plan.Line || s.ledger.Sure <= s.readings.Sum(s.ledger.Now.Slow).Homes {
		return 0
	}
	for i := range s.contacts {
		if s.roster.Label(i).Program == "" && s.ledger.Account(i).Sure() && !s.readings.Has(i) {
			n++
		}
	}
	return n
}

// measuredDraw returns the draw in a request's telemetry. An old agent that cannot read its equipment repeats its last
// reading, and an owner who has opted out hides that it cannot. Like any other, it then counts for nothing.
func measuredDraw(q *checkin.Request, a *about) unit.Watts {
	if a.oldAgent && q.Telemetry.Delivered == 0 && (a.reason == checkin.EquipmentFault || a.reason == checkin.OptedOut || a.reason == checkin.NoReadings) {
		return 0
	}
	return q.Telemetry.Draw
}
