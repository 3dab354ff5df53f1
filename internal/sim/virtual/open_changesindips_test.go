package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// The first responses end after 30 s, and frequency stays under the trigger for over a lease after the change.
func TestADipThatOutlastsATimedProductIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, `{name: after-a-timed-product, duration: 200s, contract: {product: nordic-ffr, lease: 20s}, fleet: {mix: {battery: 1}},
		regions: [{name: north, devices: 150, mw: 0.1}],
		frequency: {points: [[0s, 50], [20s, 50], [21s, 49.45], [151s, 49.45], [152s, 50]]},
		amendments: [{at: 70s, for: 1h, product: static}]}`)
}
