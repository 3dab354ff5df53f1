package check

import (
	"math"

	"prearm/internal/sim/history"
)

// A fleet that answers rises keeps the same promises, turned about the nominal frequency. Its lanes are recorded as
// its devices see them, in that mirror. The world and the API's answers are recorded as they truly were, and are turned here.

// seen turns a true frequency into the fleet's, or back. Zero stands for none.
func (w *world) seen(hz float64) float64 {
	if !w.rises || hz == 0 {
		return hz
	}
	return math.Round((2*nominalNear(hz)-hz)*1e9) / 1e9
}

// turnRun finds whether the fleet answers rises, and if so mirrors run.json.
func (w *world) turnRun() {
	if w.rises = w.Rises(); !w.rises {
		return
	}
	turn := func(products []history.Product) {
		for i := range products {
			p := &products[i]
			p.Trigger, p.Full, p.Release = w.seen(p.Trigger), w.seen(p.Full), w.seen(p.Release)
		}
	}
	turn(w.Products)
	for _, c := range w.Changes {
		turn(c.Products)
	}
	for i := range w.Frequency {
		w.Frequency[i].Hz = w.seen(w.Frequency[i].Hz)
	}
	for i := range w.Faults {
		w.Faults[i].Hz = w.seen(w.Faults[i].Hz)
	}
}

// seenDraw turns a true draw into the fleet's.
func (w *world) seenDraw(watts int32) int32 {
	if w.rises {
		return -watts
	}
	return watts
}
