package main

// This file judges a continuous product, such as FCR-N. Its plans have no activation, and its books go by quarter-hours.

import (
	"math"
	"slices"
	"sort"
)

const stated, tallied, granted, talliesSaved, takes, onLine, sustains = 29, 30, 31, 32, 33, 34, 35

const quarter, longestContinuous = 900 * second, 120 * second

// slowest is how long each product allows a battery to take.
var slowest = map[string]int64{"nordic-fcr-n": 2500 * ms, "continental-fcr": 10 * second}

type continuousSales struct {
	Product string
	Sales   []continuousSale
}

type continuousSale struct {
	At     int64   `json:"at_ns"`
	Until  int64   `json:"until_ns"`
	Shares []int64 `json:"shares_w"`
}

type quarterRecord struct {
	From   int64 `json:"from_ms"`
	Device int64
	Status string
	Length int64 `json:"length_s"`
	Up     int64 `json:"up_w"`
	Down   int64 `json:"down_w"`
}

// continuous is what the fleet did of it. Its sums are by region, and then for the fleet.
type continuous struct {
	acknowledged, valid []series
	records             map[int64][]quarterRecord // by device
	// net is by quarter-hour, in joules, over the homes that kept their power and were told that all of it was saved.
	net map[int64]*netEnergy
}

type netEnergy struct{ recorded, given, recordedBothWays, givenBothWays, doubt float64 }

func (w *world) beginContinuous(records []quarterRecord, newSeries func(int64) series) {
	if w.Continuous == nil {
		return
	}
	must(slowest[w.Continuous.Product] != 0, "unknown product", w.Continuous.Product)
	w.line = continuous{records: map[int64][]quarterRecord{}, net: map[int64]*netEnergy{}}
	for range len(w.Regions) + 1 {
		w.line.acknowledged, w.line.valid = append(w.line.acknowledged, newSeries(ms)), append(w.line.valid, newSeries(tick))
	}
	for _, r := range records {
		w.line.records[r.Device] = append(w.line.records[r.Device], r)
	}
}

// A line is a home's records of the kind onLine.
type line []record

// apart takes the records of a continuous plan out of a home's.
func apart(records []record) (rest []record, followed line) {
	for _, r := range records {
		if r.kind < stated {
			rest = append(rest, r)
		} else if r.kind == onLine {
			followed = append(followed, r)
		}
		if r.kind == off {
			followed = append(followed, record{at: r.at})
		}
	}
	return rest, followed
}

// asked returns all that the line asked for in a time. An event's baseline is the commanded one, less that.
func (l line) asked(from, to int64) []int64 {
	i, watts := sort.Search(len(l), func(i int) bool { return l[i].at >= from }), []int64{0}
	if i > 0 {
		watts[0] = l[i-1].f[0]
	}
	for ; i < len(l) && l[i].at <= to; i++ {
		watts = append(watts, l[i].f[0])
	}
	return watts
}

// A lineLease is some watts in a region, from one time until another.
type lineLease struct {
	span
	watts  int64
	region int
}

// count adds a lease to its region's sum and the fleet's, as far as a time.
func (l lineLease) count(sums []series, until int64) {
	if to := min(l.to, until); to > l.from {
		for _, s := range []series{sums[l.region], sums[len(sums)-1]} {
			s.add(l.from, l.watts)
			s.add(to, -l.watts)
		}
	}
}

func (w *world) replayContinuous(records []record) {
	if w.Continuous == nil {
		return
	}
	id, region, rating := records[0].f[0], int(records[0].f[1]), records[0].f[3]
	if slices.ContainsFunc(records, func(r record) bool { return r.kind == lies }) {
		for r := range w.Regions { // it may have moved
			if r == region || len(w.Moves) > 0 {
				lineLease{span{-never, never}, rating, r}.count(w.line.acknowledged, never)
			}
		}
		for _, r := range w.line.records[id] {
			if max(r.Up, -r.Up, r.Down, -r.Down) > rating {
				w.fail("contained", "device %x lies, and its quarter-hour has more than its rating: %+v", id, r)
			}
		}
		return
	}
	var (
		sentAt, grants, carried = map[int64]int64{}, map[int64]lineLease{}, map[int64][]record{}
		saved                   = map[[2]int64]int64{} // seconds, by a tally's number and start
		acked                   lineLease
		held                    []lineLease
		newest, lastOff         int64
	)
	for _, r := range records {
		switch f := r.f; r.kind {
		case got:
			for _, m := range w.Moves {
				if m.Device == id && f[1] > m.After {
					region = m.Region
				}
			}
		case stated:
			sentAt[f[0]] = r.at
			if g, known := grants[f[1]]; known {
				acked.count(w.line.acknowledged, r.at)
				acked = lineLease{span{r.at, g.to}, g.watts, g.region}
			}
		case granted:
			grants[f[0]] = lineLease{span{sentAt[f[0]], sentAt[f[0]] + f[2]*1000}, f[1], region}
		case takes:
			g := grants[f[0]]
			if f[0] <= newest {
				w.fail("version", "device %x at %.3f s took continuous plan %d after %d", id, seconds(r.at), f[0], newest)
			}
			if g.watts > rating || g.to-g.from > longestContinuous {
				w.fail("envelope", "device %x at %.3f s took %d W of a continuous plan for %.0f s", id, seconds(r.at), g.watts, seconds(g.to-g.from))
			}
			if newest, held = f[0], endedBy(held, r.at); g.to > r.at { // one that comes after its own lease only ends the last
				held = append(held, lineLease{span{r.at, g.to}, g.watts, g.region})
			}
		case off:
			held, lastOff = endedBy(held, r.at), r.at
		case tallied:
			carried[f[0]] = append(carried[f[0]], r)
		case talliesSaved:
			for _, t := range carried[f[0]] {
				saved[[2]int64(t.f[1:])] = max(saved[[2]int64(t.f[1:])], t.f[3])
			}
		}
	}
	acked.count(w.line.acknowledged, never)
	for _, l := range held {
		l.count(w.line.valid, never)
	}
	_, followed := apart(records)
	followed = append(followed, record{at: records[len(records)-1].at})
	w.withinLeases(id, followed, held)
	w.quarters(id, followed, held, saved, lastOff)
}

func endedBy(held []lineLease, t int64) []lineLease {
	if n := len(held) - 1; n >= 0 {
		held[n].to = min(held[n].to, t)
	}
	return held
}

// withinLeases demands that each power, as it ends, is one that a plan allowed within the product's speed.
func (w *world) withinLeases(id int64, followed line, held []lineLease) {
	for i, r := range followed[:len(followed)-1] {
		end, most := followed[i+1].at, int64(0)
		for j := sort.Search(len(held), func(j int) bool { return held[j].from > end }) - 1; j >= 0 && held[j].to >= end-slowest[w.Continuous.Product]-w.lag; j-- {
			most = max(most, held[j].watts)
		}
		if max(r.f[1], -r.f[1]) > most {
			w.fail("lease", "device %x gave %d W on the continuous line until %.3f s, and its valid plans had %d W", id, r.f[1], seconds(end), most)
		}
	}
}

func (w *world) struck(kinds ...string) bool {
	return slices.ContainsFunc(w.Faults, func(f fault) bool { return slices.Contains(kinds, f.Do) })
}

// quarters judges a home's records. Under a wrong clock a tally's own date says nothing, so only their number is judged.
func (w *world) quarters(id int64, followed line, held []lineLease, saved map[[2]int64]int64, lastOff int64) {
	for q := -w.Zero%quarter - quarter; q < w.Duration; q += quarter {
		own := slices.DeleteFunc(slices.Clone(w.line.records[id]), func(r quarterRecord) bool { return r.From*ms-w.Zero != q })
		var told, tallies, leased int64
		for name, length := range saved {
			if at := name[1]*ms - w.Zero; q <= at && at < q+quarter {
				told, tallies = told+length, tallies+1
			}
		}
		for _, l := range held {
			leased += max(min(l.to, q+quarter)-max(l.from, q), 0)
		}
		switch {
		case len(own) > 1:
			w.fail("settlement", "device %x has %d records of the quarter-hour from %.0f s", id, len(own), seconds(q))
		case told == 0 || w.struck("clock") || len(own) == 1 && own[0].Status == "unplaced" && w.struck("meter", "reboot_meter", "meddle"):
		case len(own) == 0 || own[0].Status != "reported" || own[0].Length < min(told, 900)-tallies:
			w.fail("settlement", "device %x was told that %d s of the quarter-hour from %.0f s were saved, and has %+v", id, told, seconds(q), own)
		case (len(held) == 0 || lastOff < max(held[0].from, q)) && told*second >= leased-second:
			w.addQuarter(q, own[0], followed)
		}
	}
}

// addQuarter needs no knowledge of what the line asked for: the difference of a record's two figures is the home's net energy.
func (w *world) addQuarter(q int64, r quarterRecord, followed line) {
	e := netEnergy{recorded: float64(r.Up-r.Down) * 900, recordedBothWays: float64(r.Up+r.Down) * 900, doubt: 450}
	for i, f := range followed[:len(followed)-1] {
		joules := float64(f.f[1]) * seconds(max(min(followed[i+1].at, q+quarter)-max(f.at, q), 0))
		e.given, e.givenBothWays = e.given+joules, e.givenBothWays+joules*float64(count(f.f[0] > 0)-count(f.f[0] < 0))
	}
	w.locked(func() {
		all := w.line.net[q]
		if all == nil {
			w.line.net[q] = &e
			return
		}
		*all = netEnergy{all.recorded + e.recorded, all.given + e.given, all.recordedBothWays + e.recordedBothWays, all.givenBothWays + e.givenBothWays, all.doubt + e.doubt}
	})
}

// endContinuous judges the sums, and returns the figures.
func (w *world) endContinuous(calls []call) figures {
	if w.Continuous == nil {
		return nil
	}
	for _, s := range slices.Concat(w.line.acknowledged, w.line.valid) {
		for j := 1; j < len(s.v); j++ {
			s.v[j] += s.v[j-1]
		}
	}
	fleet, loans := len(w.Regions), make([]int64, len(w.Regions)+1)
	for _, c := range calls {
		judge := func(region int, said int64) {
			s := w.line.acknowledged[region]
			if most := slices.Max(s.v[max(s.index(c.Start-w.Zero)-1, 0) : s.index(c.End-w.Zero)+1]); said > most {
				w.fail("capacity", "region %d at %.3f s: reported %d W of the continuous product, but never more than %d W at once", region, seconds(c.Start-w.Zero), said, most)
			}
		}
		var total int64
		for _, said := range c.Regions {
			for i, r := range w.Regions {
				if r.Name == said.Region {
					judge(i, said.Continuous)
					total, loans[i] = total+said.Continuous, max(loans[i], said.Room)
				}
			}
		}
		judge(fleet, total)
	}
	for region, valid := range w.line.valid {
		for t := valid.from; t <= w.Duration; t += tick {
			limit := w.soldLately(region, t) * 105 / 100
			if region != fleet {
				limit = max(limit, loans[region]*105/100) + w.largest[region]
			}
			if valid.at(t) > limit {
				w.fail(map[bool]string{true: "overshoot", false: "region"}[region == fleet], "the continuous plans of region %d came to %d W at %.2f s, over %d W", region, valid.at(t), seconds(t), limit)
				t += second
			}
		}
	}
	var recorded, gave float64
	for q, e := range w.line.net {
		recorded, gave = recorded+e.recordedBothWays, gave+e.givenBothWays
		if max(math.Abs(e.recorded-e.given), math.Abs(e.recordedBothWays-e.givenBothWays)) > 0.02*e.givenBothWays+e.doubt {
			w.fail("energy", "the quarter-hour from %.0f s: %+v", seconds(q), *e)
		}
	}
	for id := range w.line.records {
		if !w.seen[id] {
			w.fail("settlement", "device %x does not exist, and has a record of a quarter-hour", id)
		}
	}
	return figures{"valid_max_mw": mw(slices.Max(w.line.valid[fleet].v)), "recorded_j": math.Round(recorded), "given_j": math.Round(gave)}
}

// soldLately returns the largest sale within the last lease.
func (w *world) soldLately(region int, t int64) (most int64) {
	for _, sale := range w.Continuous.Sales {
		var watts int64
		for i, share := range sale.Shares {
			watts += share * count(sale.At <= t && t < sale.Until+min(w.Lease, longestContinuous) && (i == region || region == len(w.Regions)))
		}
		most = max(most, watts)
	}
	return most
}
