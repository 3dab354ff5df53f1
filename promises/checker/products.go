package main

// This file knows the products by their definitions (prearm's docs/guides/sell.md), and the curves that stand for them.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The manners, by their numbers in a curve.
const follows, latches, timed = 0, 2, 3

// A form is what all curves of one product share. Frequencies are in millihertz, and a step has no span.
type form struct{ trigger, span, rise, manner int64 }

var static, droop = form{49800, 0, 50, latches}, form{49800, 300, 50, follows}

func (f form) String() string {
	name := map[form]string{static: "static", droop: "droop"}[f]
	return cmp.Or(name, fmt.Sprintf("%.2f Hz %s", float64(f.trigger)/1000, []string{"step", "line"}[count(f.span > 0)]))
}

// A curve is watts<<6 | line<<5 | level, and any rules of its own above those.
type curve int64

func (c curve) watts() int64 { return int64(c >> 6 & (1<<20 - 1)) }
func (c curve) line() bool   { return c&32 != 0 }

func (c curve) atMost(watts int64) curve { return c - curve(max(c.watts()-watts, 0))<<6 }

func (c curve) rules() form {
	if c>>26 == 0 {
		return droop
	}
	return form{int64(c >> 26 & (1<<16 - 1)), int64(c >> 42 & (1<<11 - 1)), int64(c >> 53 & (1<<9 - 1)), int64(c >> 62 & 3)}
}

func (c curve) form() form {
	f := c.rules()
	if c&63 == 0 { // a step at the trigger latches unless it is timed
		f.span, f.manner = 0, max(f.manner, latches)
	}
	return f
}

func (c curve) threshold() float64 {
	r := c.rules()
	return float64(r.trigger-(r.span*int64(c&31)+levels-2)/(levels-1)) / 1000
}

// owed is the published curve: a step, or a line from nothing at its trigger to all at the end of its span.
func (c curve) owed(hz float64) float64 {
	switch {
	case hz >= c.threshold():
		return 0
	case c.line():
		return float64(c.watts()) * min((c.threshold()-hz)*1000/float64(c.rules().span), 1)
	}
	return float64(c.watts())
}

// levels is how many frequencies the plans in force are summed at: just under the trigger, and each thirtieth of the span.
const levels = 31

func (c curve) atLevel(k int) int64 {
	if c.line() {
		return c.watts() * int64(k) / (levels - 1)
	}
	return c.watts() * count(int(c&31) <= k)
}

type product struct {
	Trigger       float64 `json:"trigger_hz"`
	Full          float64 `json:"full_hz"`
	Release       float64 `json:"release_hz"`
	Manner        string
	Endurance     float64 `json:"endurance_s"`
	BatteriesOnly bool    `json:"batteries_only"`
	FullWithin    float64 `json:"full_within_s"`
}

func (p product) form() form {
	mHz := func(hz float64) int64 { return int64(math.Round(hz * 1000)) }
	f := form{mHz(p.Trigger), mHz(p.Trigger - p.Full), mHz(p.Release - p.Trigger), int64(slices.Index([]string{"follow", "ease", "latch", "timed"}, p.Manner))}
	if p.Full == 0 {
		f.span, f.manner = 0, max(f.manner, latches)
	}
	return f
}

func (c change) product(region int) product {
	switch {
	case c.Products != nil:
		return c.Products[region]
	case c.Droop:
		return product{Trigger: 49.8, Full: 49.5, Release: 49.85, Manner: "follow"}
	}
	return product{Trigger: 49.8, Release: 49.85, Manner: "latch"}
}

// The band in which activations and events begin and end. It is high enough to take in every product of the run.
var trigger, release = 49.8, 49.85

// learnProducts lists the contracts, and the products that they name.
func (w *world) learnProducts() {
	first := change{At: -never, Droop: w.Droop, Products: w.Products}
	for _, r := range w.Regions {
		first.Shares = append(first.Shares, r.Share)
	}
	w.contracts, w.endurance = append([]change{first}, w.Changes...), map[form]int64{}
	forms := []form{static, droop}
	for _, c := range w.contracts {
		for region := range w.Regions {
			p := c.product(region)
			f := p.form()
			if !slices.Contains(forms, f) {
				forms = append(forms, f)
			}
			if f.manner == timed {
				w.endurance[f] = max(w.endurance[f], w.lasts(p))
			}
			if p.Release > release {
				trigger, release = float64(f.trigger+f.rise-50)/1000, p.Release
			}
		}
	}
	for _, responses := range []bool{true, false} {
		for _, f := range append([]form{{}}, forms...) {
			w.parts = append(w.parts, part{f, responses})
		}
	}
}

// mayHaveGranted reports whether a plan may be of a contract: any from a lease before it was asked for until a lease after.
func (w *world) mayHaveGranted(i int, g grant) bool {
	return w.contracts[i].At <= g.expires && (i+1 == len(w.contracts) || w.contracts[i+1].At >= g.asked-w.Lease)
}

// The kinds of home. The history gives a slow battery as a battery, with a record that says so.
const battery, heater, car, slowBattery = 0, 1, 2, -1

// admits reports whether a kind of home may serve a product (prearm's docs/reserve.md). No trial sells a line that is slow enough for cars.
func (p product) admits(kind int64) bool {
	if kind == slowBattery {
		return p.FullWithin >= 3
	}
	f := p.form()
	return kind == battery || !p.BatteriesOnly && (f.manner != timed || p.Endurance < 1800) && (f.manner != follows || kind != car)
}

// foreign says why a home may not have a plan with a share. Static and droop are told apart by their sums.
func (w *world) foreign(g grant, region int, kind int64, basic bool) string {
	f, usual, sold := g.curve.form(), g.curve>>26 == 0, false
	for i, c := range w.contracts {
		if !w.mayHaveGranted(i, g) {
			continue
		}
		p := c.product(region)
		if p.admits(kind) && (p.form() == f || usual && (p.form() == static || p.form() == droop)) {
			sold = true
		}
	}
	switch {
	case !sold:
		return fmt.Sprintf("was granted a %v plan, which its region does not sell, or it may not serve", f)
	case basic && !usual:
		return fmt.Sprintf("follows only the basic protocol, and was granted a %v plan", f)
	}
	return ""
}

// keptUntil returns until when a response that began at a time must be given whatever its curve asks: a timed one for its
// endurance, and one that latches until noise could have released it.
func (w *world) keptUntil(c curve, began, endurance int64) int64 {
	f := c.form()
	if f.manner == timed {
		return began + endurance - endurance/1000 - second
	} else if f.manner != latches || c.line() {
		return began
	}
	i := w.ticks(began)
	for i < len(w.hz) && w.hz[i] < float64(f.trigger+f.rise)/1000-2*w.margin {
		i++
	}
	return int64(i-1) * tick
}

// releasedTooSoon reports whether a sound sensor cannot have read a response's own release by now, or that response
// has time left to run. It has none once its owner's limits have stopped it.
func (w *world) releasedTooSoon(a *activation, now int64, stopped bool) bool {
	f := a.curve.form()
	return !stopped && now < a.kept.to || w.lowest(now-900*ms, now-500*ms) < float64(f.trigger+f.rise)/1000-2*w.margin
}

// releasedBetween reports whether any sound sensor must have read a curve's own release between two times.
func (w *world) releasedBetween(c curve, from, to int64) bool {
	f, high := c.form(), int64(0)
	for i := w.ticks(from); i < w.ticks(to) && high < 2*second; i++ {
		high = (high + tick) * count(w.hz[i] > float64(f.trigger+f.rise)/1000+2*w.margin)
	}
	return high >= 2*second
}

// A response that gives nothing is over once frequency has been above its threshold for a time between these.
const restFor, longestRest = 5 * second, 15 * second

func (c curve) rests() bool { return c.form().manner < latches }

// mayHaveRested reports whether a sound sensor can have been above a curve's threshold for long enough, until now.
func (w *world) mayHaveRested(c curve, now int64) bool {
	return c.rests() && w.lowest(now-restFor+100*ms, now-500*ms) >= c.threshold()-2*w.margin-0.001
}

// restedBetween reports whether any sound sensor must have seen a response come to rest by a time, which has given nothing since another.
func (w *world) restedBetween(c curve, idleSince, to int64) bool {
	var high int64
	for i := w.ticks(max(idleSince-longestRest, 0)); i < w.ticks(to) && high < longestRest+second; i++ {
		high = (high + tick) * count(w.hz[i] > c.threshold()+2*w.margin)
	}
	return c.rests() && high >= longestRest+second
}

// timedStays returns, for each fall through the trigger of a timed product while that is sold, the time for which it must be given.
func (w *world) timedStays() (stays []span) {
	for f, endurance := range w.endurance {
		level, until := float64(f.trigger)/1000, int64(-1)
		for i := 1; i < len(w.hz); i++ {
			t := int64(i) * tick
			if w.hz[i] >= level || w.hz[i-1] < level || t <= until {
				continue
			}
			due := w.contracts[0]
			for _, c := range w.contracts {
				if c.At <= t {
					due = c
				}
			}
			for region, share := range due.Shares {
				if share > 0 && due.product(region).form() == f && t > until {
					from := w.crossed(level, t)
					until, stays = from+endurance, append(stays, span{from, from + endurance})
				}
			}
		}
	}
	return stays
}

// timedEvents returns the times that an event must cover. While homes may hold a timed product, which is until a lease
// after it was last sold, one lasts for its endurance after frequency was last under its trigger.
func (w *world) timedEvents() (stays []span) {
	for f, endurance := range w.endurance {
		level := float64(f.trigger) / 1000
		sells := func(c change) (sold bool) {
			for region, share := range c.Shares {
				sold = sold || share > 0 && c.product(region).form() == f
			}
			return sold
		}
		for i, hz := range w.hz {
			if t := int64(i) * tick; hz < level && slices.ContainsFunc(w.applying(t, false), sells) {
				stays = append(stays, span{t, t + endurance})
			}
		}
	}
	return stays
}
