package sales

import (
	"slices"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A region's group and cover, and the fleet's cut, say how its work and its money are shared. They hold for all that it sells,
// so a continuous product takes them from here, whatever was sold for dips.

// SharingOf returns a sale that has only those of a region. One that has no row has the terms that it was added with.
func (s Stretch) SharingOf(region string) Sale {
	from := Sale{Cover: contract.DefaultCover}
	if own := s.In(region); len(own) > 0 {
		from = own[0]
	} else if len(s.Sales) > 0 {
		from.Cut, from.PayAssumed = s.Sales[0].Cut, s.Sales[0].PayAssumed
	}
	return Sale{Region: region, Group: from.Group, Cover: from.Cover, Cut: from.Cut, PayAssumed: from.PayAssumed || s.Source == Assumed}
}

// Sharing returns the stretches from one time until another in which no region's [Stretch.SharingOf] changes. Their sales have nothing else.
func (h History) Sharing(from, to unit.UTC) (all []Stretch) {
	for logged := range h.stretches(from, to) {
		s, shared := h.overruled(logged), Stretch{Period: logged.Period}
		for _, sale := range s.Sales {
			if sale.Region != "" {
				shared.Sales = append(shared.Sales, s.SharingOf(sale.Region))
			}
		}
		if !slices.Equal(s.Sales, logged.Sales) { // a declaration may give only a total, or leave out a region that has since retired
			for _, sale := range h.coversOf(logged).Sales {
				if terms := s.SharingOf(sale.Region); len(s.In(sale.Region)) == 0 {
					terms.Group, terms.Cover = sale.Group, sale.Cover
					shared.Sales = append(shared.Sales, terms)
				}
			}
			slices.SortFunc(shared.Sales, func(a, b Sale) int { return a.compare(&b) })
		}
		if n := len(all); n > 0 && slices.Equal(all[n-1].Sales, shared.Sales) {
			all[n-1].To = shared.To
		} else {
			all = append(all, shared)
		}
	}
	return all
}
