package fleet

import (
	"maps"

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
	switch {
	case shrunk:
		return &Advance{Shrunk: c.Rollout.Revision}
	case c.Rollout.room(excess) > 0:
		return &Advance{PlansFit: c.Rollout.Revision, Excess: excess}
	default:
		return nil
	}
}

func (c *Config) isCurrent(s *shard.Summary) bool {
	return s.Assignment.Epoch == c.Epoch && s.Assignment.Revision == c.Rollout.Revision
}

// ChangeDue reports whether the schedule asks for a change that has not begun.
func (c *Config) ChangeDue(now unit.UTC) bool { return !c.Schedule.At(now).Equal(c.Rollout.Due) }
