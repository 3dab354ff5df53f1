package check

import "time"

// handBackWithin is how soon homes that wait are planned for the room that a restored load has freed.
const handBackWithin = 4 * time.Second

// heldByBorrowers returns, by tick, how much of a region's share is still in the responses of those who covered for
// it in a cut. No server can end a response, so the region would be as short of that with no liars (C7).
// It lasts until the other regions first deliver no more than their own shares, and is never over their published loans.
func (f *fleet) heldByBorrowers(region int) []float64 {
	held, loans := make([]float64, f.totals.ticks), make([][]float64, len(f.Regions))
	for _, c := range f.cuts {
		if c.region != region || c.partial || c.to >= f.Duration {
			continue
		}
		for tick := f.totals.tick(c.to + afterCut); tick < len(held); tick++ {
			then := f.totals.time(tick) - handBackWithin
			var over, borrowed float64
			for i := range f.Regions {
				if i == region {
					continue
				}
				if loans[i] == nil {
					loans[i] = f.loans(i)
				}
				over += float64(f.totals.regions[i].delivered[f.totals.tick(then)]) - f.share(i, then)
				borrowed += loans[i][tick]
			}
			if over <= 0 {
				break
			}
			held[tick] = min(over, ceiling*borrowed)
		}
	}
	return held
}
