package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A Declaration is the authority's word on what was sold from one time on the trace until another.
type Declaration struct {
	From, To unit.UTC
	Product  contract.Product
	Share    unit.Watts
	// Shares and Products are as in a contract. There are none if only the fleet's total was given.
	Shares   map[string]unit.Watts       `json:",omitempty"`
	Products map[string]contract.Product `json:",omitempty"`
	// Covers has those that were given.
	Covers map[string]int `json:",omitempty"`
	// Prices and Cut are as in a contract, if they were given.
	Prices map[string]contract.Price `json:",omitempty"`
	Cut    *int                      `json:",omitempty"`
	// Sustain is zero if it was not given.
	Sustain time.Duration `json:",omitempty"`
}

// A Declare makes a declaration. It counts only in the past, and there it overrides the schedules, which a thief may have set, and earlier declarations.
type Declare struct {
	Declaration
	Reason string
}

func (d Declaration) stretch() sales.Stretch {
	c := contract.Contract{Terms: contract.Terms{Product: d.Product, Sustain: d.Sustain}, Shares: d.Shares, Products: d.Products}
	c.Prices, c.Cut = d.Prices, *cmp.Or(d.Cut, new(sales.Unstated))
	if len(d.Shares) == 0 {
		c.Shares = map[string]unit.Watts{"": d.Share}
	}
	s := sales.Stretch{Period: contract.Period{From: d.From, To: d.To}, Product: d.Product, Sales: sales.Of(c)}
	for i := range s.Sales {
		cover, given := d.Covers[s.Sales[i].Region]
		if s.Sales[i].Cover = cover; !given {
			s.Sales[i].Cover = sales.Unstated
		}
	}
	return s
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
	if err := cmp.Or(contract.CheckPrices(d.Prices, d.Shares), contract.CheckCut(*cmp.Or(d.Cut, new(0)))); err != nil {
		return "", refuse(Invalid, "%v", err)
	}
	// It cannot speak for a time that is still to come, in which the contract may be changed, or forgotten.
	if d.To = min(d.To, s.trueTime()); d.To <= d.From {
		return "", refuse(Conflict, "%v is still to come: declare only what was sold, and use prearm contract set for the rest", d.From)
	}
	replaced, err := s.replacedBy(d.stretch())
	if err != nil {
		return "", refuse(Invalid, "nothing was declared: %v", err)
	}
	if !s.Sales.Ledger.Declare(d.stretch(), x.To) {
		return "", refuse(Conflict, "there are already %d declarations: give a period that takes the place of some", sales.MaxDeclared)
	}
	s.watchDeclared(settlement.Span{From: d.From, To: d.To})
	action := fmt.Sprintf("declared that %g MW %v was sold from %v to %v (%s)", d.Share.MW(), describeProducts(d.Product, d.Products), d.From, d.To, x.Reason)
	if d.Sustain != 0 {
		action += fmt.Sprintf(", to be sustained for %v", d.Sustain)
	}
	if d.Cut != nil {
		action += describeCut(*d.Cut)
	}
	return action + describePrices(d.Prices) + byRegion("; shares: ", d.Shares, inMegawatts) + byRegion("; cover: ", d.Covers, func(percent int) string { return fmt.Sprint(percent, "%") }) + replaced, nil
}

// maxReplacedShown bounds a declaration's line in the audit log. The earlier lines have each sale that it replaces.
const maxReplacedShown = 20

// replacedBy lists the sales that a declaration changes, as they were, unless it would drop something that it does not name.
func (s *State) replacedBy(d sales.Stretch) (text string, _ error) {
	count := 0
	for change := range s.sold().Redeclared(d) {
		if err := change.Loss(d); err != nil {
			return "", err
		}
		if count++; count <= maxReplacedShown {
			text += "; until now, " + change.Replaced()
		}
	}
	if count > maxReplacedShown {
		text += fmt.Sprintf("; and %d more changed", count-maxReplacedShown)
	}
	return text, nil
}

// trueTime returns the command's time, as the meter dates it.
func (s *State) trueTime() unit.UTC {
	return s.Sales.Timeline.Map(s.Meter.Evidence()).Locate(s.moment()).Best
}

// refuseRegions refuses a declaration that names regions, and is not a whole sale. A region that has since retired may be left out, and keeps its own.
func (c *Config) refuseRegions(d Declaration) *Refusal {
	for _, region := range slices.Sorted(maps.Keys(d.Covers)) {
		if _, named := d.Shares[region]; !named || d.Covers[region] < 0 || d.Covers[region] > contract.MaxCover {
			return refuse(Invalid, "a cover of %d%% in %q: give from 0 to %d, for a region whose share is given", d.Covers[region], region, contract.MaxCover)
		}
	}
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
