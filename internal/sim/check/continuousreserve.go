package check

import (
	"fmt"
	"slices"
	"time"
)

// This file judges the 97% rule for a continuous product, and its measured log, in a run with any faults.

// undisturbed reports whether the fleet has had its time to recover from every fault and dip.
func (f *lineFleet) undisturbed(t time.Duration) bool {
	lately := span{t - afterCut, t}
	for _, fault := range f.Faults {
		if f.lasting(fault).meets(lately) {
			return false
		}
	}
	return !slices.ContainsFunc(f.trace.activations(f.triggerHz, 0), lately.meets)
}

// checkReserve demands 97% of the sale in each undisturbed second. Liars, and homes whose sensors have failed,
// may take shares and deliver nothing, so each excuses its rating. One unbroken stretch is one shortfall.
func (f *lineFleet) checkReserve(logged func(time.Duration) bool) {
	c, last := &f.figures, -forever
	for t := time.Second / 2; t < f.Duration; t += time.Second {
		owed, _ := f.sold(fleetWide, span{t - lineRises, t})
		if owed == 0 || !f.undisturbed(t) {
			continue
		}
		c.UndisturbedS++
		c.UnloggedS += count(!logged(t))
		held, _ := f.over(fleetWide, span{t, t}, sustained)
		faulty, _ := f.over(fleetWide, span{t, t}, misreading)
		short := enough*owed - held - faulty - f.liars(fleetWide)
		if short <= 0 {
			continue
		}
		if t > last+time.Second {
			c.Unforced = append(c.Unforced, Shortfall{Region: c.Product, FromS: t.Seconds()})
		}
		s := &c.Unforced[len(c.Unforced)-1]
		last, s.ToS, s.MostW = t, t.Seconds(), max(s.MostW, short)
		s.Text = fmt.Sprintf("from %.1f to %.1f s, with no fault or dip in the %v before, %s was up to %.0f W short", s.FromS, s.ToS, afterCut, c.Product, s.MostW)
	}
}
