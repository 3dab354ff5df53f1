package fleet

import (
	"maps"

	"prearm/internal/core/handover"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Rollout is how far the contract that is due has come into force.
//
// Shards get assignments at different times, so one that grew while another had yet
// to shrink would overshoot both contracts (promise 5). Every change therefore
// first assigns the lesser of the two, and grows in full only when all have shrunk.
// Running responses cannot be cut. While only those are left, others grow by all but their excess.
type Rollout struct {
	// Revision numbers Ordered.
	Revision uint64
	// Due is what the schedule has asked for since the given time.
	Since unit.UTC
	Due   contract.Contract
	// Ordered is what shards are told.
	Ordered contract.Contract
	// Limit and CoverLimit hold the shares and covers that bound the plans in force.
	Limit      map[string]unit.Watts
	CoverLimit map[string]int `json:",omitempty"`
	Shrinking  bool
	// Relearning says that no shard may raise a share, even within Ordered, until all have shrunk.
	Relearning bool `json:",omitempty"`
}

func (r Rollout) begin(due contract.Contract, now unit.UTC) Rollout {
	r.Revision++
	r.Since = now
	r.Due = due
	r.Ordered = r.Ordered.Within(due)
	r.Shrinking = true
	return r
}

// relearn begins an epoch in which the shards have forgotten who lent what.
func (r Rollout) relearn(now unit.UTC) Rollout {
	r.Revision++
	r.Since = now
	r.Shrinking = true
	r.Relearning = true
	return r
}

// minGrowthPercent of the contract is the least that is worth a revision.
const minGrowthPercent = 1

// room returns by how much the shares may grow, while shards hold the given excess beyond what is ordered.
// It is zero if that is too little to order.
func (r Rollout) room(excess unit.Watts) unit.Watts {
	room := r.Due.Total() - r.Ordered.Total() - excess
	if !r.Shrinking || r.Relearning || room <= r.Due.Total().Percent(minGrowthPercent) {
		return 0
	}
	return room
}

// grow gives each region whose share is to rise its part of the room.
func (r Rollout) grow(room unit.Watts) Rollout {
	// In parts per thousand, since multiplying two powers can overflow.
	part := 1000 * room / (r.Due.Total() - r.Ordered.Total())
	r.Revision++
	r.Ordered.Shares, r.Limit = maps.Clone(r.Ordered.Shares), maps.Clone(r.Limit)
	for region, share := range r.Ordered.Shares {
		r.Ordered.Shares[region] = share + (r.Due.Shares[region]-share)*part/1000
		r.Limit[region] = max(r.Limit[region], r.Ordered.Shares[region])
	}
	return r
}

// awaitsStatic reports whether the static product is due, and droop is still ordered.
func (r Rollout) awaitsStatic() bool {
	return r.Shrinking && !r.Relearning && r.Due.Product == contract.Static && r.Ordered.Product == contract.Droop
}

// turnStatic orders the static product, at shares from [Config.staticShares].
func (r Rollout) turnStatic(shares map[string]unit.Watts) Rollout {
	r.Revision++
	r.Ordered.Product = contract.Static
	ordered := maps.Clone(r.Ordered.Shares)
	for region, share := range ordered {
		ordered[region] = min(share, max(0, shares[region]))
	}
	r.Ordered.Shares = ordered
	return r
}

func (r Rollout) finish() Rollout {
	if r.Relearning || !r.Ordered.Equal(r.Due) {
		r.Revision++
	}
	r.Relearning = false
	r.Shrinking = false
	r.Ordered = r.Due
	r.Limit = r.Due.Shares
	r.CoverLimit = r.Due.Covers
	return r
}

// BorrowLimit returns the most that a region may be covering for others.
func (r Rollout) BorrowLimit(region string) unit.Watts {
	return r.Limit[region].Percent(contract.Contract{Covers: r.CoverLimit}.Cover(region))
}

// Shrunk reports whether a shard has come within the fleet config's assignment.
func (c *Config) Shrunk(s *shard.Summary) bool { return s.Shrunk && c.isCurrent(s) }

// NextStep returns the step of the rollout that the summaries of all the shards allow, or nil.
func (c *Config) NextStep(summaries []shard.Summary) *Advance {
	shrunk, excess := true, unit.Watts(0)
	for i := range summaries {
		s := &summaries[i]
		if !s.PlansFit || !c.isCurrent(s) {
			return nil
		}
		shrunk = shrunk && s.Shrunk
		excess = min(excess+s.Excess, c.Rollout.Due.Total()) // a step that no droop line covers has no bound
	}
	if shrunk {
		return &Advance{Shrunk: c.Rollout.Revision}
	}
	if c.Rollout.awaitsStatic() && excess < c.Rollout.Due.Total() { // a greater excess would leave the others nothing
		if shares := c.staticShares(summaries); shares != nil {
			return &Advance{PlansFit: c.Rollout.Revision, Static: shares}
		}
	}
	if c.Rollout.room(excess) > 0 {
		return &Advance{PlansFit: c.Rollout.Revision, Excess: excess}
	}
	return nil
}

// staticShares returns the shares at which regions may turn static, while droop responses outlast the change.
// It returns nil if no shares are safe.
//
// Each shard then either stays under the droop line of the budget that it has in use, or has come down to
// its static limit. So that limit is the shard's part of the new contract, in proportion to the budget in
// use. At every frequency, any mix of the two kinds of shard is then under one contract or the other (promise 5).
//
// A loan adds to the limit in full, so the share is cut in its place. A lender may go on lending until it hears of
// this step, so the cut allows for the most that the shard could borrow.
func (c *Config) staticShares(summaries []shard.Summary) map[string]unit.Watts {
	var inUse unit.Watts
	lentTo := map[shard.ID]unit.Watts{}
	for i := range summaries {
		s := &summaries[i]
		inUse += s.Assignment.Share + s.Excess
		for _, loan := range s.Loans {
			if loan.Lender == s.Shard {
				lentTo[loan.Borrower] += loan.Outstanding()
			}
		}
	}
	shares := maps.Clone(c.Rollout.Ordered.Shares)
	for i := range summaries {
		s := &summaries[i]
		own := s.Assignment.Share + s.Excess
		borrowable := min(s.Assignment.Share.Percent(s.Assignment.Cover), inUse-own)
		loans := max(lentTo[s.Shard], borrowable)
		share := handover.Portion(c.Rollout.Due.Total(), own+loans, inUse) - loans
		// A borrower that has also lent may have no share left to cut.
		if share < 0 || s.Lent > 0 && lentTo[s.Shard] > 0 {
			return nil
		}
		region, _ := c.Topology.RegionOf(s.Shard)
		shares[region.Name] = min(shares[region.Name], share*unit.Watts(len(region.Shards)))
	}
	return shares
}

func (c *Config) isCurrent(s *shard.Summary) bool {
	return s.Assignment.Epoch == c.Epoch && s.Assignment.Revision == c.Rollout.Revision
}

// ChangeDue reports whether the schedule asks for a change that has not begun.
func (c *Config) ChangeDue(now unit.UTC) bool { return !c.Schedule.At(now).Equal(c.Rollout.Due) }
