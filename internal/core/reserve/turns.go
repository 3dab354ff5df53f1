package reserve

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/health"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// lookAhead is how long before a booked sale the status warns that earlier agents would fail it.
const lookAhead = 24 * time.Hour

// Turns returns only the [longerTurns] of a change. They are all that is asked of a cancellation.
func Turns(old, next contract.Schedule, now unit.UTC) Asked {
	return Asked{turns: longerTurns(old, next, now), sustain: next.Standing.Sustain}
}

// longerTurns returns each sale of a schedule that follows straight on a shorter response, unless the old one had that turn
// too. A dip may span it, and agents up to 0.2.0 then give nothing for the longer one. Its To is just after the turn.
func longerTurns(old, next contract.Schedule, now unit.UTC) (turns []AskedSale) {
	regions := slices.Sorted(maps.Keys(next.Standing.Shares))
	for _, t := range append([]unit.UTC{now}, slices.Compact(next.Edges(now, unit.LastUTC))...) {
		before, after, oldBefore, oldAfter := salesAt(next, t-1), salesAt(next, t), salesAt(old, t-1), salesAt(old, t)
		to := t + 1
		if t == now { // the change is itself a turn
			before, oldBefore, to = oldAfter, oldAfter, unit.LastUTC
		}
		for _, region := range regions {
			sale, was := after(region), oldAfter(region)
			known := was.outlasts(oldBefore(region)) && sale.Share <= was.Share && !sale.outlasts(was)
			if sale.outlasts(before(region)) && !known {
				turns = append(turns, AskedSale{Sale: sale.Sale, Region: region, To: to})
			}
		}
	}
	return turns
}

// A lastingSale is a sale with the terms of its own schedule.
type lastingSale struct {
	contract.Sale
	terms contract.Terms
}

func salesAt(s contract.Schedule, t unit.UTC) func(region string) lastingSale {
	block, _ := s.BlockAt(t)
	return func(region string) lastingSale {
		sale := block.SaleOf(region, s.Standing)
		return lastingSale{sale, s.Standing.Under(sale.Product)}
	}
}

func (s lastingSale) outlasts(other lastingSale) bool {
	return s.Share > 0 && other.Share > 0 && s.terms.Sustain > other.terms.Sustain
}

// warnOfTurns names a region's next turn that would be refused if it were sold now. It was booked before an upgrade, or
// oversold, or the homes have changed.
func warnOfTurns(w *health.Warnings, r api.Region, sold contract.Schedule, now unit.UTC) {
	if r.Devices.EarlierAgents+r.Devices.OldAgents == 0 {
		return
	}
	for _, t := range sold.Edges(now, now.Add(lookAhead)) {
		sale := salesAt(sold, t)(r.Name)
		if !sale.outlasts(salesAt(sold, t-1)(r.Name)) {
			continue
		}
		if why := (AskedSale{Sale: sale.Sale}).needsEarlierAgents(r, sale.terms); why != "" {
			w.Add("turn_needs_upgrade", api.Notice, r.Name, "Upgrade them before then, or sell no more than that. prearm device list v0.2.0 lists them.",
				"At %s, %s.", t.Time().UTC().Format(time.RFC3339), why)
			return
		}
	}
}

// needsEarlierAgents says why a region cannot make such a turn, or is empty. Their offers are estimated from their number.
func (s AskedSale) needsEarlierAgents(r api.Region, terms contract.Terms) string {
	earlier, serving := r.Devices.EarlierAgents, r.Devices.Leased
	if r.LosesOldAgents(s.Product) {
		serving -= r.Devices.OldAgents // the offer already leaves them out
	} else {
		earlier += r.Devices.OldAgents
	}
	sure := r.OfferUnder(terms) * unit.Watts(max(serving-earlier, 0)) / unit.Watts(max(serving, 1))
	if earlier == 0 || s.Share <= sure {
		return ""
	}
	return fmt.Sprintf("%s would turn to %.3f MW of %v straight from a shorter response, and is known to offer %.3f MW for that: "+
		"if a dip spans the turn, %d of its homes give nothing more until their agents of release 0.2.0 or earlier are upgraded",
		r.Name, s.Share.MW(), s.Product, sure.MW(), earlier)
}
