package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Proposal is a change of what is sold that takes something from some shards, and is not yet recorded as sold.
//
// A shard works without the fleet group, so one that was cut off as a smaller share was recorded would go on renewing
// the larger (promise 5). So the schedule is first proposed, and shards keep within both it and the recorded one. It is
// recorded once they and their borrowers have committed to that. Nothing grows for a proposal, so it is always safe to
// give one up. Only the fleet group may: a shard cannot know whether it was recorded.
type Proposal struct {
	Schedule contract.Schedule
	// Lowered has the times for which less is to be sold of the continuous product, by results that were booked from BookedAt.
	BookedAt unit.UTC                 `json:",omitempty"`
	Lowered  contract.ContinuousSales `json:",omitempty"`
	Actor    string
	Since    unit.UTC
	Epoch    uint64
}

// ProposalInDoubt reports whether a restore or an accepted loss may have forgotten that the proposal was recorded.
// It is then held until the contract is set again.
func (c *Config) ProposalInDoubt() bool { return c.Proposal != nil && c.Proposal.Epoch != c.Epoch }

// maxProposalAge is how long a proposal outlives a request that has died, unless the lease is shorter. It leaves time to try again.
const maxProposalAge = 30 * time.Second

// Proposes reports whether a schedule is all that is proposed.
func (c *Config) Proposes(s contract.Schedule) bool { return c.HasProposed(&Propose{Schedule: s}) }

// HasProposed reports whether a change is the one that is proposed.
func (c *Config) HasProposed(x *Propose) bool {
	p := c.Proposal
	return p != nil && sameSchedule(p.Schedule, x.Schedule) && slices.Equal(p.Lowered, c.lowering(x.Continuous, p.BookedAt))
}

// Giving returns the shards that must hold a change before it is recorded.
func (c *Config) Giving(x *Propose, now unit.UTC) []shard.ID {
	return append(c.TakenFrom(x.Schedule, now), c.holdersOf(c.lowering(x.Continuous, now), now)...)
}

func sameSchedule(a, b contract.Schedule) bool {
	return a.Standing.Equal(b.Standing) && a.Standing.SamePay(b.Standing) && slices.Equal(a.StoodDown, b.StoodDown) && slices.EqualFunc(a.Blocks, b.Blocks, contract.Block.Equal)
}

// noteAmended keeps [Config.Amended] in a config that one command has just made from another.
func (c *Config) noteAmended(before *Config) {
	if before != nil && c != before && (c.Epoch != before.Epoch || c.Proposal != before.Proposal || !sameSchedule(c.Schedule, before.Schedule)) {
		c.Amended = c.Version
	}
}

// unamendedSince reports whether an edit of the schedule that was worked out at a version would come out the same now.
func (c *Config) unamendedSince(version uint64) bool {
	return c.Amended <= version && version <= c.Version
}

func changedMeanwhile() *Refusal {
	return refuse(Conflict, "the contract may have changed meanwhile: try again")
}

// refuseUnproposed refuses to record a change that took nothing from any shard when it was worked out, but does by now.
// One that is proposed needs no such check: shards that have since been founded or given more keep within the proposal.
func (s *State) refuseUnproposed(x *Propose, now Now) *Refusal {
	c := s.Config
	if x.IfVersion == 0 || x.IfVersion == c.Version && x.Continuous == nil || c.HasProposed(x) {
		return nil
	}
	if len(c.Giving(x, min(s.Time, cmp.Or(now.Meter, s.Time)))) > 0 {
		return changedMeanwhile()
	}
	return nil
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
	told := c
	if c = c.At(now); c.Proposal == nil {
		return c
	}
	least, kept := c.proposed(now)
	held, begun := *c, c.Rollout.begin(least, c.Proposal.Since)
	if held.Rollout.Ordered = begun.Ordered; begun.Turns.Mixed {
		held.Rollout.Kept, held.Rollout.TurnedAt, held.Rollout.TurnedFrom = kept, begun.TurnedAt, begun.TurnedFrom
	}
	held.Rollout.Ordered.Shares = told.turnedUnderProposal(begun.Ordered, now)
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
	booked, refusal := s.checkSale(x, s.now(c))
	if refusal != nil {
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
	s.Config.Proposal = &Proposal{Schedule: x.Schedule, BookedAt: s.now(c).Booked(), Lowered: booked.Below(s.Config.Continuous), Actor: c.Actor, Since: s.Time, Epoch: epoch}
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

// checkSale checks a change that was worked out from a version of the fleet config, or from any if that is zero.
// It returns the continuous sales as the change would leave them.
func (s *State) checkSale(x *Propose, now Now) (booked contract.ContinuousSales, _ *Refusal) {
	c := s.Config
	if x.IfVersion != 0 && !c.unamendedSince(x.IfVersion) {
		return nil, changedMeanwhile()
	}
	if x.Continuous == nil || !sameSchedule(x.Schedule, c.Schedule) {
		if err := c.CheckSchedule(x.Schedule, s.Time); err != nil {
			return nil, refuse(Invalid, "%v", err)
		}
	}
	if x.Continuous == nil {
		return c.Continuous, nil
	}
	booked, err := c.BookContinuous(x.Continuous, now.Booked())
	if err != nil {
		return nil, refuse(Invalid, "nothing was booked: %v", err)
	}
	return booked, nil
}

// CheckSchedule says why the log would refuse a schedule, whatever the shards hold.
func (c *Config) CheckSchedule(next contract.Schedule, now unit.UTC) error {
	return cmp.Or(next.Check(c.Regions()), next.CheckEnvelope(c.Widest()), c.CheckInTime(next, now))
}

// CheckInTime refuses a smaller share, a smaller block or an earlier end of one, that plans of an earlier, longer lease would outlast.
// A plan cannot be taken back, so it could not be met within the one lease that a change may take (promise 5).
// To end a block at once is not refused, nor is a stand-down: those are the ways out, and take as long as they must.
func (c *Config) CheckInTime(next contract.Schedule, now unit.UTC) error {
	lease, end := next.Standing.Lease, c.Rollout.begin(next.Standing, now).LongPlansEnd
	for _, p := range c.Schedule.Beside(next, now) {
		from := max(p.After.From, now)
		if from.Add(lease) >= end {
			break
		}
		last, _ := next.BlockAt(from - 1)
		for _, region := range c.Regions() {
			if p.Before.SameIn(region, p.After) || !c.Rollout.mayExceed(region, p.After.SaleOf(region, next.Standing)) {
				continue
			}
			if p.After.Names(region) {
				return fmt.Errorf("the block from %v %s %v: begin it at %v or later", p.After.From, tooSoon, end, end.Add(-lease))
			} else if from > now && last.Names(region) {
				return fmt.Errorf("the end of %s's block at %v %s %v: end it at %v or later", region, from, tooSoon, end, end.Add(-lease))
			}
		}
	}
	return c.checkStandingInTime(next, now)
}

const tooSoon = "cannot be met in time, since plans of a longer lease may be valid until"

// checkStandingInTime gives a change that itself shortens the lease the one under which it is made.
func (c *Config) checkStandingInTime(next contract.Schedule, now unit.UTC) error {
	lease, end := max(c.Schedule.Standing.Lease, next.Standing.Lease), c.Rollout.LongPlansEnd
	for _, region := range c.Regions() {
		old, sale, from := c.Schedule.Standing.SaleOf(region), next.Standing.SaleOf(region), now
		for b, booked := next.BlockAt(from); booked && b.Names(region) && from < end; b, booked = next.BlockAt(from) {
			from = b.To
		}
		lowers := (sale.Share < old.Share || sale.Product != old.Product) && c.Rollout.mayExceed(region, sale)
		if lowers && from.Add(lease) < end && !slices.Contains(next.StoodDown, region) {
			return fmt.Errorf("the new sale of %s %s %v: set it at %v or later, or now with a lease of at least %v",
				region, tooSoon, end, end.Add(-lease), (end.Sub(now) + time.Second - 1).Truncate(time.Second))
		}
	}
	return nil
}

// mayExceed reports whether a region's plans in force may give more than a sale asks for. What was
// sold meanwhile does not matter: a home that is cut off has heard none of it.
func (r Rollout) mayExceed(region string, sale contract.Sale) bool {
	over := func(p contract.Product) bool { return p != sale.Product && !p.Below(sale.Product) }
	return r.Limit[region] > sale.Share || r.Limit[region] > 0 && (over(r.Ordered.ProductOf(region)) || slices.ContainsFunc(r.Turns.Left[region], over))
}

func (s *State) retractIfProposed(x *Retract, c *Command) (string, *Refusal) {
	if !s.Config.HasProposed(&Propose{Schedule: x.Schedule, Continuous: x.Continuous}) || s.Config.ProposalInDoubt() {
		return "", nil
	}
	return s.retract(s.now(c)), nil
}

func (s *State) findNoBlock(x *NoBlock) (string, *Refusal) {
	if x.IfVersion == 0 || !s.Config.unamendedSince(x.IfVersion) {
		return "", changedMeanwhile()
	}
	return "", nil
}
