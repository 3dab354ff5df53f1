package main

// This file says how long a response may last, and holds the long ones to what is sold of the long products.

import (
	"cmp"
	"slices"
)

func (w *world) lasts(p product) int64 { return cmp.Or(int64(p.Endurance*1e9), w.Sustain) }

// enduranceOf bounds that of a plan. Products of one form may differ in it, and a curve does not say which it is of.
// A fallback lasts for as long as the last plan would have, whatever its product.
func (w *world) enduranceOf(g grant, region int) (least, most int64) {
	var own, all []int64
	for i, c := range w.contracts {
		for other := range w.Regions {
			all = append(all, w.lasts(c.product(other)))
		}
		if p := c.product(region); g.version != 0 && p.form() == g.curve.form() && w.mayHaveGranted(i, g) {
			own = append(own, w.lasts(p))
		}
	}
	if own == nil {
		own = append(all, w.Sustain)
	}
	return slices.Min(own), slices.Max(own)
}

// mayAnswerAfresh reports whether a response of some age has served the time of its own plan, and would not have under the next.
func (w *world) mayAnswerAfresh(next, own grant, region int, age int64) bool {
	served, _ := w.enduranceOf(own, region)
	_, longer := w.enduranceOf(next, region)
	return next.version != own.version && served < longer && served-served/1000-second <= age && age < longer+longer/1000+second
}

// backBy returns when load must be back from a response, however long its dip lasts, and however many follow.
// The device counts that time on its own clock.
func backBy(began, endurance, driftPPM int64) int64 {
	most := endurance + 75*second
	return began + most + most/1e6*max(-driftPPM, 0) + 2*filterDelay
}

// heldPastRelease reports whether load is still off too long after the last release of its own product.
// A dip that finds it off puts that release later, though it begins no response.
func (w *world) heldPastRelease(f form, eye sensor, released, now, within int64) bool {
	inDip := false
	for t := released; t < now && t <= released+within; t += tick {
		hz := eye.lowest(w, t, t) - 2*w.margin
		if inDip = hz <= float64(f.trigger)/1000 || inDip && t < released; inDip && hz <= float64(f.trigger+f.rise)/1000 {
			released = t + second + filterDelay
		}
	}
	return now > released+within
}

// An outlasted product has the form of a longer one. It comes with the watts of the responses that are too long to be its own.
type outlasted struct {
	product
	watts series
}

func (w *world) findOutlasted(newSeries func(step int64) series) {
	var sold []product
	for _, c := range w.contracts {
		for region := range w.Regions {
			if p := c.product(region); !slices.Contains(sold, p) {
				sold = append(sold, p)
			}
		}
	}
	for _, p := range sold {
		if slices.ContainsFunc(sold, func(other product) bool { return w.outlasts(other, p) }) {
			w.outlasted = append(w.outlasted, outlasted{p, newSeries(tick)})
		}
	}
}

func (w *world) outlasts(p, other product) bool {
	return p.form() == other.form() && w.lasts(p) > w.lasts(other)
}

// addLong counts a stretch of a response that began at a time.
func (w *world) addLong(c curve, began, driftPPM int64, s span) {
	for _, short := range w.outlasted {
		if from := max(s.from, backBy(began, w.lasts(short.product), driftPPM)+w.lag); c.form() == short.form() && from < s.to {
			short.watts.add(from, c.watts())
			short.watts.add(s.to, -c.watts())
		}
	}
}

// endurances tells once of each product that too many responses outlasted.
func (w *world) endurances() {
	for _, short := range w.outlasted {
		for t := int64(0); t <= w.Duration; t += tick {
			var limit int64
			for _, c := range w.applying(t, true) {
				var total int64
				for region, share := range c.Shares {
					total += share * count(w.outlasts(c.product(region), short.product))
				}
				limit = max(limit, total)
			}
			if watts := short.watts.at(t); watts*100 > limit*105 {
				w.fail("endurance", "%d W of %v responses had outlasted %.0f s at %.2f s, and %d W are sold for longer",
					watts, short.form(), seconds(w.lasts(short.product)), seconds(t), limit)
				break
			}
		}
	}
}
