package check

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"prearm/internal/sim/history"
)

// This file judges a fleet's continuous product, such as FCR-N, in its own watts: promises 2, 5 and 8.

// longestLineLease is the longest that a continuous plan lasts.
const longestLineLease = 2 * time.Minute

// lineTerms are restated from the documents, as those in terms.go are.
type lineTerms struct {
	deadbandHz, fullHz float64
	fullWithin         time.Duration
}

var continuousTerms = map[string]lineTerms{
	"nordic-fcr-n":    {0, 0.1, 2500 * time.Millisecond},
	"continental-fcr": {0.01, 0.2, 10 * time.Second},
}

// part returns how much of a share is owed at a frequency. It is negative above 50 Hz.
func (t lineTerms) part(hz float64) float64 {
	if math.Abs(50-hz) <= t.deadbandHz {
		return 0
	}
	return min(max((50-hz)/t.fullHz, -1), 1)
}

// Continuous has the fleet's true figures for a continuous product, over the time for which any was sold.
type Continuous struct {
	Product string `json:"product"`
	SoldS   int    `json:"sold_s"`
	// Held is the part of that time in which valid plans could follow 97% of the sale, and HeldEnd what part of it they last could.
	// In the first 30 s of a rise the sale before it counts.
	Held    float64 `json:"held"`
	HeldEnd float64 `json:"held_end"`
	// Error is the mean distance from the line, as a part of the sale.
	Error      float64 `json:"error"`
	InForceMax float64 `json:"in_force_max"`
	// Logged is the part of that time for which no region's measured log has a gap.
	Logged   float64 `json:"logged"`
	Records  int     `json:"records"`
	Missing  int     `json:"missing_records"`
	Unplaced int     `json:"unplaced_records"`
	// RecordedJ and GivenJ add both ways, over the records whose energy could be judged.
	RecordedJ float64 `json:"recorded_j"`
	GivenJ    float64 `json:"given_j"`
	// Scores counts the quarter-hours whose score could be judged.
	Scores int `json:"scores"`
	// UndisturbedS counts the seconds of a sale with no fault or dip in the 30 s before, and UnloggedS those of them that a log lacks.
	UndisturbedS int `json:"undisturbed_s"`
	UnloggedS    int `json:"unlogged_s"`
	// Unforced has the shortfalls in those seconds. Each has the product for its region.
	Unforced []Shortfall `json:"-"`
}

func (c *Continuous) String() string {
	return fmt.Sprintf("%s was sold for %d s, held for %.2f%% of that, and logged for %.1f%%. Its error was %.2f%%, and its plans came to %.1f%% at most. "+
		"%d records (%d missing, %d unplaced) have %.0f kJ, of %.0f kJ given.",
		c.Product, c.SoldS, 100*c.Held, 100*c.Logged, 100*c.Error, 100*c.InForceMax, c.Records, c.Missing, c.Unplaced, c.RecordedJ/1e3, c.GivenJ/1e3)
}

// lineRises is how long homes have to take up a larger sale: they check in every 25 s.
const lineRises = 30 * time.Second

// lineSums are by tick, over a region's honest homes.
type lineSums struct {
	// acked counts a share in every tick that it touches.
	acked, inForce, sustained, gives sum
	// leased counts the homes that have a valid plan.
	leased sum
	// misreading has the ratings of those whose sensors have failed.
	misreading sum
}

type lineFleet struct {
	*world
	totals  *totals
	found   *findings
	terms   lineTerms
	regions []lineSums
	figures Continuous

	mu sync.Mutex
	// records are by device. Each is deleted as it is judged.
	records  map[uint64][]history.QuarterRecord
	energies map[time.Duration]*quarterEnergy
}

// judgeContinuous adds to the findings what is promised of a continuous product, if one was sold.
func judgeContinuous(folder history.Folder, w *world, t *totals, found *findings) (*Continuous, error) {
	if w.Continuous == nil {
		return nil, nil
	}
	terms, known := continuousTerms[w.Continuous.Product]
	unfit := slices.ContainsFunc(w.Continuous.Sales, func(s history.ContinuousSale) bool { return len(s.Shares) != len(w.Regions) })
	if q := w.books.Quarters; !known || unfit || q == nil || len(q.Logs) != len(w.Regions) {
		return nil, fmt.Errorf("the history lacks the terms, a region's sale or the books of %q", w.Continuous.Product)
	}
	f := &lineFleet{world: w, totals: t, found: found, terms: terms, figures: Continuous{Product: w.Continuous.Product}}
	for range w.Regions {
		f.regions = append(f.regions, lineSums{make(sum, t.ticks), make(sum, t.ticks), make(sum, t.ticks), make(sum, t.ticks), make(sum, t.ticks), make(sum, t.ticks)})
	}
	f.sortRecords()
	homes, err := judgeLanes(folder, w, t, f.judgeHome)
	if err != nil {
		return nil, err
	}
	found.add(homes)
	for _, r := range f.regions {
		for _, s := range []sum{r.acked, r.inForce, r.sustained, r.gives, r.leased, r.misreading} {
			s.accumulate()
		}
	}
	f.checkCapacity()
	f.checkOvershoot()
	f.checkQuarters()
	f.checkLogs()
	f.measure()
	return &f.figures, nil
}

func (f *lineFleet) judgeHome(d *device, life *history.Life) {
	d.world, d.life = d.truth, life
	records := f.takeRecords(life.ID)
	if life.Liar {
		d.checkLiarsQuarters(records)
		return
	}
	h := d.replayContinuous(life, f.terms)
	h.checkLimits()
	h.checkFollowing()
	f.checkRecords(h, records)

	regionAt := h.regionAt()
	add := func(to func(*lineSums) sum, of course) {
		for s, watts := range of.each {
			total := to(&f.regions[regionAt(s.from)])
			total.add(f.totals.tick(s.from), watts)
			total.add(f.totals.tick(min(s.to, f.Duration)), -watts)
		}
	}
	var touched course
	slack := tickInterval + h.host.Uncertainty
	for _, change := range h.acked {
		touched = append(touched, step{at: change.at - h.host.Uncertainty}, step{at: change.at + slack})
	}
	slices.SortFunc(touched, func(a, b step) int { return int(a.at - b.at) })
	for i, s := range touched {
		touched[i].watts = h.acked.most(span{s.at - slack, s.at + h.host.Uncertainty})
	}
	add(acked, touched)
	add(inForce, h.held)
	add(sustained, h.sustains)
	add(gives, h.gives)
	add(leased, h.leased)
	if h.misreads < f.Duration {
		add(misreading, course{{h.misreads, int64(life.Rating)}})
	}
}

// fleetWide stands for every region at once.
const fleetWide = -1

// over returns the least and the most that one of the sums came to, in a region or the fleet, at one moment of a span.
func (f *lineFleet) over(region int, s span, of func(*lineSums) sum) (least, most float64) {
	least, most = math.Inf(1), math.Inf(-1)
	last := min(f.totals.tick(s.to), f.totals.ticks-1)
	for tick := min(f.totals.tick(s.from), last); tick <= last; tick++ {
		var watts float64
		for i := range f.regions {
			if region == fleetWide || region == i {
				watts += float64(of(&f.regions[i])[tick])
			}
		}
		least, most = min(least, watts), max(most, watts)
	}
	return least, most
}

func acked(r *lineSums) sum     { return r.acked }
func inForce(r *lineSums) sum   { return r.inForce }
func sustained(r *lineSums) sum { return r.sustained }
func gives(r *lineSums) sum     { return r.gives }
func leased(r *lineSums) sum    { return r.leased }

func misreading(r *lineSums) sum { return r.misreading }

// sold returns the least and the most that a region or the fleet had sold at one moment of a span.
func (f *lineFleet) sold(region int, s span) (least, most float64) {
	least, reached := math.Inf(1), s.from
	for _, sale := range f.Continuous.Sales {
		if sale.At > s.to || sale.Until <= s.from {
			continue
		}
		var watts float64
		for i, share := range sale.Shares {
			if region == fleetWide || region == i {
				watts += float64(share)
			}
		}
		if least, most = min(least, watts), max(most, watts); sale.At > reached {
			least = 0
		}
		reached = sale.Until
	}
	if reached <= s.to {
		least = 0
	}
	return least, most
}

// liars returns the sum of the liars' ratings. One that has moved counts in each of its regions.
func (f *lineFleet) liars(region int) (watts float64) {
	for i, r := range f.found.regions {
		if region == fleetWide || region == i {
			watts += r.liars
		}
	}
	return watts
}

func (f *lineFleet) name(region int) string {
	if region == fleetWide {
		return "the fleet"
	}
	return f.Regions[region].Name
}

func (t *Tally) judge(kept bool, format string, args ...any) {
	if t.Checked++; !kept {
		t.breaks(func() string { return fmt.Sprintf(format, args...) })
	}
}

// checkCapacity demands that each figure in an answer was held at one moment of its call. A liar counts at its rating.
func (f *lineFleet) checkCapacity() {
	for _, call := range f.calls {
		if call.to >= f.Duration {
			continue
		}
		judge := func(region int, said float64) {
			_, truth := f.over(region, call.span, acked)
			f.found.Capacity.judge(said <= truth+f.liars(region), "asked from %s to %s, node %d reported %.0f W of %s in %s, whose acknowledged, unexpired plans came to %.0f W at most",
				seconds(call.from), seconds(call.to), call.node, said, f.Continuous.Product, f.name(region), truth)
		}
		var added float64
		for i, said := range call.regions {
			judge(i, float64(said.ContinuousArmed))
			added += float64(said.ContinuousArmed)
		}
		judge(fleetWide, added)
	}
}

// checkOvershoot holds the valid plans to 105% of the largest sale within a lease. Only a region may add its published
// loans, which stay within its cover, and one rating.
func (f *lineFleet) checkOvershoot() {
	lease := min(f.Lease, longestLineLease)
	for t := f.totals.start; t < f.Duration; t += time.Second {
		second := span{t, t + time.Second}
		lately := span{t - lease, second.to}
		for region := fleetWide; region < len(f.Regions); region++ {
			_, plans := f.over(region, second, inForce)
			_, sold := f.sold(region, lately)
			limit := ceiling * sold
			if region != fleetWide && plans > limit {
				covered := sold * float64(100+f.Regions[region].CoverPercent()) / 100
				limit = ceiling*min(covered, max(sold, f.publishedRoom(region, lately))) + f.found.regions[region].rating
			} else if region == fleetWide && sold > 0 {
				f.figures.InForceMax = max(f.figures.InForceMax, plans/sold)
			}
			f.found.Overshoot.judge(plans <= limit, "at %s the plans of %s in %s came to %.0f W, where %.0f W were sold and %.0f W allowed",
				seconds(t), f.Continuous.Product, f.name(region), plans, sold, limit)
		}
	}
}

// publishedRoom returns the most that the API said a region might have in force, in a span or in its first whole answer after it.
func (f *lineFleet) publishedRoom(region int, s span) (watts float64) {
	first, _ := slices.BinarySearchFunc(f.calls, s.from, func(c call, t time.Duration) int { return int(c.from - t) })
	for _, c := range f.calls[first:] {
		if watts = max(watts, float64(c.regions[region].ContinuousRoom)); c.from > s.to+time.Second && !c.regions[region].Partial {
			break
		}
	}
	return watts
}

// distance returns how far the fleet's power was from all that the line had asked for within the product's speed, as a part
// of the sale. doubt is how well the time is known.
func (f *lineFleet) distance(t, doubt time.Duration, sold float64) float64 {
	low, high := f.trace.extremes(t-f.terms.fullWithin-doubt, t+doubt)
	power, _ := f.over(fleetWide, span{t, t}, gives)
	return max(f.terms.part(high)-power/sold, power/sold-f.terms.part(low), 0)
}

func (f *lineFleet) measure() {
	c, logs := &f.figures, map[time.Duration]int{}
	for _, log := range f.books.Quarters.Logs {
		for _, s := range log {
			logs[f.sinceZero(int64(s.At))/time.Second]++
		}
	}
	logged := func(t time.Duration) bool { return logs[t/time.Second] == len(f.Regions) }
	f.checkReserve(logged)
	for t := time.Second / 2; t < f.Duration; t += time.Second {
		sold, _ := f.sold(fleetWide, span{t, t})
		if sold == 0 {
			continue
		}
		owed, _ := f.sold(fleetWide, span{t - lineRises, t})
		held, _ := f.over(fleetWide, span{t, t}, sustained)
		c.SoldS++
		c.Held += float64(count(held >= enough*owed))
		c.Error += f.distance(t, 0, sold)
		c.Logged += float64(count(logged(t)))
		c.HeldEnd = held / sold
	}
	n := float64(max(c.SoldS, 1))
	c.Held, c.Error, c.Logged = c.Held/n, c.Error/n, c.Logged/n
}
