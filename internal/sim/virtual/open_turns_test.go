package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// Promise 5. The north's loads are still off from a timed product when it turns to a smaller share for batteries alone.
func TestOldResponsesLeaveNoMoreInForceThanTheirPeakAfterATurn(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "V1510", "the plans in force in north came to") {
		return
	}
	for seed := range uint64(16) {
		s := parsed(t, `
name: turn-beside-timed-responses
duration: 130s
contract: {product: nordic-fcr-d-up, lease: 12s}
regions: [{name: north, devices: 200, mw: 0.035}]
fleet: {mix: {battery: 0.4, water_heater: 0.35, ev_charger: 0.25}}
frequency: {points: [[0s, 50], [3.3s, 50], [4s, 49.6], [6.5s, 49.6], [6.9s, 50]]}
amendments:
  - {at: 3.4s, mw: {north: 0.063}, products: {north: nordic-ffr}}
  - {at: 35s, mw: {north: 0.035}, products: {north: nordic-fcr-d-up}}`)
		s.Seed = seed + 1
		if o := play(t, s, crash); !o.Kept() {
			o.demand(t, false, "broken: %v", o.Broken())
			return
		}
	}
}
