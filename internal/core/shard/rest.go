package shard

// AllOthers names a [Neighbour] that is the sum of the other shards. No shard has that id.
const AllOthers ID = 0

// AtRest reports whether time alone can change nothing that the shard reports: no home may hold a plan, and no loan is open.
// Such a shard needs no entry until a home, an order, an assignment or a loan comes. See journal/calls-by-node.md.
func (s *Shard) AtRest() bool {
	return s.ledger.AtRest() && s.continuous.AtRest() && (s.roster.Served() == 0 || s.silent()) && !s.learning() && len(s.suspects) == 0 &&
		s.away()+s.holder.AtStake == 0 && s.loans.borrowed().outstanding == 0 && !s.loans.recalling
}

// lendable reports whether the shard has a share that it would lend, if its homes could not fill it.
func (s *Shard) lendable() bool { return s.roster.Len() > 0 && s.assignment.Share > 0 }
