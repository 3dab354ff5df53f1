package check

import (
	"slices"
	"time"
)

// This file says how much of a region's share the responses of an earlier contract hold. No server can end those, and
// promise 5 counts them, so the region would be as short of that with no liars. Only promise 8 allows for it.

// heldByOldResponses leaves out what excuses other regions, so that no watt excuses two. disturbed is by region.
func (f *fleet) heldByOldResponses(region int, at time.Duration, disturbed [][]span) float64 {
	due, _ := f.contractsAt(at)
	form, tick, then := due.products[region].curveForm, f.totals.tick(at), f.totals.tick(at-handBackWithin)
	var othersExcess float64
	for i := range f.Regions {
		if i != region {
			othersExcess += f.outlasting.excess[i][tick]
		}
	}
	inWatts, inProduct := othersExcess, f.heldInProduct(due, form, then)
	for i, found := range f.findings.regions {
		if i == region || anyHas(disturbed[i], at) {
			continue
		}
		short := max(0, f.honestDue(i, at)-found.liars-found.rating-float64(f.totals.regions[i].planned[tick])-f.heldByLoads(i, due, then))
		inWatts -= min(short, othersExcess-f.outlasting.excess[i][tick])
		if due.products[i].curveForm == form {
			inProduct -= short
		}
	}
	return max(inWatts, inProduct, f.heldByLoads(region, due, then))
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

// heldByLoads returns the room that a region lacks beside its own switched loads, under a product that they cannot serve.
// Its limit is the greater of its new one and its old responses.
func (f *fleet) heldByLoads(region int, due *contract, tick int) float64 {
	if !due.products[region].batteriesOnly {
		return 0
	}
	r := &f.totals.regions[region]
	old := r.oldResponsesAt(deepest, tick)
	room := max(old, ceiling*due.shares[region]) - min(old, float64(r.shed[tick]))
	return max(0, enough*due.shares[region]-room)
}
