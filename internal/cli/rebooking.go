package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// shownRebookings is enough to show that a file is of the wrong days.
const shownRebookings = 10

// A rebooking is what a file of results makes of a sale that was booked already.
type rebooking struct {
	region    string
	from      unit.UTC
	was, will shownSale
}

type shownSale struct {
	share   unit.Watts
	product string
	price   contract.Price
}

func (s shownSale) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%g MW of %v at %s", s.share.MW(), s.product, s.price), " at ")
}

// takesAway reports whether something that was sold is gone, and has not just been given its price.
func (r rebooking) takesAway() bool {
	priced := r.was
	priced.price = r.will.price
	return r.was.share > 0 && (r.was.price != "" || priced != r.will)
}

// rebookings says how a booking changes the sales of both kinds.
func rebookings(before api.Contract, soldBefore []api.ContinuousSale, after booked) (changes []rebooking) {
	now := unit.FromTime(time.Now())
	if after.ContractStatus != nil {
		changes = dipsRebooked(scheduleOf(before, now), scheduleOf(after.Contract, now), now)
	}
	if after.Continuous != nil {
		changes = append(changes, continuousRebooked(salesOf(soldBefore), salesOf(after.Continuous.Sales), now)...)
	}
	return slices.DeleteFunc(changes, func(r rebooking) bool { return r.was == r.will })
}

func dipsRebooked(old, next contract.Schedule, now unit.UTC) (changes []rebooking) {
	shown := func(b contract.Block, region string) shownSale {
		sale := b.SaleOf(region, old.Standing)
		return shownSale{sale.Share, sale.Product.String(), b.Prices[region]}
	}
	for _, p := range old.Beside(next, now) {
		for _, region := range p.Before.Regions() {
			changes = append(changes, rebooking{region, p.After.From, shown(p.Before, region), shown(p.After, region)})
		}
	}
	return changes
}

func continuousRebooked(before, next contract.ContinuousSales, now unit.UTC) (changes []rebooking) {
	for _, old := range before {
		times := []unit.UTC{max(old.From, now)}
		for _, s := range next.In(old.Region) {
			times = append(times, s.From, s.To)
		}
		times = slices.DeleteFunc(times, func(t unit.UTC) bool { return t < max(old.From, now) || t >= old.To })
		for _, t := range slices.Compact(times) {
			product, will := old.Product.String(), next.At(old.Region, t)
			changes = append(changes, rebooking{old.Region, t, shownSale{old.Share, product, old.Price}, shownSale{will.Share, product, will.Price}})
		}
	}
	return changes
}

// describeRebookings has a line for each of the first few. done says that they have been made.
func describeRebookings(changes []rebooking, zone *time.Location, done bool) (lines []string) {
	one, more := "%s from %s is booked as %s, and would be %s", "%d more booked sales would change"
	if done {
		one, more = "%s from %s was booked as %s, and is now %s", "%d more booked sales have changed"
	}
	for _, c := range changes[:min(len(changes), shownRebookings)] {
		lines = append(lines, fmt.Sprintf(one, c.region, c.from.Time().In(zone).Format(time.RFC3339), c.was, c.will))
	}
	if len(changes) > shownRebookings {
		lines = append(lines, fmt.Sprintf(more, len(changes)-shownRebookings))
	}
	return lines
}

func printLines(w io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintln(w, line)
	}
}

// refuseOneAuction refuses a file of one auction among several, if it would take the place of sales that may be another's.
func refuseOneAuction(column, auction string, changes []rebooking, zone *time.Location) error {
	if changes = slices.DeleteFunc(changes, func(r rebooking) bool { return !r.takesAway() }); len(changes) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was booked: the file has only the auction %q, and would replace what may be another's sales. "+
		"Put every auction's rows for these times in one file, or if it is to replace them, remove the column %q:\n%s",
		auction, column, strings.Join(describeRebookings(changes, zone, false), "\n"))
}
