package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// An outage is a time, in seconds, for which some regions' homes can give nothing.
type outage struct {
	from, to float64
	regions  []int
}

func dead(from, to float64, regions ...int) outage { return outage{from, to, regions} }

func nanoseconds(s float64) int64 { return int64(s * 1e9) }

func (f forger) disable(o outage) {
	during := span{nanoseconds(o.from), nanoseconds(o.to)}
	var zero int64
	f.run(func(r *runFile) { zero = r.Zero })
	f.homes(func(devices [][]record) {
		for d, own := range devices {
			if !slices.Contains(o.regions, int(own[0].f[1])) {
				continue
			}
			back := record{kind: able, at: zero + during.to}
			for i, r := range own {
				if r.kind == able && r.at <= back.at {
					back.f = r.f
					own[i].f[0] *= count(!during.has(r.at - zero))
				}
			}
			devices[d] = append(own, record{kind: able, at: zero + during.from}, back)
			slices.SortStableFunc(devices[d], func(a, b record) int { return int(a.at - b.at) })
		}
	})
}

func struck(from, until float64, f fault) func(*runFile) {
	return func(r *runFile) {
		f.From, f.Until = r.Zero+nanoseconds(from), r.Zero+nanoseconds(until)
		r.Faults = append(r.Faults, f)
	}
}

// changed gives one region another share at a time, with a lease of 20 s.
func changed(at float64, region int, share int64) func(*runFile) {
	return func(r *runFile) {
		c := change{At: nanoseconds(at), Products: slices.Clone(r.Products)}
		for _, each := range r.Regions {
			c.Shares = append(c.Shares, each.Share)
		}
		c.Shares[region] = share
		r.Lease, r.Changes = 20*second, []change{c}
	}
}

func swapped(r *runFile) {
	changed(23, ffr, r.Regions[ffr].Share)(r)
	p := r.Changes[0].Products
	p[ffr], p[plain] = p[plain], p[ffr]
}

// The north has 20 kW, the south 40 and the east 25. The dip is released at 28.4 s. The east's load is back by 80 s, and the south's by 125 s.
func TestForgedShortfalls(t *testing.T) {
	asItWas := func(*runFile) {}
	kill, cut, dark := fault{Do: "kill", Nodes: []int{0}}, fault{Do: "cut_region", Region: "north"}, fault{Do: "reboot_devices", Region: "north"}
	for _, c := range []struct {
		name   string
		outage outage
		edit   func(*runFile)
		short  string
	}{
		{"a tenth of a second in calm", dead(10, 10.1, fcr), asItWas, "north"},
		{"a dip, and the target wait", dead(22.2, 30.8, fcr), asItWas, ""},
		{"just before the dip", dead(21.9, 25, fcr), asItWas, "north"},
		{"past the target wait", dead(25, 31.1, fcr), asItWas, "north"},
		{"a lost node gives a second more", dead(25, 31.8, fcr), struck(28.5, 30, kill), ""},
		{"and no more", dead(25, 32.1, fcr), struck(28.5, 30, kill), "north"},
		{"nor if it was lost at another time", dead(25, 31.8, fcr), struck(50, 52, kill), "north"},
		{"a lost node excuses nothing in calm", dead(50, 51, fcr), struck(50, 52, kill), "north"},
		{"a cut, and 30 s", dead(5, 51.4, fcr), struck(5, 21.5, cut), ""},
		{"longer, though it healed at the dip", dead(5, 51.7, fcr), struck(5, 21.5, cut), "north"},
		{"another region's cut", dead(10, 11, ffr), struck(5, 21.5, cut), "south"},
		{"a cut of other homes", dead(10, 11, fcr), struck(5, 21.5, fault{Do: "cut_region", Region: "north", Share: 0.3}), "north"},
		{"a lease after a loss of power", dead(40, 99.9, fcr), struck(40, 45, dark), ""},
		{"longer", dead(40, 100.2, fcr), struck(40, 45, dark), "north"},
		{"a larger share has a lease to fill", outage{}, changed(115.1, fcr, 40_000), ""},
		{"but not more", outage{}, changed(114.8, fcr, 40_000), "north"},
		{"the lesser share is owed meanwhile", dead(120, 121, fcr), changed(116, fcr, 40_000), "north"},
		{"the excess of old responses", dead(50, 55, fcr), changed(23, plain, 0), ""},
		{"for a lease after it ends", dead(85, 89, fcr), changed(23, plain, 0), ""},
		{"after that lease", dead(101, 102, fcr), changed(23, plain, 0), "north"},
		{"before the change", dead(35, 36, fcr), changed(40, plain, 0), "north"},
		{"more than the excess", dead(50, 55, fcr), changed(23, plain, 20_000), "north"},
		{"responses that began after the change's lease", dead(50, 55, fcr), changed(1, plain, 0), "north"},
		{"a region's own excess", dead(50, 55, ffr), changed(23, ffr, 20_000), "south"},
		{"one excess covers the north", dead(50, 55, fcr), changed(23, ffr, 20_000), ""},
		{"or the east", dead(50, 55, plain), changed(23, ffr, 20_000), ""},
		{"but not both", dead(50, 55, fcr, plain), changed(23, ffr, 20_000), "north east"},
		{"a swap of products has no excess", dead(50, 55, ffr), swapped, "south"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			said, _ := judgeForged(t, "testdata/products", func(f forger) { f.disable(c.outage); f.run(c.edit) })
			var short []string
			for _, m := range regexp.MustCompile(`(?m)^reserve: (\w+)`).FindAllStringSubmatch(said, -1) {
				short = append(short, m[1])
			}
			if strings.Join(short, " ") != c.short || !strings.Contains(said, `"broken":`) {
				t.Errorf("want %q called short, but the checker said:\n%s", c.short, said)
			}
		})
	}
}
