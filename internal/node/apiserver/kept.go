package apiserver

import (
	"context"

	"prearm/internal/core/fleet"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// refuseLostPrices refuses to declare continuous sales that would drop a price which they do not name. The log
// cannot judge that, as it does for dips, since past sales have left its state for the almanac.
func (s *Server) refuseLostPrices(ctx context.Context, declared []contract.ContinuousSale) error {
	var unpriced contract.ContinuousSales
	now, span := s.now(), contract.Period{From: unit.LastUTC}
	for _, sale := range declared {
		if sale.To = min(sale.To, now); sale.Price == "" && 0 < sale.From && sale.From < sale.To {
			unpriced, span = append(unpriced, sale), contract.Period{From: min(span.From, sale.From), To: max(span.To, sale.To)}
		}
	}
	if unpriced == nil {
		return nil
	}
	past, err := s.cfg.Fleet.Almanac(ctx, fleet.AlmanacQuery{Period: span})
	if err != nil {
		return err
	}
	for _, sale := range unpriced {
		if err := past.Sales.CheckKept(sale); err != nil {
			return invalid("nothing was declared: %v", err)
		}
	}
	return nil
}
