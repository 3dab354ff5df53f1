// Package reserve adds up what the shards say into the reserve of each region and of the fleet, and warns of what is wrong with it.
package reserve

import (
	"cmp"
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Reading is a shard's summary. Heard says that the shard answered just now. If it did not, the
// summary is the last known one, or empty if Known is false.
type Reading struct {
	shard.Summary
	Region       string
	Heard, Known bool
}

// mayBeLearning reports whether the shard may have forgotten loans on which plans still rest.
func (r *Reading) mayBeLearning(config *fleet.Config) bool {
	return r.Learning || !r.Heard && (config.Rollout.Relearning || slices.Contains(config.Rollout.Absent, r.Shard))
}

// Read sums the shards' readings, which were asked for at began. A shard that did not answer adds nothing to the floor (promise 2).
func Read(config *fleet.Config, readings []Reading, began unit.UTC, now fleet.Now) api.Capacity {
	c := capacityOf(config.ShownAt(now), readings, began)
	addContinuous(&c, config, readings, began)
	c.Warnings = append(c.Warnings, testWarnings(config, began)...)
	if config.Proposal != nil {
		showProposal(&c, config.At(now), readings, began)
	}
	return c
}

func capacityOf(config *fleet.Config, readings []Reading, now unit.UTC) api.Capacity {
	rollout := config.Rollout
	c := api.Capacity{Time: now.Time(), Product: rollout.Due.WithProducts(rollout.Due.ProductOf).Product, Loans: loans(config, readings)}
	regions := config.Regions()
	c.Fleet = reserve(config, regions, readings, now, func(string) bool { return true }, c.Loans)
	for _, name := range regions {
		sold := rollout.Due.ProductOf(name)
		region := api.Region{Name: name, Product: sold, Curve: api.LevelsOf(sold.Side, sold.Shape, sold.Rules), Reserve: reserve(config, regions, readings, now, func(r string) bool { return r == name }, c.Loans)}
		region.StoodDown = slices.Contains(config.Schedule.StoodDown, name)
		addLasting(&region, readings)
		addEquipment(&region, readings)
		c.Regions = append(c.Regions, region)
	}
	if rollout.Shrinking {
		c.Change = &api.Change{Since: rollout.Since.Time(), Waiting: []shard.ID{}}
	}
	for i := range readings {
		r := &readings[i]
		var own api.Reserve
		addReading(&own, r, rollout.Due.TermsOf(r.Region), now)
		c.Shards = append(c.Shards, api.ShardReading{
			ID: r.Shard, Region: r.Region, Heard: r.Heard, Learning: r.Learning, Ordered: config.Assignment(r.Shard).Share,
			Armed: own.Armed, Ceiling: own.Ceiling, Devices: own.Devices, LastKnown: own.LastKnown,
		})
		if until := now.Add(r.LearningFor).Time(); r.Heard && r.LearningFor > 0 && until.After(c.RelearningUntil) {
			c.RelearningUntil = until
		}
		if c.Change != nil && (!r.Heard || !config.Shrunk(&r.Summary)) {
			c.Change.Waiting = append(c.Change.Waiting, r.Shard)
		}
	}
	c.Warnings = reserveWarnings(&c, readings, &rollout, config.Schedule)
	return c
}

// addLasting says for how long a region's offer would last. While a change rolls out, it goes by the shard that asks for the least time.
func addLasting(region *api.Region, readings []Reading) {
	region.Unstated = region.Offered
	for _, sustain := range checkin.LongSustains {
		region.Lasting = append(region.Lasting, api.LastingOffer{Sustain: api.InSeconds(sustain)})
	}
	for i := range readings {
		r := &readings[i]
		if r.Region != region.Name || !r.Heard {
			continue
		}
		sustain := api.InSeconds(r.Assignment.Terms.Sustain)
		region.Sustain = min(cmp.Or(region.Sustain, sustain), sustain)
		region.Unstated = max(region.Unstated-r.Metered.Stated-r.OfferedSlow, 0)
		m := &r.Metered.Managed
		region.Managed.Homes, region.Managed.Empty = region.Managed.Homes+m.Homes, region.Managed.Empty+m.Empty
		region.Managed.WithNotice += m.WithNotice(r.Assignment.Terms.Sustain)
		for j := range region.Lasting {
			region.Lasting[j].WithNotice += max(m.Reach[j]-m.Lasting[j], 0)
			region.Lasting[j].Offered += r.Metered.Lasting[j]
			region.Lasting[j].OfferedByLoads += r.Metered.LastingSwitched[j]
		}
	}
}

// reserve sums the regions for which in returns true.
func reserve(config *fleet.Config, regions []string, readings []Reading, now unit.UTC, in func(region string) bool, loans []api.Loan) api.Reserve {
	sum := api.Reserve{ArmedCurve: make([]unit.Watts, plan.Deepest+1), CeilingCurve: make([]unit.Watts, plan.Deepest+1)}
	for _, name := range regions {
		if rollout := &config.Rollout; in(name) {
			sum.Share += rollout.Due.Shares[name]
			sum.Ordered += rollout.Ordered.Shares[name]
			sum.ShareLimit += rollout.Limit[name]
			sum.BorrowLimit += rollout.BorrowLimit(name)
			sum.StoodDownSales += stoodDownSale(config, name, now)
		}
	}
	for i := range readings {
		if in(readings[i].Region) {
			addReading(&sum, &readings[i], config.Rollout.Due.TermsOf(readings[i].Region), now)
		}
	}
	for _, loan := range loans {
		if in(loan.Lender) {
			sum.Lent += loan.Watts
		}
		if in(loan.Borrower) {
			sum.Borrowed += loan.Watts
		}
		sum.LoansAtMost = sum.LoansAtMost || loan.Unknown && (in(loan.Lender) || in(loan.Borrower))
	}
	sum.AssumedIdle += takenOver(readings, in)
	if sum.LoansUnknown = slices.ContainsFunc(readings, func(r Reading) bool { return in(r.Region) && r.mayBeLearning(config) }); sum.LoansUnknown {
		sum.Lent, sum.Borrowed = 0, 0
	}
	sum.Shortfall = max(sum.Sold()-sum.Armed, 0)
	return sum
}

func addReading(sum *api.Reserve, r *Reading, terms contract.Terms, now unit.UTC) {
	sold, floor := terms.Product, r.FloorUnder(terms)
	if !r.Heard {
		sum.Unknown++
		if r.Known {
			old := cmp.Or(sum.LastKnown, &api.LastKnown{})
			old.Age = max(old.Age, api.InSeconds(now.Sub(r.Time)))
			old.Armed += shard.Armed(floor, sold)
			old.Ceiling += r.Ceiling[plan.Deepest]
			addHeadcount(&old.Devices, &r.Summary)
			sum.LastKnown = old
		}
		return
	}
	sum.Armed += shard.Armed(floor, sold)
	sum.ArmedEarlier += r.Floor[plan.Deepest] + r.EarlierFloor - shard.Armed(floor, sold)
	sum.Ceiling += r.Ceiling[plan.Deepest]
	for level := range sum.ArmedCurve {
		sum.ArmedCurve[level] += floor[level]
		sum.CeilingCurve[level] += r.Ceiling[level]
	}
	sum.Planned += r.Planned
	sum.Offered += r.Offered
	sum.OfferedByLoads += r.OfferedSwitched
	sum.Unsellable += r.Unsellable
	sum.Fallbacks += r.Fallbacks
	sum.Exposed += r.Exposed
	sum.Lapsed += r.Spill.Fallbacks
	sum.AssumedIdle += r.AssumedIdle
	sum.Unmargined += r.Unmargined
	sum.Overdue += r.Overdue
	sum.Reports += r.Reports
	if r.CutOff() {
		sum.Silent++
	}
	addHeadcount(&sum.Devices, &r.Summary)
}

func addHeadcount(h *api.Headcount, s *shard.Summary) {
	h.Enrolled += s.Enrolled
	h.Leased += s.Leased
	h.Armed += s.Armed
	h.Fallback += max(s.Enrolled-s.Leased, 0)
	h.Pending += s.Pending
	h.Responding += s.Responding
	h.Suspect += s.Suspects
	h.Suspended += s.Suspended
	h.OldAgents += s.Metered.OldAgents
	h.EarlierAgents += s.Metered.EarlierAgents
	h.Basic += max(s.Leased-s.Metered.Homes, 0)
}
