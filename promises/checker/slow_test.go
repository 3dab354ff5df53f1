package main

import (
	"slices"
	"strings"
	"testing"
)

// A rise is how a battery with a share answers the stored history's step, counted from the true crossing: a tenth of its power, and then all.
type rise struct {
	slow         bool
	begins, full int64
	productTakes float64 // seconds
}

func (e rise) forge(f forger) {
	var crossing int64
	f.run(func(r *runFile) {
		crossing = r.Zero + (r.Frequency[1].At+r.Frequency[2].At)/2
		r.Products = slices.Repeat([]product{{Trigger: 49.8, Release: 49.85, Manner: "latch", FullWithin: e.productTakes}}, len(r.Regions))
	})
	f.homes(func(devices [][]record) {
		gives := func(r record) bool { return r.kind == power && r.f[1] > 500 }
		d := slices.IndexFunc(devices, func(own []record) bool { return own[0].f[2] == battery && slices.ContainsFunc(own, gives) })
		own := devices[d]
		whole := own[slices.IndexFunc(own, gives)].f[0]
		for i, r := range own {
			if r.kind == power && r.at < crossing+e.full {
				own[i].f[1] = whole / 10 * count(r.at >= crossing+e.begins)
			}
		}
		for at, watts := range map[int64]int64{crossing + e.begins: whole / 10, crossing + e.full: whole} {
			own = slices.Insert(own, slices.IndexFunc(own, func(r record) bool { return r.at > at }), record{kind: power, at: at, f: [7]int64{whole, watts}})
		}
		if e.slow {
			own = slices.Insert(own, 2, record{kind: slow, at: own[1].at})
		}
		devices[d] = own
	})
}

// The forged home's energy is no longer that of its record, so only the rules of speed are looked at.
func TestOnlyASlowBatteryHasTwoAndAHalfSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		rise
		breaks string
	}{
		"a prompt one is full in time":        {rise{false, 900 * ms, 950 * ms, 3}, ""},
		"or is not":                           {rise{false, 900 * ms, 1100 * ms, 3}, "act"},
		"a slow one is full in time":          {rise{true, 950 * ms, 2450 * ms, 3}, ""},
		"or is not, though it begins in time": {rise{true, 950 * ms, 2550 * ms, 3}, "act"},
		"or begins late":                      {rise{true, 1100 * ms, 1200 * ms, 3}, "act"},
		"or serves a product that is quicker": {rise{true, 950 * ms, 2450 * ms, 2.9}, "product"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			said, _ := judgeForged(t, "testdata/history", c.forge)
			for _, rule := range []string{"act", "product", "unusable history"} {
				if broken := strings.Contains("\n"+said, "\n"+rule+":"); broken != (rule == c.breaks) {
					t.Errorf("%s is broken: %v. The checker said:\n%s", rule, broken, said)
				}
			}
		})
	}
}
