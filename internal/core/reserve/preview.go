package reserve

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Preview says what would change if one schedule replaced another, and warns where the fleet does not now offer what it would owe.
func Preview(old, next contract.Schedule, now unit.UTC, c *api.Capacity, zone *time.Location) api.Preview {
	margin := LeaseMargin(old.Standing.Lease, next.Standing.Lease)
	p := api.Preview{Terms: changedTerms(old.Standing, next.Standing, c), Periods: periodsOf(Resales(old, next, now), margin, c)}
	for change := range sales.Rebooked(old, next, now) {
		if price := change.OfPrice(); price != "" {
			p.Terms = append(p.Terms, fmt.Sprintf("From %s to %s, %s.", change.From.Time().In(zone).Format(minuteFormat), change.To.Time().In(zone).Format(minuteFormat), price))
		}
	}
	asked := Raises(old, next, now)
	p.Warnings = append(fillWarnings(p.Periods, zone), misfitWarnings(asked, now, c)...)
	p.Warnings = append(p.Warnings, lateLoadWarnings(asked, c)...)
	for _, w := range fillWarnings(periodsOf(Prolonged(old, next), margin, c), zone) { // there may be hundreds for each region
		if !slices.ContainsFunc(p.Warnings, func(given api.Warning) bool { return given.Region == w.Region }) {
			p.Warnings = append(p.Warnings, w)
		}
	}
	p.Warnings = append(p.Warnings, renewalWarnings(old.At(now), next.At(now), c)...)
	return p
}

// renewalWarnings tells of the regions whose present plans would not meet the new terms, and so would leave the floor at once.
func renewalWarnings(before, after contract.Contract, c *api.Capacity) (w health.Warnings) {
	var regions []string
	for _, r := range c.Regions {
		was, will := before.TermsOf(r.Name), after.TermsOf(r.Name)
		if before.Shares[r.Name] > 0 && after.Shares[r.Name] > 0 && (will.Sustain > was.Sustain || will.Product != was.Product) {
			regions = append(regions, r.Name)
		}
	}
	if len(regions) > 0 {
		w.Add("plans_outdated", api.Notice, "", "Make the change while nothing is sold, if the buyer allows no gap.",
			"The plans in %s were made for another product or a shorter sustain time. Until their homes have taken new ones, which takes at least one check-in period of %v s, less than is sold may count as armed.",
			strings.Join(regions, ", "), before.CheckIn.Seconds())
	}
	return w
}

// EndedWarnings tells of the blocks that are over. To set a contract leaves those out.
func EndedWarnings(blocks []api.Block, now unit.UTC, zone *time.Location) (w health.Warnings) {
	for _, b := range blocks {
		if unit.FromTime(b.To) <= now {
			w.Add("block_ended", api.Notice, "", "Check its date. To correct the books after a restore, use prearm contract declare.",
				"The block that ends at %s is in the past, so it cannot be booked.", b.To.In(zone).Format(minuteFormat))
		}
	}
	return w
}

const minuteFormat = "2006-01-02 15:04 MST"

func periodsOf(changes []Resale, margin time.Duration, c *api.Capacity) []api.PeriodChange {
	periods := []api.PeriodChange{}
	for _, change := range changes {
		period := api.PeriodChange{Regions: changedShares(change, margin, c)}
		if change.To != 0 {
			period.From, period.To = change.From.Time(), change.To.Time()
		}
		periods = append(periods, period)
	}
	return periods
}

// LeaseMargin returns what a lease gains, for [api.Region.OfferUnderLongerLease].
func LeaseMargin(old, next time.Duration) time.Duration { return max(next-old, 0) }

// Prolonged returns every sale, if the lease or the sustain time grows. Any of them may then need more energy.
func Prolonged(old, next contract.Schedule) []Resale {
	if next.Standing.Sustain <= old.Standing.Sustain && next.Standing.Lease <= old.Standing.Lease {
		return nil
	}
	all := []Resale{{Before: old.Standing, After: next.Standing}}
	for _, b := range next.Blocks {
		all = append(all, Resale{b.From, b.To, old.At(b.From), next.At(b.From)})
	}
	return all
}

// A Resale is a change of what is sold: in a period or, if it has no times, outside all blocks.
type Resale struct {
	From, To      unit.UTC
	Before, After contract.Contract
}

// Resales returns all that changes from now on, if one schedule replaces another. A block counts if what is booked in it
// changes, or if a region's standing share does and it sells that as another product.
func Resales(old, next contract.Schedule, now unit.UTC) (changes []Resale) {
	old, next = old.AsSold(), next.AsSold()
	if !old.Standing.SameProducts(next.Standing) || !maps.Equal(old.Standing.Shares, next.Standing.Shares) {
		changes = append(changes, Resale{Before: old.Standing, After: next.Standing})
	}
	for _, p := range old.Beside(next, now) {
		resold := func(region string) bool {
			return p.Before.SaleOf(region, old.Standing) != p.After.SaleOf(region, next.Standing)
		}
		if from := p.After.From; !p.Before.Equal(p.After) || slices.ContainsFunc(p.After.Regions(), resold) {
			changes = append(changes, Resale{from, p.After.To, old.At(from), next.At(from)})
		}
	}
	return changes
}

func changedShares(resale Resale, margin time.Duration, c *api.Capacity) (changes []api.ShareChange) {
	before, after, in := resale.Before, resale.After, resale.From.Sub(unit.FromTime(c.Time))
	for _, r := range c.Regions {
		change := api.ShareChange{
			Region: r.Name, ProductBefore: nameBeside(before.ProductOf(r.Name), after.ProductOf(r.Name)), Product: after.ProductOf(r.Name).String(),
			Before: before.Shares[r.Name], After: after.Shares[r.Name],
		}
		if r.Unknown == 0 {
			terms := after.TermsOf(r.Name)
			change.Offered = new(offering(r, terms, in).OfferUnderLongerLease(terms, margin))
		}
		changes = append(changes, change)
	}
	return changes
}

// nameBeside tells a product from another of the seller's own that has its name.
func nameBeside(p, other contract.Product) string {
	if p != other && p.String() == other.String() {
		return "another " + p.String()
	}
	return p.String()
}

func changedTerms(old, next contract.Contract, c *api.Capacity) []string {
	changes := []string{}
	compare := func(term, form string, before, after any) {
		if before != after {
			changes = append(changes, fmt.Sprintf("%s changes from "+form+" to "+form+".", term, before, after))
		}
	}
	compare("The product", "%v", nameBeside(old.Product, next.Product), next.Product.String())
	compare("The lease", "%v s", old.Lease.Seconds(), next.Lease.Seconds())
	compare("The check-in period", "%v s", old.CheckIn.Seconds(), next.CheckIn.Seconds())
	compare("The sustain time", "%v s", old.Sustain.Seconds(), next.Sustain.Seconds())
	compare("The fallback", "%v%%", old.Fallback, next.Fallback)
	compare("The cut", "%v%%", float64(old.Cut)/100, float64(next.Cut)/100)
	for _, r := range c.Regions {
		compare("The cover of "+r.Name, "%v%%", old.Cover(r.Name), next.Cover(r.Name))
		compare("The group of "+r.Name, "%v", cmp.Or(old.Groups[r.Name], "none"), cmp.Or(next.Groups[r.Name], "none"))
		compare("The standing price of "+r.Name, "%v", cmp.Or(old.Prices[r.Name], contract.NoPrice), cmp.Or(next.Prices[r.Name], contract.NoPrice))
	}
	return changes
}

func fillWarnings(periods []api.PeriodChange, zone *time.Location) []api.Warning {
	w := health.Warnings{}
	for _, period := range periods {
		when := "in the standing contract"
		if !period.From.IsZero() {
			when = "from " + period.From.In(zone).Format(minuteFormat)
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
