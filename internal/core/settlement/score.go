package settlement

import (
	"slices"
	"sort"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// The Dynamic Containment method of 2021, in ticks and parts of the contract.
const (
	leastLag = int(200 * time.Millisecond / Tick)
	mostLag  = int(550 * time.Millisecond / Tick)
	// errorTicks is how long an error must last to count.
	errorTicks = int(200 * time.Millisecond / Tick)

	// The slowest and the fastest ramp allowed, in percent of the contract for each tick.
	slowRampPercent = 10
	fastRampPercent = 20

	// Pay falls in a straight line between these two errors.
	fullPayError = 0.03
	noPayError   = 0.07
)

// A Score is the worst error in an event, as a part of the contract.
type Score float64

// K returns the pay factor.
func (s Score) K() float64 {
	return min(max((noPayError-float64(s))/(noPayError-fullPayError), 0), 1)
}

// A Chart is an event at each Tick: what the contract asked, and what the fleet did.
type Chart struct {
	From      unit.UTC
	Frequency []unit.Millihertz
	// Owed is the contract's curve at that frequency. Response should lie
	// between Lower and Upper, which allow for lag and ramping.
	Owed, Lower, Upper, Response []unit.Watts
	Baseline                     unit.Watts

	trace Trace
	// sold is the share at each tick, and largest is the greatest that it has been since the crossing.
	sold, largest []unit.Watts
	// leastOwed and mostOwed are Owed, but for what a coarse trace or a change of contract leaves open.
	leastOwed, mostOwed []unit.Watts
}

// Chart sets a series against the contract at the crossing, and the changes that followed it.
func (s *Series) Chart(trace Trace, sale Sale, changes ...Change) *Chart {
	c := &Chart{From: s.From, Frequency: s.Frequency(trace), Response: s.Response(), Baseline: s.Baseline, trace: trace}
	c.Owed = owed(c.Frequency, sale)
	c.sold = slices.Repeat([]unit.Watts{sale.Share}, len(c.Owed))
	c.largest = slices.Clone(c.sold)
	lowest, highest := slices.Clone(c.Frequency), slices.Clone(c.Frequency)
	for i := range c.Frequency {
		if next := trace.search(c.Time(i)); next > 0 && next < len(trace) && trace[next].At != c.Time(i) && trace.coarse(next) {
			from, to := trace[next-1].Frequency, trace[next].Frequency
			lowest[i], highest[i] = min(from, to), max(from, to)
		}
	}
	c.leastOwed, c.mostOwed = owed(highest, sale), owed(lowest, sale)
	for _, change := range changes {
		c.follow(change, lowest, highest)
	}
	c.Lower, c.Upper = c.band(leastLag, fastRampPercent)
	return c
}

// Sustained asks for nothing from the end of each activation's sustain time until its release, and returns c.
// The band's upper edge stays, since responses end one by one. A sustain time of zero is not known, and ends nothing.
func (c *Chart) Sustained(sustain time.Duration) *Chart {
	var active, calm time.Duration
	for i, f := range c.Frequency {
		calm += Tick
		if f <= plan.Release {
			calm = 0
		}
		if calm > plan.ReleaseDwell {
			active = 0
		} else if active > 0 || f <= plan.Trigger {
			active += Tick
		}
		if sustain > 0 && active > sustain {
			c.Owed[i], c.leastOwed[i] = 0, 0
		}
	}
	c.Lower, c.Upper = c.band(leastLag, fastRampPercent)
	return c
}

// follow applies a change of contract. For a lease the fleet may give either the old or the new. No change ends a
// running response, so what an earlier contract asked is never too much. A static share that is added is
// owed only once frequency has been at the trigger since then.
func (c *Chart) follow(change Change, lowest, highest []unit.Millihertz) {
	exact := c.owedSince(change.From, c.Frequency, change.Sale, c.Owed)
	least := c.owedSince(change.From.Add(change.Lease), highest, change.Sale, c.leastOwed)
	most := owed(lowest, change.Sale)
	for i := c.tickAt(change.From); i < len(c.Owed); i++ {
		c.Owed[i], c.leastOwed[i], c.mostOwed[i] = exact[i], least[i], max(most[i], c.mostOwed[i])
		c.sold[i], c.largest[i] = change.Share, max(change.Share, c.largest[i])
	}
}

// owedSince returns what is owed by a fleet that takes up a sale at t: as much of the earlier response as the sale
// has room for, or what frequency asks of the sale from then on.
func (c *Chart) owedSince(t unit.UTC, frequency []unit.Millihertz, sale Sale, earlier []unit.Watts) []unit.Watts {
	watts, first := owed(frequency, sale), c.tickAt(t)
	for i := range watts {
		watts[i] = min(watts[i], earlier[i])
	}
	for i, fresh := range owed(frequency[first:], sale) {
		watts[first+i] = max(watts[first+i], fresh)
	}
	return watts
}

// tickAt returns the first tick that is not before t, or the number of ticks.
func (c *Chart) tickAt(t unit.UTC) int {
	return sort.Search(len(c.Owed), func(i int) bool { return c.Time(i) >= t })
}

// coarse reports whether nothing says when frequency moved between sample i and the one before: it did so faster than a
// grid's does for long, or in a brief step between two far gentler stretches.
// Samples that are closer leave less doubt than the band allows for, and a silence is not scored at all.
func (tr Trace) coarse(i int) bool {
	const closeEnough, steep, leastStep = 100 * time.Millisecond, 200, 50 // in mHz a second, and mHz
	took := tr[i].At.Sub(tr[i-1].At)
	if took <= closeEnough || tr.silent(i) {
		return false
	}
	rate := tr.rate(i)
	step := took < maxStep && rate*took.Seconds() > leastStep && rate > 3*max(tr.rate(i-1), tr.rate(i+1))
	return rate > steep || step
}

// rate returns how fast frequency moved up to sample i, in mHz a second, or zero beyond the trace.
func (tr Trace) rate(i int) float64 {
	if i < 1 || i >= len(tr) {
		return 0
	}
	moved := tr[i].Frequency - tr[i-1].Frequency
	return float64(max(moved, -moved)) / tr[i].At.Sub(tr[i-1].At).Seconds()
}

// band returns the bounds on a response that lags by least ticks or more, and
// moves at most fastPercent of the contract in each.
func (c *Chart) band(least, fastPercent int) (lowers, uppers []unit.Watts) {
	var lower, upper unit.Watts
	for i := range c.Owed {
		slow, fast := c.largest[i].Percent(slowRampPercent), c.largest[i].Percent(fastPercent)
		from, to := max(i-mostLag, 0), max(i-least, 0)+1
		lower = min(max(slices.Min(c.leastOwed[from:to]), lower-fast), lower+slow)
		upper = min(max(slices.Max(c.mostOwed[from:to]), upper-slow), upper+fast)
		lowers = append(lowers, lower)
		uppers = append(uppers, upper)
	}
	return lowers, uppers
}

// owed applies the product's curve. The static product is held until release.
func owed(frequency []unit.Millihertz, sale Sale) []unit.Watts {
	curve := plan.Curve{Watts: sale.Share}
	if sale.Product == contract.Droop {
		curve.Shape = plan.Line
	}
	owed := make([]unit.Watts, len(frequency))
	var calm time.Duration
	for i, f := range frequency {
		owed[i] = curve.At(f)
		calm += Tick
		if f <= plan.Release {
			calm = 0
		}
		if curve.Shape == plan.Step && i > 0 && calm < plan.ReleaseDwell {
			owed[i] = max(owed[i], owed[i-1])
		}
	}
	return owed
}

// Time returns when tick i is.
func (c *Chart) Time(i int) unit.UTC { return c.From + unit.UTC(i)*tickMillis }

// Score judges the response while the event lasted. The staggered return of
// load after it is a term of this contract, and no error.
func (c *Chart) Score(e Event) Score { return c.score(e, c.Lower, c.Upper) }

// LenientScore is Score with no penalty for being early, which the 2021 method has.
func (c *Chart) LenientScore(e Event) Score {
	lower, upper := c.band(0, 100)
	return c.score(e, lower, upper)
}

func (c *Chart) score(e Event, lower, upper []unit.Watts) Score {
	var outside []Score
	// Where the meter was silent, nobody knows what was owed.
	scored := e.stay()
	start, end := c.trace.silences(e)
	if start != (Span{}) {
		scored.From = start.To.Add(time.Second) // the crossing may have come at the last moment
	}
	if end != (Span{}) {
		scored.To = end.From
	}
	for i, response := range c.Response {
		if scored.Holds(c.Time(i)) && c.largest[i] > 0 {
			outside = append(outside, Score(max(lower[i]-response, response-upper[i], 0))/Score(c.largest[i]))
		}
	}
	var worst Score
	for i := errorTicks; i <= len(outside); i++ {
		worst = max(worst, slices.Min(outside[i-errorTicks:i]))
	}
	return worst
}
