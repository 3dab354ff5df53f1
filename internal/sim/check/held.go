package check

import (
	"slices"
	"time"
)

// This file says how much of a region's share the responses of an earlier contract hold. No server can end those, and
// promise 5 counts them, so the region would be as short of that with no liars. Only promise 8 allows for it.

func (f *fleet) heldByOldResponses(region int, at time.Duration) float64 {
	var excess float64
	for i := range f.Regions {
		if i != region {
			excess += f.outlasting.excess[i][f.totals.tick(at)]
		}
	}
	due, _ := f.contractsAt(at)
	then := f.totals.tick(at - handBackWithin)
	return max(excess, f.heldInProduct(due, due.products[region].curveForm, then), f.heldByLoads(region, due, then))
}

// heldInProduct returns how much of a product's due total is in the old responses of regions that have left it. They
// take none of it as far as a larger contract, which applies while they run, has room for them.
func (f *fleet) heldInProduct(due *contract, form curveForm, tick int) (held float64) {
	first, levels := f.judgedLevels()
	old, latest := make([]float64, levels), 0
	for i := range f.Regions {
		if due.products[i].curveForm == form {
			continue
		}
		r, inForce := &f.totals.regions[i], 0.0
		for j, step := range r.inForce[firstForm+slice(slices.Index(f.forms, form))] {
			inForce += float64(step[tick])
			old[j] += min(inForce, r.oldResponsesAt(first+j, tick))
		}
		for _, c := range f.contracts[:due.index] {
			if inForce > 0 && c.products[i].curveForm == form && c.shares[i] > 0 {
				latest = max(latest, c.index)
			}
		}
	}
	var largest float64
	for _, c := range f.contracts[latest : due.index+1] {
		largest = max(largest, c.totalOf(form))
	}
	for j, watts := range old {
		if height := form.height(first + j); height > 0 {
			held = max(held, watts/height-ceiling*(largest-due.totalOf(form)))
		}
	}
	return held
}

func (c *contract) totalOf(form curveForm) (total float64) {
	for i, share := range c.shares {
		if c.products[i].curveForm == form {
			total += share
		}
	}
	return total
}

// heldByLoads returns how much of a region's limit its own switched loads take, under a product that they cannot serve.
// That limit is the greater of its new one and its old responses.
func (f *fleet) heldByLoads(region int, due *contract, tick int) float64 {
	if !due.products[region].batteriesOnly {
		return 0
	}
	r := &f.totals.regions[region]
	old := r.oldResponsesAt(deepest, tick)
	return min(old, float64(r.shed[tick])) - max(0, old-ceiling*due.shares[region])
}
