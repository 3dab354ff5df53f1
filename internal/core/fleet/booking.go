package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A ContinuousBooking is an [Amend] that has only results for a continuous product, and so says nothing of the schedule.
type ContinuousBooking struct {
	Results []contract.ContinuousSale
	// IfVersion and Earliest are as in an [Amend].
	IfVersion uint64   `json:",omitempty"`
	Earliest  unit.UTC `json:",omitempty"`
}

// BookContinuous returns the sales as some results would leave them, or why the log would refuse those, whatever the shards hold.
func (c *Config) BookContinuous(results []contract.ContinuousSale, now unit.UTC) (contract.ContinuousSales, error) {
	regions, envelope := c.Regions(), c.Widest()
	for i, r := range results {
		if err := r.Check(regions, envelope); err != nil {
			return nil, fmt.Errorf("result %d: %w", i+1, err)
		}
	}
	if len(results) == 0 {
		return nil, errors.New("there are no results: give at least one")
	}
	booked, err := c.Continuous.Book(results, now)
	if err != nil {
		return nil, err
	}
	return booked, c.checkLoweredInTime(booked.Below(c.Continuous), now)
}

// checkLoweredInTime is [Config.CheckInTime] for the continuous product, whose leases have a bound of their own.
func (c *Config) checkLoweredInTime(lowered contract.ContinuousSales, now unit.UTC) error {
	lease, end := c.Schedule.Standing.Lease, min(c.Rollout.LongPlansEnd, now.Add(plan.LongestContinuousLease))
	for _, sale := range lowered {
		if sale.From.Add(lease) < end && len(c.holdersOver(sale, now)) > 0 {
			return fmt.Errorf("%s's smaller sale from %v cannot be met in time, since plans of a longer lease may be valid until %v: begin it at %v or later",
				sale.Region, sale.From, end, end.Add(-lease))
		}
	}
	return nil
}

// lowering returns the times in which some results would lower a sale. They have been checked.
func (c *Config) lowering(results []contract.ContinuousSale, now unit.UTC) contract.ContinuousSales {
	if results == nil {
		return nil
	}
	booked, _ := c.Continuous.Book(results, now) // if they are refused, nothing is lowered
	return booked.Below(c.Continuous)
}

// holdersOf returns the shards that must hear of some lowered sales. Any other can get room only with a later fleet config.
func (c *Config) holdersOf(lowered contract.ContinuousSales, now unit.UTC) (ids []shard.ID) {
	for _, sale := range lowered {
		ids = append(ids, c.holdersOver(sale, now)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// holdersOver returns the shards whose room would outlast a lowered sale, if they did not hear of it: its own region's, and
// those that may then be covering for it. A region that covers now may not have heard that it has left the group.
func (c *Config) holdersOver(lowered contract.ContinuousSale, now unit.UTC) (ids []shard.ID) {
	groups := c.Schedule.Standing.Groups
	for _, r := range c.Topology.Regions {
		held := c.heldIn(r)
		mayCover := func(s contract.ContinuousSale) bool {
			return s.From < lowered.To && lowered.From < s.To && held > s.Share
		}
		over := held > lowered.Share
		if r.Name != lowered.Region {
			over = held > 0 && c.Schedule.Standing.Cover(r.Name) > 0 && slices.ContainsFunc(c.Continuous.In(r.Name), mayCover) &&
				(groups[r.Name] == groups[lowered.Region] || held > c.Continuous.At(r.Name, now).Share)
		}
		for _, id := range r.Shards {
			if over && c.Rooms[id].Account.Held() > 0 {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// heldIn returns the room in which a region's homes may have continuous plans.
func (c *Config) heldIn(r topology.Region) (held unit.Watts) {
	for _, id := range r.Shards {
		held += c.Rooms[id].Account.Held()
	}
	return held
}

func (s *State) bookContinuous(x *ContinuousBooking, c *Command) (string, *Refusal) {
	before, asked := s.Config, &Propose{Schedule: s.Config.Schedule, Continuous: x.Results, IfVersion: x.IfVersion}
	if len(x.Results) == 0 {
		return "", refuse(Invalid, "there are no results: give at least one")
	}
	booked, refusal := s.checkSale(asked, s.now(c))
	if refusal == nil {
		refusal = s.refuseUnproposed(asked, s.now(c))
	}
	if refusal != nil {
		return "", refusal
	}
	proposed := before.HasProposed(asked)
	action := "booked " + describeResults(x.Results, s.now(c).Booked())
	if !proposed && before.Proposal != nil && before.Proposal.Lowered != nil { // it was worked out from the sales that these replace
		action += "; and " + s.retract(s.now(c))
	}
	if s.Config = s.Config.next(); proposed {
		s.Config.Proposal, s.Config.Rollout.Revision = nil, before.revisionOnceRecorded(before.Rollout.Ordered, s.now(c))
	}
	s.keepContinuous(booked, s.now(c), x.Earliest)
	return action, nil
}

// A ContinuousDeclaration is the authority's word on what some regions sold of a continuous product. Like a [Declare] it counts
// only in the past, and there it overrides bookings and earlier declarations.
type ContinuousDeclaration struct {
	Sales  []contract.ContinuousSale
	Reason string
}

func (s *State) declareContinuous(x *ContinuousDeclaration) (string, *Refusal) {
	var regions []string
	for _, r := range s.Config.Topology.Regions { // one that has since retired is still paid
		regions = append(regions, r.Name)
	}
	if len(x.Sales) == 0 {
		return "", refuse(Invalid, "there are no sales: give at least one")
	}
	now, declared := min(s.Time, s.trueTime()), slices.Clone(x.Sales)
	for i, sale := range x.Sales {
		if err := sale.Check(regions, s.Config.Widest()); err != nil {
			return "", refuse(Invalid, "nothing was declared: %v", err)
		}
		if declared[i].To = min(sale.To, now); sale.From >= now {
			return "", refuse(Conflict, "%v is still to come: declare only what was sold, and use prearm contract book for the rest", sale.From)
		}
	}
	// The almanac is read in order, and before the config. So what a declaration corrects must be filed first.
	var corrected, kept contract.ContinuousSales
	for _, sale := range s.Config.Continuous {
		until := sale.From
		for _, d := range declared {
			if d.Region == sale.Region && d.From < sale.To {
				until = max(until, d.To)
			}
		}
		before, after := contract.ContinuousSales{sale}.Cut(until)
		corrected, kept = append(corrected, before...), append(kept, after...)
	}
	s.Config = s.Config.next()
	s.Config.Continuous, s.Config.Amended = kept, s.Config.Version
	s.fileContinuous(append(corrected, declared...))
	return fmt.Sprintf("declared (%s) %s", x.Reason, describeResults(declared, 0)), nil
}

// describeResults gives all of them, so that the audit log is enough to book them again. The line is hashed into the
// replicated state, so its sum is of integers: processors round a sum of products of floats differently.
func describeResults(results []contract.ContinuousSale, now unit.UTC) string {
	var rows strings.Builder
	const hour = int64(time.Hour / time.Millisecond)
	var wattHours, wattMillis int64 // apart, so that no sale overflows either
	span := results[0].Period
	for i, r := range results {
		span.From, span.To = min(span.From, r.From), max(span.To, r.To)
		lasts := int64(max(r.To-max(r.From, now), 0))
		wattMillis += int64(r.Share) * (lasts % hour)
		wattHours, wattMillis = wattHours+int64(r.Share)*(lasts/hour)+wattMillis/hour, wattMillis%hour
		if i > 0 && r.Period == results[i-1].Period {
			rows.WriteString(", ")
		} else {
			fmt.Fprintf(&rows, "; from %v to %v: ", r.From, r.To)
		}
		if fmt.Fprintf(&rows, "%s %s", r.Region, inMegawatts(r.Share)); r.Price != "" {
			fmt.Fprintf(&rows, " (%s)", r.Price)
		}
	}
	kWh := (wattHours + 500) / 1000
	return fmt.Sprintf("%d results for %v, from %v to %v, of %d.%03d MW hours%s", len(results), results[0].Product, span.From, span.To, kWh/1000, kWh%1000, &rows)
}

// keepContinuous gives a config that has just been made the sales that are yet to end, and files the rest. Nothing
// brings a filed sale back, so every clock must say that it has ended (promise 6).
func (s *State) keepContinuous(sales contract.ContinuousSales, now Now, earliest unit.UTC) {
	var ended contract.ContinuousSales
	earliest = min(now.Cluster, now.Booked(), cmp.Or(earliest, now.Cluster))
	s.Config.Continuous, s.Config.Amended = nil, s.Config.Version
	for _, sale := range sales {
		if sale.To <= earliest {
			ended = append(ended, sale)
		} else {
			s.Config.Continuous = append(s.Config.Continuous, sale)
		}
	}
	s.fileContinuous(ended)
}
