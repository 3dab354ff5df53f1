package reserve

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// risePatience is how long homes may take to rise to a larger continuous sale, before it is short.
const risePatience = time.Minute

// Continuous sums what the shards hold of the continuous product. A shard that did not answer adds nothing to the floor (promise 2).
func Continuous(config *fleet.Config, readings []Reading, now unit.UTC) api.ContinuousReserve {
	c := api.ContinuousReserve{Product: config.Widest().Continuous, Regions: []api.ContinuousRegion{}}
	for _, name := range config.Regions() {
		sum := api.ContinuousRegion{Name: name, Sold: config.Continuous.At(name, now).Share}
		for i := range readings {
			r := &readings[i]
			if r.Region != name {
				continue
			}
			held := config.Rooms[r.Shard].Account.Held()
			if m := r.Continuous; !r.Heard {
				sum.Unheard, sum.Ceiling = true, sum.Ceiling+held
			} else if m != nil {
				sum.Armed, sum.Ceiling, sum.Reach, sum.Homes = sum.Armed+m.Floor, sum.Ceiling+m.Ceiling, sum.Reach+m.Reach, sum.Homes+m.Homes
			}
			sum.Room += held
		}
		c.Regions = append(c.Regions, sum)
	}
	return c
}

// addContinuous adds that to a reading of the reserve, if the fleet has such a product, and warns of each group of regions that is short of it.
func addContinuous(c *api.Capacity, config *fleet.Config, readings []Reading, now unit.UTC) {
	if config.Widest().Continuous == 0 {
		return
	}
	c.Continuous = new(Continuous(config, readings, now))
	w, groups := health.Warnings(c.Warnings), config.Schedule.Standing.Groups
	var seen []string
	for _, first := range c.Continuous.Regions {
		group := groups[first.Name]
		if slices.Contains(seen, group) {
			continue
		}
		seen = append(seen, group)
		var sold, soldBefore, armed, reach unit.Watts
		for _, r := range c.Continuous.Regions {
			if groups[r.Name] == group {
				sold, armed, reach = sold+r.Sold, armed+r.Armed, reach+r.Reach
				soldBefore += config.Continuous.At(r.Name, now.Add(-risePatience)).Share
			}
		}
		if armed >= sold.Percent(coveredPercent) {
			continue
		}
		severity, remedy := api.Critical, "The regions' warnings may give the cause. Otherwise the batteries lack the charge, or the power beside what is sold for dips. If it will last, lower a sale and tell the buyer."
		if armed >= soldBefore.Percent(coveredPercent) {
			severity, remedy = api.Notice, "Nothing: the sale has just risen, and homes take up their shares as they check in."
		}
		w.Add("continuous_short", severity, "", remedy, "%.3f MW of %v is surely armed%s, of %.3f MW sold. The batteries could hold %.3f MW, with notice and nothing else sold.",
			armed.MW(), c.Continuous.Product, strings.TrimSuffix(" in "+group, " in "), sold.MW(), reach.MW())
		w[len(w)-1].Subject = group
	}
	c.Warnings = w.WorstFirst()
}

// Overreach names each region's first sale that a booking raises to more than its batteries could hold. It is empty if there is none.
func Overreach(before, booked contract.ContinuousSales, c api.ContinuousReserve) string {
	var clauses []string
	raised := before.Below(booked)
	for _, r := range c.Regions {
		for _, p := range raised.In(r.Name) {
			if s := booked.At(r.Name, p.From); s.Share > r.Reach {
				clauses = append(clauses, fmt.Sprintf("%s would owe %.3f MW of %v from %v, and its batteries are known to reach %.3f MW", r.Name, s.Share.MW(), s.Product, p.From, r.Reach.MW()))
				break
			}
		}
	}
	return strings.Join(clauses, "; ")
}

// ContinuousTelemetry returns a region's. f is the meter's latest sample, or zero.
func ContinuousTelemetry(p plan.ContinuousProduct, r api.ContinuousRegion, f unit.Millihertz) *api.ContinuousTelemetry {
	t := &api.ContinuousTelemetry{Product: p, Sold: r.Sold, Held: r.Armed}
	if f != 0 {
		t.Activated = new(p.At(r.Armed, f))
	}
	return t
}
