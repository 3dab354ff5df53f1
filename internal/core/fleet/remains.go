package fleet

import (
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// While anything is left of an earlier contract, the fleet may keep to the largest that has been sold since, in watts
// and in each product (promise 5). A response can outlast more than one change. See journal/swapping-products.md.

// mostPrevious bounds [Rollout.Previous].
const mostPrevious = 3

// remains are watts that are left of earlier contracts, by the latest in [Rollout.Previous] that they can be from.
type remains [mostPrevious]unit.Watts

func (m remains) total() (sum unit.Watts) {
	for _, watts := range m {
		sum += watts
	}
	return sum
}

func anyForm(form) bool { return true }

// lastSold returns the latest of Previous in which a region had a share of such a form. The oldest stands for all before it.
func (r Rollout) lastSold(region string, such func(form) bool) int {
	for i, c := range r.Previous {
		if c.Shares[region] > 0 && such(formOf(c.ProductOf(region))) {
			return i
		}
	}
	return max(0, len(r.Previous)-1)
}

// fitEarlier returns how much of what remains needs no room in the due contract, whichever part of it ends first.
// size measures a contract.
func (r Rollout) fitEarlier(old remains, size func(contract.Contract) unit.Watts) (fits unit.Watts) {
	due := size(r.Due)
	largest := due
	for i, c := range r.Previous {
		largest = max(largest, size(c))
		fits = min(fits+old[i], largest-due)
	}
	return fits
}
