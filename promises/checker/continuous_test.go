package main

import (
	"slices"
	"strings"
	"testing"
)

// follower edits the records of one kind, in the first home that followed the line.
func follower(kind byte, edit func(fields *[7]int64, last bool)) func(forger) {
	return func(f forger) {
		f.home(func(r record) bool { return r.kind == onLine && r.f[1] > 100 }, func(own []record) {
			last := true
			for i := range slices.Backward(own) {
				if own[i].kind == kind {
					edit(&own[i].f, last)
					last = false
				}
			}
		})
	}
}

// endLate has a follower that is on the line take a plan whose lease ended before it was asked for. It gives its power for some time longer, and then nothing.
func endLate(goesOn int64) func(forger) {
	return func(f forger) {
		follows := func(r record) bool { return r.kind == onLine && r.f[1] > 100 }
		f.homes(func(devices [][]record) {
			d := slices.IndexFunc(devices, func(own []record) bool { return slices.ContainsFunc(own, follows) })
			own, version := devices[d], int64(1)<<60
			i := slices.IndexFunc(own, follows)
			at := own[i].at
			rest := slices.DeleteFunc(slices.Clone(own[i+1:]), func(r record) bool { return r.kind == onLine || r.kind == takes })
			own = append(own[:i+1], record{stated, at, [7]int64{version}}, record{granted, at, [7]int64{version, 1000, -3e6}}, record{takes, at, [7]int64{version, 1000}})
			stop := slices.IndexFunc(rest, func(r record) bool { return r.at > at+goesOn })
			devices[d] = append(own, slices.Insert(rest, stop, record{kind: onLine, at: at + goesOn})...)
		})
	}
}

// The home's energy is no longer that of its records, so only the lease is looked at.
func TestAPlanThatComesTooLateEndsTheLastAndAllowsNothing(t *testing.T) {
	for goesOn, breaks := range map[int64]bool{2 * second: false, 3 * second: true} {
		said, _ := judgeForged(t, "testdata/continuous", endLate(goesOn))
		if strings.Contains("\n"+said, "\nlease:") != breaks || strings.Contains(said, "unusable") {
			t.Errorf("after %v s, want the lease to be broken: %v. The checker said:\n%s", seconds(goesOn), breaks, said)
		}
	}
}

func quarterRecords(edit func([]quarterRecord) []quarterRecord) func(forger) {
	return func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) { s.Quarters.Records = edit(s.Quarters.Records) })
	}
}

func eachQuarterRecord(edit func(*quarterRecord)) func(forger) {
	return quarterRecords(func(all []quarterRecord) []quarterRecord {
		for i := range all {
			edit(&all[i])
		}
		return all
	})
}

// In this history batteries follow FCR-N's line for 100 s, and answer a dip meanwhile.
func TestForgedContinuousPlans(t *testing.T) {
	tryForgeries(t, "testdata/continuous", []forgery{
		{"untouched, but written again", "", eachQuarterRecord(func(*quarterRecord) {})},
		{"a home's leases were a second long", "lease: device", follower(granted, func(f *[7]int64, _ bool) { f[2] = 1e6 })},
		{"or three minutes", "envelope: device", follower(granted, set(2, 180e6))},
		{"its last plan has its first's version", "version: device", follower(takes, func(f *[7]int64, last bool) { f[0] -= 5 * count(last) })},
		{"it acknowledged nothing", "capacity: region", follower(stated, set(1, 0))},
		{"operators are told of 2% more", "capacity: region", toOperators(func(c *call) {
			for i, region := range c.Regions {
				c.Regions[i].Continuous += region.Continuous / 50
			}
		})},
		{"a tenth less was sold", "overshoot: the continuous plans", func(f forger) {
			f.run(func(r *runFile) {
				for i, share := range r.Continuous.Sales[0].Shares {
					r.Continuous.Sales[0].Shares[i] = share * 9 / 10
				}
			})
		}},
		{"a record is doubled", "settlement: device", quarterRecords(func(all []quarterRecord) []quarterRecord { return append(all, all[0]) })},
		{"a record is dropped", "settlement: device", quarterRecords(func(all []quarterRecord) []quarterRecord { return all[1:] })},
		{"records lack a minute of what was saved", "settlement: device", eachQuarterRecord(func(r *quarterRecord) { r.Length -= 60 })},
		{"they are unplaced for no reason", "settlement: device", eachQuarterRecord(func(r *quarterRecord) { r.Status = "unplaced" })},
		{"they have a tenth more energy", "energy: the quarter-hour", eachQuarterRecord(func(r *quarterRecord) { r.Up, r.Down = r.Up*11/10, r.Down*11/10 })},
		{"300 J more of each event are called assumed", "baseline:", func(f forger) { f.notes(assumedField, func(mj int64) int64 { return mj + 300_000 }) }},
		{"an event's baselines are 20 W too high", "baseline:", func(f forger) { f.notes(baselineField, func(w int64) int64 { return w + 20 }) }},
		{"an event's baselines leave the line out", "baseline:", func(f forger) {
			f.homes(func(devices [][]record) {
				for _, own := range devices {
					for i := range own {
						own[i].f[0] *= count(own[i].kind != onLine)
					}
				}
			})
		}},
	})
}
