package main

import (
	"slices"
	"testing"
)

// inResponse edits the first commanded home that delivered. It is given the place of a record in mid-response, and the baseline then.
func (f forger) inResponse(edit func(own []record, at int, baseline int64) []record) {
	f.homes(func(devices [][]record) {
		for d, own := range devices {
			gave := slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[1] > 300 })
			for i := gave; i >= 0; i-- {
				if own[i].kind == commanded {
					devices[d] = edit(own, gave+1, own[i].f[0])
					return
				}
			}
		}
		f.Fatal("no commanded home delivered")
	})
}

// moveBaseline has it move for an instant, under a limit that allows no draw below least.
func moveBaseline(by, leastAbove int64) func(forger) {
	return func(f forger) {
		f.inResponse(func(own []record, at int, baseline int64) []record {
			moved := record{kind: commanded, at: own[at-1].at, f: [7]int64{baseline + by, baseline + leastAbove}}
			back := record{kind: commanded, at: moved.at, f: [7]int64{baseline, baseline + min(leastAbove, 0)}}
			return slices.Insert(own, at, moved, back)
		})
	}
}

// takeShare has a commanded home's wish take its share for a time, which ends a second before the dip, under some limits of its owner's.
func takeShare(length, limits int64) func(forger) {
	return func(f forger) {
		var end int64
		f.run(func(r *runFile) { end = r.Zero + r.Frequency[1].At - second })
		f.inResponse(func(own []record, _ int, _ int64) []record {
			insert := func(at, watts, limits int64) {
				own = slices.Insert(own, slices.IndexFunc(own, func(r record) bool { return r.at > at }),
					record{kind: able, at: at, f: [7]int64{watts}}, record{kind: limited, at: at, f: [7]int64{limits}})
			}
			own = slices.DeleteFunc(own, func(r record) bool { return r.kind == able && end-length < r.at && r.at < end })
			insert(end-length, 1000, limits)
			insert(end, 2000, 0)
			return own
		})
	}
}

// turnIntoRise gives the lanes, which are recorded in their fleet's mirror, to a fleet that answers rises.
func turnIntoRise(f forger) {
	f.run(func(r *runFile) {
		for i := range r.Frequency {
			r.Frequency[i].Hz = 100 - r.Frequency[i].Hz
		}
		r.Products[0].Trigger, r.Products[0].Full, r.Products[0].Release = 50.1, 50.5, 50.05
	})
	f.notes(baselineField, func(w int64) int64 { return -w })
}

// In this history managed batteries answer a dip, in which their optimisers come to wish for their whole ratings.
func TestForgedManagedBatteries(t *testing.T) {
	tryForgeries(t, "testdata/managed", []forgery{
		{"untouched, but written again", "", moveBaseline(0, -5000)},
		{"turned into a rise", "", turnIntoRise},
		{"in which a baseline undoes the response", "baseline: device", func(f forger) { turnIntoRise(f); moveBaseline(1, -5000)(f) }},
		{"a baseline rises in the response", "baseline: device", moveBaseline(1, -5000)},
		{"an owner's wish takes half of a share for 3 s", "shared: device", takeShare(3*second, 0)},
		{"or only until an inverter can follow", "", takeShare(2*second, 0)},
		{"or the owner's reserve does", "", takeShare(3*second, 1)},
		{"a baseline rises to an owner's limit", "", moveBaseline(500, 500)},
		{"the records are against another baseline than was commanded", "baseline:", func(f forger) {
			f.notes(baselineField, func(w int64) int64 { return w + 100 })
		}},
		{"all are paid from a baseline that is a tenth of their power higher", "energy:", func(f forger) {
			f.statement(column(3, func(j int64) int64 { return j * 11 / 10 }))
		}},
	})
}
