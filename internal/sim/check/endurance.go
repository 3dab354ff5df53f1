package check

import (
	"slices"
	"time"

	"prearm/internal/sim/history"
)

// Products may share a form, and differ only in how long they last. A history does not say which of them a plan is of.
// But a response that outlasts the shorter is of a longer one, and must fit what is sold of those (promise 5).

// findEndurances lists the products that are ever sold, and that another of the same form outlasts.
func (w *world) findEndurances() {
	var sold []product
	for _, c := range w.contracts {
		sold = append(sold, c.products...)
	}
	for _, p := range sold {
		if slices.ContainsFunc(sold, p.isOutlastedBy) && !slices.Contains(w.shorter, p) {
			w.shorter = append(w.shorter, p)
		}
	}
}

func (p product) isOutlastedBy(other product) bool {
	return other.curveForm == p.curveForm && other.sustain > p.sustain
}

// firstShorter is the first of the slices that hold the responses which have outlasted each of those products.
func (w *world) firstShorter() slice { return firstForm + slice(len(w.forms)) }

// addLongResponses adds the device's responses to those slices.
func (d *device) addLongResponses() {
	first, _ := d.judgedLevels()
	for k, p := range d.shorter {
		sums := d.totals.regions[d.life.Region].inForce[d.firstShorter()+slice(k)]
		for i := range d.moments {
			m := &d.moments[i]
			curve, began := d.oldestResponse(m)
			from := max(m.from, began+p.sustain+p.sustain/clockError+returnWithin+actWithin)
			if curve.Watts == 0 || formOf(curve) != p.curveForm || from >= m.to {
				continue
			}
			var above int64
			for j, sum := range sums {
				watts := int64(owed(curve, first+j))
				sum.add(d.totals.tick(from-d.host.Offset), watts-above)
				sum.add(d.totals.tick(m.to-d.host.Offset), above-watts)
				above = watts
			}
		}
	}
}

// oldestResponse returns the curve of the response that has been in force for longest, if any is, and when it began.
func (d *device) oldestResponse(m *moment) (history.Curve, time.Duration) {
	curves := d.clustersInForce(m)
	if curves[2].Watts > 0 || curves[1].Watts == 0 {
		return curves[2], m.carriedFrom
	}
	return curves[1], d.turns[m.turn].sustainedFrom()
}
