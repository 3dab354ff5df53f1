package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// continuousNamed returns the continuous preset with a name, in any case, or zero.
func continuousNamed(name string) plan.ContinuousProduct {
	p, _ := plan.ContinuousNamed(strings.ToLower(name))
	return p
}

// bothDirections are what a market may write in the direction of a symmetric product.
var bothDirections = []string{"", "both", "symmetric", "symmetrical", "symmetrisk", "up and down", "up/down", "upp och ned"}

// soldBothWays returns the continuous product that a row names, or zero.
func (f *resultsReader) soldBothWays(name, direction string) (plan.ContinuousProduct, error) {
	p := continuousNamed(cmp.Or(f.ours[name], name))
	if p != 0 && !slices.Contains(bothDirections, strings.ToLower(direction)) {
		return p, fmt.Errorf("direction %q: %v is sold in both at once, so give one row for each period, and write both or nothing", direction, p)
	}
	if p == 0 && direction != "" && slices.Contains(bothDirections, strings.ToLower(direction)) {
		return p, fmt.Errorf("direction %q: write up or down, or name %v or %v with --product or --read-as %q", direction, plan.FCRN, plan.ContinentalFCR, cmp.Or(name, "THEIRS")+"=OURS")
	}
	return p, nil
}

// apart returns the results for dips, and those for a continuous product.
func (f *resultsReader) apart() (dips []api.Result, continuous []api.ContinuousSale) {
	for i, r := range f.results {
		if p := f.continuous[i]; p != 0 {
			continuous = append(continuous, api.ContinuousSale{From: r.From, To: r.To, Region: r.Region, Product: p, Share: r.Share, Price: r.Price})
		} else {
			dips = append(dips, r)
		}
	}
	return dips, continuous
}

// A booked is what a file of results has left the cluster with. Either part is nil if the file has no row for it.
type booked struct {
	*api.ContractStatus
	Continuous *api.ContinuousReserve `json:"continuous,omitempty"`
}

// book books both kinds of result, in one change.
func (s session) book(seller *client.Client, dips []api.Result, continuous []api.ContinuousSale, dryRun bool) (b booked, _ error) {
	bookAll, bookContinuous := seller.BookAll, seller.BookContinuous
	if dryRun {
		bookAll, bookContinuous = seller.PreviewAll, seller.PreviewContinuous
	}
	if dips == nil {
		held, err := bookContinuous(s.ctx, continuous)
		return booked{Continuous: &held}, err
	}
	if continuous != nil { // only for what is shown, and first, so that nothing can fail once they are booked
		held, err := s.Overselling().PreviewContinuous(s.ctx, continuous)
		if err != nil {
			return b, err
		}
		b.Continuous = &held
	}
	status, err := bookAll(s.ctx, api.Booking{Results: dips, Continuous: continuous})
	b.ContractStatus = &status
	return b, err
}

func salesOf(shown []api.ContinuousSale) (sales contract.ContinuousSales) {
	for _, s := range shown {
		sales = append(sales, s.Sale())
	}
	return sales
}

func describeSale(s contract.ContinuousSale, p plan.ContinuousProduct) string {
	return shownSale{s.Share, p.String(), s.Price}.String()
}

// continuousSales returns those that have not ended. A cluster of an earlier release has none, and no such route.
func (s session) continuousSales() ([]api.ContinuousSale, error) {
	e, err := s.Envelope(s.ctx)
	if err != nil || e.Envelope.Plan().Continuous == 0 {
		return nil, err
	}
	held, err := s.Continuous(s.ctx)
	return held.Sales, err
}

// printContinuousSales lists sales as comments, since no contract's file can set them.
func printContinuousSales(t table, sales []api.ContinuousSale) {
	if len(sales) > 0 {
		t.line("# Also sold, in both directions. Only prearm contract book changes these, and a row of 0 MW cancels one:")
	}
	for _, s := range sales {
		t.line("#   %s from %s to %s: %s", s.Region, when(s.From), when(s.To), describeSale(s.Sale(), s.Product))
	}
}

func printContinuousResults(t table, sales []api.ContinuousSale, zone *time.Location) {
	var results []api.Result
	for _, s := range sales {
		results = append(results, api.Result{From: s.From, To: s.To, Region: s.Region, Share: s.Share, Price: s.Price})
	}
	t.line("%v, in both directions:", sales[0].Product)
	printBooked(t, results, zone, func(string) string { return megawatts(0) })
}

func printContinuous(t table, c *api.ContinuousReserve) {
	all := api.ContinuousRegion{Name: "all"}
	for _, r := range c.Regions {
		all.Sold, all.Armed, all.Ceiling, all.Room, all.Reach = all.Sold+r.Sold, all.Armed+r.Armed, all.Ceiling+r.Ceiling, all.Room+r.Room, all.Reach+r.Reach
		all.Homes, all.Unheard = all.Homes+r.Homes, all.Unheard || r.Unheard
	}
	t.line("\n%s MW armed of %s MW sold (%v), in both directions\n", megawatts(all.Armed), megawatts(all.Sold), c.Product)
	t.row("REGION", "SOLD MW", "ARMED", "CEILING", "ROOM", "REACH", "BATTERIES")
	for _, r := range append(slices.Clone(c.Regions), all) {
		if r.Unheard {
			t.row(r.Name, megawatts(r.Sold), megawatts(r.Armed)+"+?", "?", megawatts(r.Room), "?", "?")
		} else {
			t.row(r.Name, megawatts(r.Sold), megawatts(r.Armed), megawatts(r.Ceiling), megawatts(r.Room), megawatts(r.Reach), r.Homes)
		}
	}
}

func printContinuousTerms(t table, p plan.ContinuousProduct) {
	terms := p.Terms()
	t.row("name", p)
	t.row("manner", "continuous, in both directions")
	t.row("begins", fmt.Sprintf("%g Hz from nominal", terms.Deadband.Hz()))
	t.row("full", fmt.Sprintf("%g Hz from nominal", terms.Full.Hz()))
	t.row("full within", terms.FullWithin)
	t.row("endurance", terms.Endurance)
	t.row("power kept to restore charge", fmt.Sprintf("%d%% of the share", terms.KeptPercent))
}

func describeContinuousPlan(c *api.ContinuousPlan) string {
	held := "no share"
	switch {
	case c.Held > 0 && c.LeaseLeft > 0:
		held = fmt.Sprintf("holds %d W each way, surely valid for %.0f s more", c.Held, c.LeaseLeft)
	case c.Held > 0:
		held = fmt.Sprintf("may still hold %d W each way", c.Held)
	}
	if c.Sent != c.Held {
		held += fmt.Sprintf(", and was last sent %d W", c.Sent)
	}
	return fmt.Sprintf("%s; %d W is armed, and it could hold %d W", held, c.Armed, c.Reach)
}
