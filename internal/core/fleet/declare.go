package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/internal/core/armed"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// maxDeclared bounds the declarations: a year of half hours, and a little more.
const maxDeclared = 20_000

// A Declaration is the authority's word on what was sold from one time on the trace until another.
type Declaration struct {
	From, To unit.UTC
	Product  contract.Product
	Share    unit.Watts
	// Shares and Products are as in a [settlement.Sale]. There are none if only the fleet's total was given.
	Shares   map[string]unit.Watts       `json:",omitempty"`
	Products map[string]contract.Product `json:",omitempty"`
	// Sustain is zero if it was not given.
	Sustain time.Duration `json:",omitempty"`
}

// A Declare makes a declaration. It counts only in the past, and there it overrides the schedules, which a thief may have set, and earlier declarations.
type Declare struct {
	Declaration
	Reason string
}

func (d Declaration) sale() settlement.Sale {
	sale := saleOf(contract.Contract{Terms: contract.Terms{Product: d.Product}, Shares: d.Shares, Products: d.Products}, d.From)
	sale.Share, sale.Source = d.Share, settlement.Declared
	return sale
}

func (s *State) declare(x *Declare) (string, *Refusal) {
	d := x.Declaration
	if d.From <= 0 || d.From >= d.To || d.To > unit.LastUTC || d.Share < 0 || d.Share > contract.MaxShare {
		return "", refuse(Invalid, "%g MW from %v to %v: give a period with from before to, and from 0 to %g MW", d.Share.MW(), d.From, d.To, contract.MaxShare.MW())
	}
	if regions := s.Config.Topology.Regions; len(d.Shares) == 0 && len(regions) == 1 {
		d.Shares = map[string]unit.Watts{regions[0].Name: d.Share}
	}
	if refusal := s.Config.refuseRegions(d); refusal != nil {
		return "", refusal
	}
	// It cannot speak for a time that is still to come, in which the contract may be changed, or forgotten.
	if d.To = min(d.To, s.Sales.Timeline.Map(s.Meter.Evidence()).Locate(s.moment()).Best); d.To <= d.From {
		return "", refuse(Conflict, "%v is still to come: declare only what was sold, and use prearm contract set for the rest", d.From)
	}
	kept := slices.DeleteFunc(slices.Clone(s.Sales.Declared), func(old Declaration) bool { return d.From <= old.From && old.To <= x.To })
	if len(kept) == maxDeclared {
		return "", refuse(Conflict, "there are already %d declarations: give a period that takes the place of some", maxDeclared)
	}
	s.Sales.Declared = append(kept, d)
	s.watchDeclared(settlement.Span{From: d.From, To: d.To})
	action := fmt.Sprintf("declared that %g MW %v was sold from %v to %v (%s)", d.Share.MW(), describeProducts(d.Product, d.Products), d.From, d.To, x.Reason)
	if d.Sustain != 0 {
		action += fmt.Sprintf(", to be sustained for %v", d.Sustain)
	}
	return action + byRegion("; shares: ", d.Shares, inMegawatts), nil
}

// refuseRegions refuses a declaration that names regions, and is not a whole sale. A region that has since retired may be left out.
func (c *Config) refuseRegions(d Declaration) *Refusal {
	if len(d.Shares)+len(d.Products) == 0 {
		return nil
	}
	var sum unit.Watts
	shares, products := maps.Clone(d.Shares), maps.Clone(d.Products)
	for _, region := range c.Topology.Regions {
		share, named := shares[region.Name]
		if !named && region.Retired {
			continue
		}
		if !named || share < 0 || share > contract.MaxShare {
			return refuse(Invalid, "give the share of %s, from 0 to %g MW: a declaration names every region, or none", region.Name, contract.MaxShare.MW())
		}
		sum += share
		delete(shares, region.Name)
		delete(products, region.Name)
	}
	if unknown := slices.AppendSeq(slices.Collect(maps.Keys(shares)), maps.Keys(products)); len(unknown) > 0 {
		return refuse(Invalid, "there is no region %q: if it was added after the backup, add it again first", slices.Min(unknown))
	}
	if sum != d.Share {
		return refuse(Invalid, "the regions' shares add up to %g MW, and the total is given as %g MW", sum.MW(), d.Share.MW())
	}
	return nil
}

// watchDeclared finds the events of a declared span again.
func (b *Books) watchDeclared(span settlement.Span) {
	watches := b.watchesBy(b.Meter.Evidence(), span.From).Then(b.Meter.Watches.Since(span.To))
	for _, e := range b.Meter.Near(settlement.Span{From: span.From, To: span.To.Add(contract.MaxLease + contract.MaxSustain)}) {
		if !e.Closed && !slices.Equal(watches, b.Meter.Watches) {
			b.keepTrace(e)
		}
	}
	excluding := b.excluding()
	b.Meter.Rewatch(watches, span, nil)
	b.carryExclusions(excluding)
}

// sustainAt returns the sustain time that was due at t. It is zero if it has been forgotten, and a declaration does not give it.
func (h salesHistory) sustainAt(t unit.UTC) time.Duration {
	if d, found := h.declaredAt(t); found && (d.Sustain != 0 || h.forgot(t)) {
		return d.Sustain
	}
	return h.standingAt(t).Sustain
}

func (h salesHistory) declaredAt(t unit.UTC) (_ Declaration, found bool) {
	for _, d := range slices.Backward(h.declared) {
		if d.From <= t && t < d.To {
			return d, true
		}
	}
	return Declaration{}, false
}

// at returns the contract that was due at t, and says how that is known.
func (h salesHistory) at(t unit.UTC) settlement.Sale {
	sale := h.scheduled(t)
	if h.forgot(t) {
		sale.Source = settlement.Assumed
	}
	d, found := h.declaredAt(t)
	if !found {
		return sale
	}
	declared := d.sale()
	moved := d.Shares != nil && !maps.Equal(d.Shares, sale.Shares)
	if moved || sale.Source == settlement.Assumed || !declared.SameOwed(sale) || h.sustainAt(t) != h.standingAt(t).Sustain {
		return declared
	}
	return sale
}

// paidAt is at, with no shares under a declaration of only the total: a thief may have kept that, and moved megawatts between regions.
func (h salesHistory) paidAt(t unit.UTC) settlement.Sale {
	sale := h.at(t)
	if d, found := h.declaredAt(t); found && d.Shares == nil && len(sale.Shares) > 1 {
		sale.Shares = nil
	}
	if !h.forgot(t) {
		sale.Covers = h.standingAt(t).CoverLimits
	}
	return sale
}

// planned returns the contracts under which plans may have been granted at t. Homes followed the log's even if
// another was sold, except in a gap, where the log only carries on from before.
func (h salesHistory) planned(t unit.UTC, gaps armed.Gaps) (contracts []contract.Contract) {
	logged := max(t, h.standing[0].From) // a recording may be older than the cluster
	terms := h.standingAt(logged)
	add := func(s settlement.Sale, sustain time.Duration) {
		c := contract.Contract{Terms: contract.Terms{Product: s.Product, Lease: terms.Lease, Sustain: sustain}, Shares: s.Shares, Products: s.Products}
		if c.Shares == nil {
			c.Shares = map[string]unit.Watts{"": s.Share}
		}
		contracts = append(contracts, c)
	}
	d, declared := h.declaredAt(t)
	if declared {
		add(d.sale(), cmp.Or(d.Sustain, terms.Sustain))
	}
	if !declared || !slices.ContainsFunc(gaps, func(g armed.Gap) bool { return g.From <= t && t < g.To }) {
		add(h.scheduled(logged), terms.Sustain)
	}
	return contracts
}
