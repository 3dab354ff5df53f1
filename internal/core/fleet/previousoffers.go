package fleet

import (
	"maps"
	"slices"
	"strings"

	"prearm/internal/core/trend"
	"prearm/protocol/admission"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
)

// inheritOffers keeps a region's past offers for the forecast only if they are known to have been of what can still be
// sold. Format 3 counted every load, unless a product's definition asked for batteries.
func (s *State) inheritOffers() {
	if s.History == nil {
		return
	}
	maps.DeleteFunc(s.History.Reserve, func(name string, _ trend.Trend) bool {
		region, product, offers := strings.Cut(name, " ")
		known := append(slices.Clone(contract.Presets), s.Config.Schedule.Standing.ProductOf(region))
		for _, b := range s.Config.Schedule.Blocks {
			known = append(known, s.Config.Schedule.At(b.From).ProductOf(region))
		}
		return offers && !slices.ContainsFunc(known, func(p contract.Product) bool {
			return p.String() == product && (p.BatteriesOnly || admission.Admits(p, checkin.EVCharger) && admission.LoadsPart(p) == 100)
		})
	})
}
