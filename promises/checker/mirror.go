package main

// A fleet that answers rises records its lanes in a mirror, turned about 50 Hz. This file turns the rest of its history likewise.

import "math"

// turn mirrors the run if its products answer rises, and returns the sign by which a statement's draws are mirrored.
func (r *runFile) turn() int64 {
	if len(r.Products) == 0 || r.Products[0].Trigger < 50 || r.Products[0].Trigger > 55 {
		return 1
	}
	mirror := func(all ...*float64) {
		for _, hz := range all {
			if *hz != 0 {
				*hz = math.Round((100-*hz)*1e9) / 1e9
			}
		}
	}
	for _, c := range append([]change{{Products: r.Products}}, r.Changes...) {
		for i := range c.Products {
			mirror(&c.Products[i].Trigger, &c.Products[i].Full, &c.Products[i].Release)
		}
	}
	for i := range r.Frequency {
		mirror(&r.Frequency[i].Hz)
	}
	return -1
}
