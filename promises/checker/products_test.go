package main

import (
	"slices"
	"strings"
	"testing"
)

// In this history the regions sell FCR-D, FFR and static. Twelve homes move from the second to the third, and ten join late.
const fcr, ffr, plain = 0, 1, 2

func (f forger) run(edit func(*runFile)) { document(f, "run.json", edit) }

// handBack has the first home that responded under a product stop asking for power so long after it began.
func (f forger) handBack(sold func(form) bool, after int64) {
	f.home(func(r record) bool { return r.kind == began && curve(r.f[1]).watts() > 0 && sold(curve(r.f[1]).form()) }, func(own []record) {
		start := slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[1] > 0 })
		for i := start + 1; i < len(own); i++ {
			if own[i].kind == power {
				own[i].at = own[start].at + after
			}
		}
		end := own[len(own)-1].at
		own[len(own)-1].at = max(end, own[start].at+after+second)
		slices.SortStableFunc(own, func(a, b record) int { return int(a.at - b.at) })
	})
}

// releaseEarly has the first home that responded under a product mark its own release so long after it began, and give nothing from then on.
func (f forger) releaseEarly(sold func(form) bool, after int64) {
	f.handBack(sold, after)
	f.homes(func(devices [][]record) {
		for d, own := range devices {
			if slices.ContainsFunc(own, func(r record) bool { return r.kind == began && curve(r.f[1]).watts() > 0 && sold(curve(r.f[1]).form()) }) {
				at := own[slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[1] > 0 })].at + after
				devices[d] = slices.Insert(own, slices.IndexFunc(own, func(r record) bool { return r.at > at }), record{kind: extra, at: at})
				return
			}
		}
	})
}

// holdThrough has the first home that responded under a product mark its own release at a time, and keep its load off
// until another. Its activation lasts as long, and it answers none of the later dips, of 2 s each.
func (f forger) holdThrough(sold func(form) bool, released, back int64, dips ...int64) {
	var zero int64
	f.run(func(r *runFile) {
		zero = r.Zero
		for _, at := range dips {
			dip := slices.Clone(r.Frequency[1:5])
			for i, after := range []int64{0, 100 * ms, 2 * second, 2100 * ms} {
				dip[i].At = at + after
			}
			r.Frequency = append(r.Frequency, dip...)
		}
	})
	f.home(func(r record) bool { return r.kind == began && curve(r.f[1]).watts() > 0 && sold(curve(r.f[1]).form()) }, func(own []record) {
		gave := slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[1] > 0 })
		for i := gave + 1; i < len(own); i++ {
			switch own[i].kind {
			case power:
				own[i].at = zero + back
			case ended:
				own[i] = record{kind: extra, at: zero + released}
			}
		}
		slices.SortStableFunc(own, func(a, b record) int { return int(a.at - b.at) })
	})
}

// The other homes answer no forged dip, so other rules break too.
func TestASecondDipExcusesNoLateHandBack(t *testing.T) {
	isStatic := func(f form) bool { return f == static }
	for name, c := range map[string]struct {
		sold           func(form) bool
		released, back int64
		dips           []int64
		late           bool
	}{
		"a static load is back 45 s after the second release": {isStatic, 29, 108, []int64{60 * second}, false},
		"or 48 s":                                  {isStatic, 29, 111, []int64{60 * second}, true},
		"or is overdue when a third dip comes":     {isStatic, 29, 120, []int64{60 * second, 111 * second}, true},
		"a timed load is back 75 s after its time": {isTimed, 53, 127, []int64{100 * second}, false},
		"or 78 s": {isTimed, 53, 131, []int64{100 * second}, true},
	} {
		said, _ := judgeForged(t, "testdata/products", func(f forger) { f.holdThrough(c.sold, c.released*second, c.back*second, c.dips...) })
		if strings.Contains(said, "handback: ") != c.late || strings.Contains(said, "manner: ") {
			t.Errorf("%s: want late to be %v, but the checker said:\n%s", name, c.late, said)
		}
	}
}

// giveMore has every home that responded under a product deliver a fifth more than it was asked for.
func (f forger) giveMore(sold func(form) bool) {
	f.homes(func(devices [][]record) {
		for _, own := range devices {
			serves := false
			for i, r := range own {
				if serves = serves || r.kind == began && sold(curve(r.f[1]).form()); serves && r.kind == power {
					own[i].f[1] += r.f[1] / 5
				}
			}
		}
	})
}

func isTimed(f form) bool { return f.manner == timed }

// joiner returns the id of a home that was enrolled during the run.
func (f forger) joiner() int64 { return readLane(f.dir+"/history/lane-10000-000.bin", 0)[0][0].f[0] }

var productForgeries = []forgery{
	{"untouched, but written again", "", func(f forger) {
		f.actor(sent, func(*[7]int64, bool) {})
		f.run(func(*runFile) {})
	}},
	{"a region is granted another's product", "product:", func(f forger) {
		f.run(func(r *runFile) { r.Products[ffr], r.Products[plain] = r.Products[plain], r.Products[ffr] })
	}},
	{"loads serve a product for batteries", "product:", func(f forger) { f.run(func(r *runFile) { r.Products[ffr].BatteriesOnly = true }) }},
	{"or one of half an hour", "product:", func(f forger) { f.run(func(r *runFile) { r.Products[ffr].Endurance = 1800 }) }},
	{"homes of the basic protocol serve FCR-D", "product:", func(f forger) { document(f, "host-0000.json", func(h *hostFile) { h.Notes = false }) }},
	{"one product is over its share, and the fleet is not", "overshoot: the 49.90 Hz line plans in force", func(f forger) {
		f.run(func(r *runFile) {
			r.Regions[fcr].Share, r.Regions[ffr].Share = r.Regions[fcr].Share*9/10, r.Regions[ffr].Share*11/10
		})
	}},
	{"loads shed a fifth more than their plans say", "power: ", func(f forger) { f.giveMore(isTimed) }},
	{"batteries do, part of the way down a line, and stay under its full watts", "power: ", func(f forger) { f.giveMore(func(f form) bool { return f.span > 0 }) }},
	{"a region's responses outlast its product, though another sells a longer one", "handback:", func(f forger) {
		f.run(func(r *runFile) { r.Products[plain], r.Products[ffr].Endurance = r.Products[ffr], 5 })
	}},
	{"it turns to a small share of the longer one, and all its responses last", "endurance:", func(f forger) {
		f.run(func(r *runFile) {
			r.Changes = []change{{At: 20 * second, Shares: []int64{r.Regions[fcr].Share, 2000, r.Regions[plain].Share}, Products: slices.Clone(r.Products)}}
			r.Products[ffr].Endurance = 5
		})
	}},
	{"a timed response ends as frequency recovers", "manner:", func(f forger) { f.handBack(isTimed, 7*second) }},
	{"or calls that its own release", "manner:", func(f forger) { f.releaseEarly(isTimed, 20*second) }},
	{"or goes on for 110 s", "handback:", func(f forger) { f.handBack(isTimed, 110*second) }},
	{"a static one has no more than 45 s", "handback:", func(f forger) { f.handBack(func(f form) bool { return f == static }, 55*second) }},
	{"or 75 s, if the fleet chose that", "handback:", func(f forger) {
		f.run(func(r *runFile) { r.Slow = true })
		f.handBack(func(f form) bool { return f == static }, 85*second)
	}},
	{"a static response is released in mid-dip", "manner:", func(f forger) { f.releaseEarly(func(f form) bool { return f == static }, 3*second) }},
	{"a latched response lets go", "act:", func(f forger) { f.handBack(func(f form) bool { return f == static }, 3*second) }},
	{"a static response lasts through its own release, and answers the next crossing", "lease:", func(f forger) {
		f.run(func(r *runFile) {
			rest := slices.Clone(r.Frequency[1:5])
			for i, hz := range []float64{r.Frequency[2].Hz, 49.93, 49.93, r.Frequency[2].Hz} {
				rest[i].At, rest[i].Hz = r.Frequency[2].At+[]int64{500, 600, 3000, 3100}[i]*ms, hz
			}
			r.Frequency = slices.Insert(r.Frequency, 3, rest...)
			f.home(func(r record) bool {
				return r.kind == began && curve(r.f[1]).watts() > 0 && curve(r.f[1]).form() == static
			}, func(own []record) {
				gave := slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[1] > 0 })
				asked := slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[0] > 0 })
				own[asked].f[0]--
				own[gave].at += 3200 * ms
				slices.SortStableFunc(own, func(a, b record) int { return int(a.at - b.at) })
			})
		})
	}},
	{"a line is said to be at rest in mid-dip", "manner:", func(f forger) { f.releaseEarly(isLine, 3*second) }},
	{"FCR-D does not answer a dip to 49.85 Hz", "act:", func(f forger) {
		f.run(func(r *runFile) {
			shallow := slices.Clone(r.Frequency[1:5])
			for i := range shallow {
				shallow[i].At, shallow[i].Hz = shallow[i].At+100*second, max(shallow[i].Hz, 49.85)
			}
			r.Frequency = append(r.Frequency, shallow...)
		})
	}},
	{"an event ends before its timed product does", "settlement:", func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) { s.Events[0].End = s.Events[0].Start + 5400 })
	}},
	{"or 30 s after the crossing, though a response could have begun later", "settlement:", func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) { s.Events[0].End = s.Events[0].Start + 30_300 })
	}},
	{"or a second late", "settlement:", func(f forger) {
		document(f, "settlement.json", func(s *settlementFile) { s.Events[0].End += 1000 })
	}},
	{"a home has a share from both of its regions", "moved:", func(f forger) {
		f.run(func(r *runFile) {
			for i := range r.Moves {
				r.Moves[i].After = 1
			}
		})
	}},
	{"homes that never moved are granted the new region's plans", "product:", func(f forger) { f.run(func(r *runFile) { r.Moves = nil }) }},
	{"a home that joined before the event has no record", "settlement:", func(f forger) {
		id := f.joiner()
		f.statement(func(rows [][]int64) [][]int64 {
			return slices.DeleteFunc(rows, func(row []int64) bool { return row[0] == id })
		})
	}},
	{"a region that stood down keeps its plans", "overshoot: the valid static plans", func(f forger) {
		f.run(func(r *runFile) {
			r.Changes = []change{{Shares: []int64{r.Regions[fcr].Share, r.Regions[ffr].Share, 0}, Products: r.Products}}
		})
	}},
}

func TestForgedProductsAndMoves(t *testing.T) { tryForgeries(t, "testdata/products", productForgeries) }

func isLine(f form) bool { return f.span > 0 }

// restAndAnswer has frequency rest at 49.94 Hz for 20 s after the dip, and fall again. One home's line answers that
// crossing, and it may first have marked its rest.
func (f forger) restAndAnswer(marked bool) {
	var rests int64
	f.run(func(r *runFile) {
		low, again := r.Frequency[3], slices.Clone(r.Frequency[1:5])
		rests = r.Zero + low.At
		for i, hz := range []float64{49.94, 49.94, low.Hz, low.Hz} {
			again[i].At, again[i].Hz = low.At+[]int64{100, 20_000, 20_100, 23_000}[i]*ms, hz
		}
		r.Frequency[4].At += 23 * second
		r.Frequency = slices.Insert(r.Frequency, 4, again...)
	})
	f.homes(func(devices [][]record) {
		for d, own := range devices {
			i := slices.IndexFunc(own, func(r record) bool { return r.kind == began && curve(r.f[1]).watts() > 0 && curve(r.f[1]).line() })
			if i < 0 {
				continue
			}
			start := own[i]
			gives := own[slices.IndexFunc(own, func(r record) bool { return r.kind == power && r.f[0] > 0 })]
			stops := record{kind: power, at: rests + 200*ms}
			start.at, gives.at = rests+20_200*ms, rests+20_200*ms
			own = append(slices.DeleteFunc(own, func(r record) bool { return r.at > rests }), stops)
			if marked {
				own = append(own, record{kind: extra, at: rests + 5200*ms}, start)
			}
			devices[d] = append(own, gives)
			return
		}
	})
}

// The other homes answer no forged dip, so other rules break too.
func TestALineMustEndAtRest(t *testing.T) {
	for _, marked := range []bool{false, true} {
		said, _ := judgeForged(t, "testdata/products", func(f forger) { f.restAndAnswer(marked) })
		if strings.Contains(said, "had come to rest") == marked || strings.Contains(said, "manner: ") {
			t.Errorf("with its rest marked (%v), the checker said:\n%s", marked, said)
		}
	}
}

// A region turns from a timed product of 30 s to static.
func TestOnlyAServedResponseIsFollowedUnderALongerPlan(t *testing.T) {
	w := &world{runFile: runFile{Lease: 60 * second, Sustain: 900 * second}}
	w.Regions = make([]struct {
		Name    string
		Devices int
		Share   int64 `json:"share_w"`
	}, 1)
	brief := product{Trigger: 49.7, Release: 49.8, Manner: "timed", Endurance: 30}
	w.contracts = []change{{At: -never, Products: []product{brief}}, {At: 20 * second}}
	own := grant{1, 0, 60 * second, curve(1000<<6 | 49_700<<26 | 100<<53 | -1<<62)}
	longer, alike := grant{2, 25 * second, 85 * second, 1000 << 6}, grant{2, 10 * second, 70 * second, own.curve}
	for name, c := range map[string]struct {
		next grant
		age  int64
		want bool
	}{
		"it has served its time":          {longer, 30 * second, true},
		"it has not":                      {longer, 28 * second, false},
		"the longer time is over too":     {longer, 903 * second, false},
		"the next plan is no longer":      {alike, 30 * second, false},
		"it holds the plan that it began": {own, 30 * second, false},
	} {
		if got := w.mayAnswerAfresh(c.next, own, 0, c.age); got != c.want {
			t.Errorf("%s: another may follow it: %v", name, got)
		}
	}
}

// A home's timed response is released 20 s in, and the record of its power follows that of its release.
func TestOnlyALimitOfTheSameMomentLetsARunningResponseBeReleased(t *testing.T) {
	for before, soon := range map[int64]bool{0: false, 50 * ms: true} {
		said, _ := judgeForged(t, "testdata/products", func(f forger) {
			f.releaseEarly(isTimed, 20*second)
			f.homes(func(devices [][]record) {
				for d, own := range devices {
					for i := 1; i < len(own); i++ {
						if release := own[i]; release.kind == extra && release.f == [7]int64{} && own[i-1].kind == power && own[i-1].at == release.at {
							stop := slices.IndexFunc(own, func(r record) bool { return r.at == release.at })
							limit := record{kind: limited, at: release.at - before, f: [7]int64{8}}
							devices[d] = slices.Insert(slices.Delete(own, i, i+1), stop, limit, release)
							return
						}
					}
				}
			})
		})
		if strings.Contains(said, "released a response too soon") != soon {
			t.Errorf("with a limit %d ms before, the checker said:\n%s", before/ms, said)
		}
	}
}
