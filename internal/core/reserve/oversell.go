package reserve

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Asked is what a change of the schedule asks of the homes, and is to be checked against their offers.
type Asked struct {
	Sales []AskedSale
	// turns are the [longerTurns].
	turns   []AskedSale
	sustain time.Duration
	// margin is the [LeaseMargin].
	margin time.Duration
}

// Nothing reports whether there is nothing to check.
func (a Asked) Nothing() bool { return len(a.Sales)+len(a.turns) == 0 }

// An AskedSale is what one region would owe for a time.
type AskedSale struct {
	contract.Sale
	Region string
	// From is zero for the standing contract.
	From, To unit.UTC
	// unchanged says that it was sold before, and only its lease grows.
	unchanged bool
	// Easier, unless nil, is the sale that it replaces, which was no smaller. So it need only suit the equipment.
	Easier *contract.Sale
}

// Raises returns the sales that one schedule changes in another, and says which are harder to fill than what their
// region has sold for the same time.
func Raises(old, next contract.Schedule, now unit.UTC) Asked {
	raised := Asked{turns: longerTurns(old, next, now), sustain: next.Standing.Sustain, margin: LeaseMargin(old.Standing.Lease, next.Standing.Lease)}
	regions := slices.Sorted(maps.Keys(next.Standing.Shares))
	for _, change := range append(Resales(old, next, now), Prolonged(old, next)...) {
		block, _ := next.BlockAt(change.From)
		for _, region := range regions {
			sale, was := change.After.SaleOf(region), change.Before.SaleOf(region)
			if _, own := block.Shares[region]; change.To != 0 && !own && sale == next.Standing.SaleOf(region) {
				continue // it is judged with the standing contract
			}
			changed := harder(sale, was, next.Standing.Terms, old.Standing.Terms)
			asked := AskedSale{Sale: sale, Region: region, From: change.From, To: cmp.Or(change.To, unit.LastUTC), unchanged: !changed}
			if !changed && was != sale {
				asked.Easier = &was
			}
			if changed || sale.Share > 0 && (asked.Easier != nil || raised.margin > 0) {
				raised.Sales = append(raised.Sales, asked)
			}
		}
	}
	return raised
}

// harder reports whether a sale is larger than another, or lasts longer, or fewer homes can serve its product.
func harder(sale, than contract.Sale, terms, oldTerms contract.Terms) bool {
	p, q := sale.Product, than.Product
	return sale.Share > than.Share ||
		sale.Share > 0 && (admission.BatteriesOnly(p) && !admission.BatteriesOnly(q) || !p.Basic() && q.Basic() || terms.Under(p).Sustain > oldTerms.Under(q).Sustain)
}

// Booked returns the sales of an auction's results. One that names no product is repeated for each that its region has in its time.
func Booked(results []api.Result, sold contract.Schedule, now unit.UTC) Asked {
	booked := Asked{sustain: sold.Standing.Sustain}
	next, err := sold.WithResults(ResultsOf(results))
	if err == nil { // otherwise the booking is refused
		booked.turns = longerTurns(sold, next, now)
	}
	for _, r := range results {
		from, to := unit.FromTime(r.From), unit.FromTime(r.To)
		for _, t := range append(sold.Edges(from, to-1), from) {
			block, _ := sold.BlockAt(t)
			product := cmp.Or(r.Product, new(block.SaleOf(r.Region, sold.Standing).Product))
			booked.Sales = append(booked.Sales, AskedSale{Sale: contract.Sale{Product: *product, Share: r.Share}, Region: r.Region, From: from, To: to})
		}
		if r.Price == "" || r.Share == 0 || err != nil {
			continue
		}
		for _, t := range append(next.Edges(from, to-1), from) { // other results may add to it
			block, _ := next.BlockAt(t)
			if all := block.SaleOf(r.Region, next.Standing); all.Share > r.Share {
				booked.Sales = append(booked.Sales, AskedSale{Sale: all, Region: r.Region, To: block.To})
			}
		}
	}
	return booked
}

// ResultsOf converts an auction's results.
func ResultsOf(given []api.Result) (results []contract.Result) {
	for _, r := range given {
		results = append(results, contract.Result{From: unit.FromTime(r.From), To: unit.FromTime(r.To), Region: r.Region, Product: r.Product, Share: r.Share, Price: r.Price})
	}
	return results
}

// Refusal names each region's first sale that is over what it offers now, or that its equipment could not keep to, with
// the figure that it can sell. It is empty if there is none.
func (a Asked) Refusal(c *api.Capacity) string {
	var clauses []string
	for _, region := range c.Regions {
		why, _ := a.refusedIn(region, unit.FromTime(c.Time))
		clauses = append(clauses, why...)
	}
	return strings.Join(clauses, "; ")
}

// refusedIn says why in clauses, and whether the region does offer that much.
func (a Asked) refusedIn(region api.Region, now unit.UTC) (why []string, offers bool) {
	for _, s := range a.Sales {
		if s.Region != region.Name || s.To <= now {
			continue
		}
		terms := contract.Terms{Sustain: a.sustain}.Under(s.Product)
		region := offering(region, terms, s.From.Sub(now))
		offered := region.OfferUnderLongerLease(terms, a.margin)
		lost := region.OfferUnder(terms) - offered
		if s.Share > offered && (lost > 0 || !s.unchanged || s.losesHomes(region)) {
			return whyShort(region, s.Share, offered, lost, terms), false
		}
		if misfit := Misfit(region, s.Product, s.Share); misfit != "" && s.Share <= offered && s.newlyMisfits(region) {
			return append([]string{misfit}, TurnedAway(region, s.Product)...), true
		}
	}
	for _, s := range a.turns {
		if s.Region != region.Name || s.To <= now {
			continue
		}
		if why := s.needsEarlierAgents(region, contract.Terms{Sustain: a.sustain}.Under(s.Product)); why != "" {
			return []string{why}, true
		}
	}
	return nil, true
}

// offering returns a region as a sale would find it that starts in some time. Its managed batteries count in full only with all of their notice.
func offering(r api.Region, t contract.Terms, in time.Duration) api.Region {
	if in < plan.Notice(cmp.Or(t.Sustain, r.Sustain.Duration())) {
		return r
	}
	return r.GivenNotice()
}

// losesHomes reports whether a sale turns to a product that some of its region's homes cannot serve.
func (s AskedSale) losesHomes(r api.Region) bool {
	return s.Easier != nil && r.OfferFor(s.Product) < r.OfferFor(s.Easier.Product)
}

// newlyMisfits reports whether a sale that does not fit its region's equipment is any worse than the one before.
func (s AskedSale) newlyMisfits(r api.Region) bool {
	return !s.unchanged || s.Easier != nil && (s.Easier.Product != s.Product || r.Fit(s.Easier.Product, s.Easier.Share) == s.Easier.Share)
}

// whyShort explains an offer that is under a share. lost is what a longer lease has taken off it.
func whyShort(region api.Region, share, offered, lost unit.Watts, terms contract.Terms) (why []string) {
	say := func(holds bool, format string, args ...any) {
		if holds {
			why = append(why, fmt.Sprintf(format, args...))
		}
	}
	product, misfit := terms.Product, Misfit(region, terms.Product, offered)
	say(true, "%s would owe %.3f MW, and is known to offer %.3f MW now", region.Name, share.MW(), offered.MW())
	say(misfit != "", "%s", misfit)
	why = append(why, TurnedAway(region, product)...)
	say(lost > 0, "that allows %.3f MW for the longer lease, in which batteries may feed their houses", lost.MW())
	say(region.Unsellable > 0 && !admission.BatteriesOnly(product),
		"%.3f MW more is from loads that draw too far under their ratings to fill a share", region.Unsellable.MW())
	say(region.Outlasted(terms), "that is what would last for %v", terms.Sustain)
	say(region.Outlasted(terms) && region.Unstated > 0,
		"homes that offer %.3f MW have not said how long it would last, as old agents never do, and count only for the energy that they offer now", region.Unstated.MW())
	say(region.LosesOldAgents(product), "%d of its homes cannot serve %v until their agents of release 0.1.0 are upgraded", region.Devices.OldAgents, product)
	more := region.GivenNotice().OfferUnder(terms) - region.OfferUnder(terms)
	say(more > 0, "its managed batteries would charge for %.3f MW more, in a block that was booked %v ahead", more.MW(), plan.Notice(terms.Sustain))
	say(region.Devices.Basic > 0 && !product.Basic(), "%d of its homes cannot serve %v until their agents are upgraded", region.Devices.Basic, product)
	return why
}
