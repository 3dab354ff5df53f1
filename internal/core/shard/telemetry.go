package shard

import (
	"prearm/internal/core/ledger"
	"prearm/internal/core/metering"
	"prearm/internal/core/moves"
	"prearm/protocol/checkin"
)

// noteReading keeps what a request measured, if it says.
func (s *Shard) noteReading(position int, q *checkin.Request, allowed bound) {
	if !q.Telemetry.Given {
		return
	}
	c := &s.contacts[position]
	from := metering.Source{Account: s.ledger.Account(position), Rating: c.rating, Draw: measuredDraw(q, &c.about)}
	if from.OldAgent, from.EarlierAgent = s.agentOf(position); c.travel.Presence() != moves.Leaving {
		from.MostReach = allowed.most
	}
	s.readings.Note(position, q, &from, s.ledger.Now.Slow)
}

func (s *Shard) agentOf(position int) (old, earlier bool) {
	return s.contacts[position].about.oldAgent, s.runsEarlierAgent(position)
}

// sample counts the request that is being served, if it has just counted as a vote. So a chatty device cannot fill a sample.
func (s *Shard) sample(position int, a *ledger.Account) {
	c, q, floor := &s.contacts[position], &s.request, a.Floor()
	voted := max(c.voter.votedAgainstAt, c.voter.votedCalmAt) == s.ledger.Now.Fast
	if voted && !q.HasReports() && floor.Watts != 0 && q.Telemetry.Given {
		s.samples.Count(s.log.Now, floor, q.Frozen && q.Holding.Watts > 0, s.readings.Planned(position))
	}
}
