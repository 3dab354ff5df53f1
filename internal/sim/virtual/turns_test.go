package virtual

import (
	"fmt"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
)

// A paidTurn is a block at 15 s that changes a region's product, and its share.
type paidTurn struct {
	from, to     string
	fromMW, toMW float64
	mix          string
}

const batteriesAlone, withHeaters = "battery: 1", "battery: 0.5, water_heater: 0.5"

// demandFullPay plays the turn with a dip, whose times are in seconds.
func (p paidTurn) demandFullPay(t *testing.T, begins, ends int, nadir float64) {
	t.Run(fmt.Sprintf("%s,%v,%s,%ds", p.to, p.toMW, strings.NewReplacer(" ", "", ":", "=").Replace(p.mix), begins), func(t *testing.T) {
		t.Parallel()
		dip := fmt.Sprintf("[%ds, 50], [%ds, %v], [%ds, %[3]v], [%[5]ds, 50]", begins, begins+1, nadir, ends, ends+1)
		demandFullPay(t, fmt.Sprintf(`
name: paid-in-a-turn
seed: 42
duration: %ds
contract: {product: %s}
regions: [{name: north, devices: 800, mw: %v}]
fleet: {mix: {%s}}
frequency: {points: [[0s, 50], %s]}
amendments: [{at: 15s, for: 1h, product: %s, mw: {north: %v}}]`, ends+60, p.from, p.fromMW, p.mix, dip, p.to, p.toMW))
	})
}

// At the nadir, each contract asks for the same.
func TestADipInATurnToASmallerShareIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, mix := range []string{batteriesAlone, withHeaters} {
		for _, begins := range []int{19, 24, 29} {
			paidTurn{"droop", "static", 0.6, 0.3, mix}.demandFullPay(t, begins, begins+6, 49.65)
		}
		paidTurn{"droop", "static", 0.6, 0.2, mix}.demandFullPay(t, 27, 33, 49.7)
	}
	paidTurn{"nordic-fcr-d-up", "static", 0.6, 0.3, batteriesAlone}.demandFullPay(t, 24, 30, 49.7)
	paidTurn{"droop", "nordic-fcr-d-up-static", 0.6, 0.3, batteriesAlone}.demandFullPay(t, 24, 30, 49.65)
}

// Droop and static have the same rules, and only their shapes differ.
func TestADipThatOutlastsDroopIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, mw := range []float64{0.1, 0.2} {
		paidTurn{"droop", "static", 0.2, mw, batteriesAlone}.demandFullPay(t, 8, 40, 49.45)
	}
}
