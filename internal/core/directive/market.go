package directive

import "prearm/internal/core/handover"

// Market returns that of the shard's region.
func (a *Assignment) Market() handover.Market {
	return handover.Market{Group: a.Group, Product: a.Terms.Product}
}
