package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// The north's responses run on, and a home in the south that takes a new plan responds at once.
func TestADipInWhichAShareMovesToAnotherRegionIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1494", "static is not paid in full") {
		return
	}
	demandFullPay(t, `{name: move-in-a-dip, duration: 110s, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 150, mw: 0.1}, {name: south, devices: 150, mw: 0.1}],
		frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [56s, 49.45], [57s, 50]]},
		amendments: [{at: 30s, for: 1h, mw: {north: 0.02, south: 0.18}}]}`)
}

// The first responses end after 30 s, and frequency stays under the trigger for over a lease after the change.
func TestADipThatOutlastsATimedProductIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "B1495", "nordic-ffr is not paid in full") {
		return
	}
	demandFullPay(t, `{name: after-a-timed-product, duration: 200s, contract: {product: nordic-ffr, lease: 20s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 150, mw: 0.1}],
		frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [151s, 49.45], [152s, 50]]},
		amendments: [{at: 70s, for: 1h, product: static}]}`)
}
