package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Proposal is a schedule that takes something from some shards, and is not yet recorded as sold.
//
// A shard works without the fleet group, so one that was cut off as a smaller share was recorded would go on renewing
// the larger (promise 5). So the schedule is first proposed, and shards keep within both it and the recorded one. It is
// recorded once they and their borrowers have committed to that. Nothing grows for a proposal, so it is always safe to
// give one up. Only the fleet group may: a shard cannot know whether it was recorded.
type Proposal struct {
	Schedule contract.Schedule
	Actor    string
	Since    unit.UTC
	Epoch    uint64
}

// ProposalInDoubt reports whether a restore or an accepted loss may have forgotten that the proposal was recorded.
// It is then held until the contract is set again.
func (c *Config) ProposalInDoubt() bool { return c.Proposal != nil && c.Proposal.Epoch != c.Epoch }

// maxProposalAge is how long a proposal outlives a request that has died, unless the lease is shorter. It leaves time to try again.
const maxProposalAge = 30 * time.Second

// Proposes reports whether a schedule is the one that is proposed.
func (c *Config) Proposes(s contract.Schedule) bool {
	return c.Proposal != nil && c.Proposal.Schedule.Standing.Equal(s.Standing) && slices.Equal(c.Proposal.Schedule.StoodDown, s.StoodDown) &&
		slices.EqualFunc(c.Proposal.Schedule.Blocks, s.Blocks, func(a, b contract.Block) bool {
			return a.From == b.From && a.To == b.To && a.Product == b.Product && maps.Equal(a.Products, b.Products) && maps.Equal(a.Shares, b.Shares)
		})
}

// ProposalLapsed reports whether there is a proposal that should be given up. The clock may have been put back since it was made.
func (c *Config) ProposalLapsed(now unit.UTC) bool {
	return c.Proposal != nil && !c.ProposalInDoubt() && now.Sub(c.Proposal.Since).Abs() >= min(c.Rollout.Due.Lease, maxProposalAge)
}

// ProposalIsFresh reports whether there is a proposal that a request may still be about to record. One that is in doubt outlives its request.
func (c *Config) ProposalIsFresh(now unit.UTC) bool {
	return c.Proposal != nil && now.Sub(c.Proposal.Since).Abs() < maxProposalAge
}

func (p *Proposal) due(now Now) contract.Contract {
	other := Config{Schedule: p.Schedule}
	now.Cluster = cmp.Or(now.Cluster, p.Since)
	return other.due(now)
}

// proposed returns the contract that is due, cut down to what the proposal asks for, and [Rollout.Kept] under both.
func (c *Config) proposed(now Now) (least contract.Contract, kept map[string]unit.Watts) {
	due := c.Proposal.due(now)
	return c.Rollout.withinBoth(due), c.Rollout.watts().Within(due).Shares
}

// HeldAt is [Config.At], with no more due or ordered than a proposal allows.
func (c *Config) HeldAt(now Now) *Config {
	if c = c.At(now); c.Proposal == nil {
		return c
	}
	least, kept := c.proposed(now)
	held, begun := *c, c.Rollout.begin(least, c.Proposal.Since)
	if held.Rollout.Ordered = begun.Ordered; begun.Turns.Mixed {
		held.Rollout.Kept, held.Rollout.TurnedAt = kept, begun.TurnedAt
	}
	due := &held.Rollout.Due
	due.Shares, due.Product, due.Products = least.Shares, least.Product, least.Products
	return &held
}

// ShownAt is [Config.HeldAt] as users see it. What is due is the lesser of the two contracts, even where
// a region is ordered less until others have made room in its new product.
func (c *Config) ShownAt(now Now) *Config {
	shown := *c.HeldAt(now)
	if c.Proposal != nil {
		shown.Rollout.Due.Shares = c.Proposal.due(now).Within(c.At(now).Rollout.Due).Shares
	}
	return &shown
}

// revisionOnceRecorded numbers what is ordered when the proposal is recorded. If the shards already hold just that,
// it keeps its number, and others may grow by what they have freed without asking them again.
func (c *Config) revisionOnceRecorded(ordered contract.Contract, now Now) uint64 {
	if !c.ChangeDue(now) && c.HeldAt(now).Rollout.Ordered.Equal(ordered) {
		return c.Rollout.Revision
	}
	return c.Rollout.Revision + 1
}

func (s *State) propose(x *Propose, c *Command) *Refusal {
	if refusal := s.refuseSchedule(x.Schedule, x.IfVersion); refusal != nil {
		return refusal
	}
	epoch := s.Config.Epoch
	if s.Config.ProposalInDoubt() { // the doubt about the recorded schedule passes to the new proposal
		epoch = s.Config.Proposal.Epoch
		s.retract(Now{s.Time, c.Clocks.Meter})
	}
	if s.Config.Proposal != nil { // two that replaced each other might never be recorded
		return refuse(Conflict, "another change of the contract waits for its shards: try again")
	}
	s.Config = s.Config.next()
	s.Config.Proposal = &Proposal{x.Schedule, c.Actor, s.Time, epoch}
	s.Config.Rollout.Revision++
	return nil
}

// retract gives up the proposal, if there is one, and returns the line for the audit log.
func (s *State) retract(now Now) string {
	p := s.Config.Proposal
	if p == nil {
		return ""
	}
	c := s.Config.next()
	if c.ChangeDue(now) {
		c.Rollout = c.begin(now, s.Time)
	}
	if held, kept := c.proposed(now); !held.SameProducts(c.Rollout.Due) { // shards have turned, so to turn back is a change
		revision := c.Rollout.Revision
		c.Rollout = c.beginAfter([]contract.Contract{held}, c.Rollout.Due, s.Time)
		c.Rollout.Revision, c.Rollout.Lead = revision, now.lead()
		if c.Rollout.Turns.Mixed {
			c.Rollout.Kept = kept
		}
	}
	c.Rollout.Revision++
	c.Proposal, s.Config = nil, c
	return fmt.Sprintf("gave up the contract that %s had proposed at %v, and to which shards may have come down", p.Actor, p.Since)
}

// refuseSchedule checks a schedule that was worked out from a version of the fleet config, or from any if that is zero.
func (s *State) refuseSchedule(schedule contract.Schedule, version uint64) *Refusal {
	c := s.Config
	if version != 0 && version != c.Version {
		return refuse(Conflict, "the contract may have changed meanwhile: try again")
	}
	if err := cmp.Or(schedule.Check(c.Regions()), schedule.CheckEnvelope(c.Widest()), c.checkInTime(schedule.AsSold(), s.Time)); err != nil {
		return refuse(Invalid, "%v", err)
	}
	return nil
}

// checkInTime refuses to book a smaller block that plans of an earlier, longer lease would outlast. A plan cannot be
// taken back, so the block could not be met within the one lease that a change may take (promise 5).
func (c *Config) checkInTime(next contract.Schedule, now unit.UTC) error {
	lease, end := next.Standing.Lease, c.Rollout.begin(next.Standing, now).LongPlansEnd
	for _, b := range next.Blocks {
		if from := max(b.From, now); from < b.To && from.Add(lease) < end && c.cutsPlans(next, from) {
			return fmt.Errorf("the block from %v cannot be met in time, since plans of a longer lease may be valid until %v: begin it at %v or later",
				b.From, end, end.Add(-lease))
		}
	}
	return nil
}

// cutsPlans reports whether a schedule's block at t asks for less than all of these: its standing contract, the recorded schedule, and the plans in force.
func (c *Config) cutsPlans(next contract.Schedule, t unit.UTC) bool {
	r, block, booked := &c.Rollout, next.At(t), c.Schedule.At(t)
	for region, share := range block.Shares {
		if share < min(next.Standing.Shares[region], booked.Shares[region], r.Limit[region]) {
			return true
		}
		over := func(c contract.Contract) bool {
			return c.ProductOf(region) != block.ProductOf(region) && !c.ProductOf(region).Below(block.ProductOf(region))
		}
		if over(next.Standing) && over(booked) && (over(r.Ordered) || r.Earlier != nil) {
			return true
		}
	}
	return false
}

func (s *State) retractIfProposed(x *Retract, c *Command) (string, *Refusal) {
	if !s.Config.Proposes(x.Schedule) || s.Config.ProposalInDoubt() {
		return "", nil
	}
	return s.retract(s.now(c)), nil
}

func (s *State) findNoBlock(x *NoBlock) (string, *Refusal) {
	if x.IfVersion != s.Config.Version {
		return "", refuse(Conflict, "the contract may have changed meanwhile: try again")
	}
	return "", nil
}
