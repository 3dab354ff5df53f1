package fleet

import (
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Rollout is how far the contract that is due has come into force.
//
// Shards get assignments at different times, so one that grew while another had yet
// to shrink would overshoot both contracts (promise 5). Every change therefore
// first assigns the lesser of the two, and grows only when all have shrunk.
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
func (c *Config) Shrunk(s *shard.Summary) bool {
	return s.Shrunk && s.Assignment.Epoch == c.Epoch && s.Assignment.Revision == c.Rollout.Revision
}

// Overdue reports whether the schedule asks for a change that has not begun.
func (c *Config) Overdue(now unit.UTC) bool { return !c.Schedule.At(now).Equal(c.Rollout.Due) }
