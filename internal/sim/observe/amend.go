package observe

import (
	"context"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/admission"
	"prearm/protocol/contract"
)

// amend books the scenario's delivery blocks at time zero, and changes the
// standing contract whenever the scenario says so.
func (o *Observer) amend(ctx context.Context) {
	select {
	case <-o.begun:
	case <-ctx.Done():
		return
	}
	sales := o.scenario.Sales()
	var blocks []api.Block
	for _, sale := range sales {
		if sale.Until != 0 && len(sale.StandDown) == 0 {
			blocks = append(blocks, api.Block{From: o.zero.Add(sale.At), To: o.zero.Add(sale.Until), Product: &sale.Product, Products: ownProducts(o.scenario, sale), Shares: sale.Shares})
		}
	}
	for _, sale := range sales {
		if len(sale.StandDown) > 0 {
			o.change(ctx, sale.At, func() (api.ContractStatus, error) { return o.client.SetArmed(ctx, false, sale.StandDown...) })
			o.change(ctx, sale.Until, func() (api.ContractStatus, error) { return o.client.SetArmed(ctx, true, sale.StandDown...) })
		} else if sale.Until == 0 {
			c := api.Contract{
				Product: sale.Product, Products: ownProducts(o.scenario, sale), Shares: sale.Shares, Blocks: blocks,
				Lease: api.InSeconds(o.scenario.Contract.Lease), Sustain: api.InSeconds(o.scenario.Contract.Sustain),
			}
			// A scenario's sale is made when it is due, though homes may offer less in a dip or a cut.
			o.change(ctx, sale.At, func() (api.ContractStatus, error) {
				return o.client.Overselling().SetContract(ctx, o.forRegionsSoFar(ctx, c))
			})
		}
	}
}

// change makes a change of contract when it is due, and retries every second. The checker applies a contract from when it was due,
// so one that the cluster never accepts fails the run.
func (o *Observer) change(ctx context.Context, due time.Duration, call func() (api.ContractStatus, error)) {
	if !clock.Sleep(ctx, time.Until(o.zero.Add(due))) {
		return
	}
	for {
		status, err := call()
		if err == nil {
			o.mu.Lock()
			o.taken[due] = time.Since(o.zero)
			o.mu.Unlock()
			o.log.Printf("%7.2f s  contract set, with %d blocks", time.Since(o.zero).Seconds(), len(status.Contract.Blocks))
			return
		}
		if !clock.Sleep(ctx, time.Second) {
			return
		}
		o.log.Printf("the contract was not taken: %v", err)
	}
}

// changes lists every moment at which another contract falls due.
func changes(s *scenario.Scenario, taken map[time.Duration]time.Duration) (all []history.Change) {
	sales := s.Sales()
	standing := sales[0]
	note := func(at time.Duration, sale scenario.Sale) {
		change := history.Change{At: at, Taken: taken[at], Droop: sale.Product == contract.Droop, Products: definitions(s, sale)}
		for _, r := range s.Regions {
			change.Shares = append(change.Shares, sale.Shares[r.Name])
			if standing.Shares[r.Name] > 0 && slices.Contains(sale.StandDown, r.Name) {
				change.StoodDown = append(change.StoodDown, r.Name)
			}
		}
		all = append(all, change)
	}
	for _, sale := range sales[1:] {
		note(sale.At, sale)
		if sale.Until == 0 {
			standing = sale
		} else {
			note(sale.Until, standing)
		}
	}
	return all
}

// ownProducts returns a sale's products by region, or nil if no region ever has one of its own.
func ownProducts(s *scenario.Scenario, sale scenario.Sale) map[string]contract.Product {
	for _, other := range s.Sales() {
		for _, p := range other.Products {
			if p != other.Product {
				return sale.Products
			}
		}
	}
	return nil
}

// definitions returns each region's product, or nil if all sell static, or all droop.
func definitions(s *scenario.Scenario, sale scenario.Sale) (all []history.Product) {
	if ownProducts(s, sale) == nil && (sale.Product == contract.Static || sale.Product == contract.Droop) {
		return nil
	}
	for _, r := range s.Regions {
		d := sale.Products[r.Name].Definition()
		all = append(all, history.Product{
			Trigger: d.Trigger, Full: d.Full, Release: d.Release, Manner: d.Manner, Endurance: d.Endurance,
			BatteriesOnly: admission.BatteriesOnly(sale.Products[r.Name]), FullWithin: d.FullWithin,
		})
	}
	return all
}
