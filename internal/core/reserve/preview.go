package reserve

import (
	"fmt"
	"maps"
	"time"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/protocol/contract"
)

// Preview says what would change if one schedule replaced another, and warns where the fleet does not now offer what it would owe.
func Preview(old, next contract.Schedule, c *api.Capacity, zone *time.Location) api.Preview {
	old, next = old.AsSold(), next.AsSold()
	p := api.Preview{Terms: changedTerms(old.Standing, next.Standing, c), Periods: []api.PeriodChange{}}
	differ := func(a, b contract.Contract) bool {
		return a.Product != b.Product || !maps.Equal(a.Products, b.Products) || !maps.Equal(a.Shares, b.Shares)
	}
	if differ(old.Standing, next.Standing) {
		p.Periods = append(p.Periods, api.PeriodChange{Regions: changedShares(old.Standing, next.Standing, c)})
	}
	for _, b := range next.Blocks {
		booked, _ := old.Booked(b.From)
		if before, after := old.At(b.From), next.At(b.From); booked.To != b.To || differ(before, after) {
			p.Periods = append(p.Periods, api.PeriodChange{From: b.From.Time(), To: b.To.Time(), Regions: changedShares(before, after, c)})
		}
	}
	p.Warnings = fillWarnings(p.Periods, zone)
	return p
}

func changedShares(before, after contract.Contract, c *api.Capacity) (changes []api.ShareChange) {
	for _, r := range c.Regions {
		change := api.ShareChange{Region: r.Name, Product: after.ProductOf(r.Name).String(), Before: before.Shares[r.Name], After: after.Shares[r.Name]}
		if r.Unknown == 0 {
			change.Offered = new(r.OfferFor(after.ProductOf(r.Name)))
		}
		changes = append(changes, change)
	}
	return changes
}

func changedTerms(old, next contract.Contract, c *api.Capacity) []string {
	changes := []string{}
	compare := func(term, form string, before, after any) {
		if before != after {
			changes = append(changes, fmt.Sprintf("%s changes from "+form+" to "+form+".", term, before, after))
		}
	}
	compare("The product", "%v", old.Product, next.Product)
	compare("The lease", "%v s", old.Lease.Seconds(), next.Lease.Seconds())
	compare("The check-in period", "%v s", old.CheckIn.Seconds(), next.CheckIn.Seconds())
	compare("The sustain time", "%v s", old.Sustain.Seconds(), next.Sustain.Seconds())
	compare("The fallback", "%v%%", old.Fallback, next.Fallback)
	for _, r := range c.Regions {
		compare("The cover of "+r.Name, "%v%%", old.Cover(r.Name), next.Cover(r.Name))
	}
	return changes
}

func fillWarnings(periods []api.PeriodChange, zone *time.Location) []api.Warning {
	w := health.Warnings{}
	for _, period := range periods {
		when := "in the standing contract"
		if !period.From.IsZero() {
			when = "from " + period.From.In(zone).Format("2006-01-02 15:04 MST")
		}
		for _, r := range period.Regions {
			switch {
			case r.After == 0:
			case r.Offered == nil:
				w.Add("offer_unknown", api.Notice, r.Region, "Bring its shards back, and look again.",
					"Not all of %s was heard, so nobody knows whether it could fill %.3f MW %s.", r.Region, r.After.MW(), when)
			case *r.Offered < r.After:
				w.Add("cannot_fill", api.Degraded, r.Region, "Sell less there. Other regions can cover only as much as their cover_percent allows.",
					"%s would owe %.3f MW %s, and its homes offer %.3f MW now.", r.Region, r.After.MW(), when, r.Offered.MW())
			}
		}
	}
	return w
}
