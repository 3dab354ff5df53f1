package check

import (
	"math"
	"slices"
	"sort"
	"time"

	"prearm/internal/sim/history"
)

// This file judges one home's continuous plans: promises 1, 3, 7 and 9.

// A course is a quantity that is zero until its first step. Its steps are in order.
type course []step

type step struct {
	at    time.Duration
	watts int64
}

// set forgets whatever was to happen from a time on.
func (s *course) set(at time.Duration, watts int64) {
	for len(*s) > 0 && (*s)[len(*s)-1].at >= at {
		*s = (*s)[:len(*s)-1]
	}
	*s = append(*s, step{at, watts})
}

// lease sets some watts from one time until another.
func (s *course) lease(from, until time.Duration, watts int64) {
	s.set(from, watts)
	s.set(max(from, until), 0)
}

// around returns the watts at the start of a span, and the steps from then to its very end.
func (s course) around(within span) (first int64, later course) {
	from := sort.Search(len(s), func(i int) bool { return s[i].at > within.from })
	if from > 0 {
		first = s[from-1].watts
	}
	to := from
	for to < len(s) && s[to].at <= within.to {
		to++
	}
	return first, s[from:to]
}

func (s course) extremes(within span) (least, most int64) {
	least, later := s.around(within)
	most = least
	for _, step := range later {
		least, most = min(least, step.watts), max(most, step.watts)
	}
	return least, most
}

func (s course) values(within span) []int64 {
	first, later := s.around(within)
	values := []int64{first}
	for _, step := range later {
		values = append(values, step.watts)
	}
	return values
}

// lineAsked returns what the device's continuous plan asked for. An event's baseline is the commanded one, less that.
func (d *device) lineAsked() (asked course) {
	for _, r := range d.life.Continuous {
		if r.Kind == history.Follows {
			asked = append(asked, step{r.At.Sub(d.Zero), r.Asked})
		}
	}
	for _, r := range d.life.Records {
		if r.Kind == history.Off && len(asked) > 0 {
			off := r.At.Sub(d.Zero)
			asked = slices.Insert(asked, sort.Search(len(asked), func(i int) bool { return asked[i].at > off }), step{at: off})
		}
	}
	return asked
}

func (s course) least(within span) int64 { least, _ := s.extremes(within); return least }
func (s course) most(within span) int64  { _, most := s.extremes(within); return most }

// each yields every stretch with its watts.
func (s course) each(yield func(span, int64) bool) {
	for i, step := range s {
		to := forever
		if i+1 < len(s) {
			to = s[i+1].at
		}
		if !yield(span{step.at, to}, step.watts) {
			return
		}
	}
}

// A lineHome is one honest home's continuous plans, and what it did under them.
type lineHome struct {
	*device
	terms lineTerms
	// leased is 1 under a valid plan, and held is its share. acked is that of the last plan that was named, until its lease ends.
	leased, held, acked   course
	offered, sustains     course
	asked, gives, exports course
	// reserved and optedOut are 1 under those limits of the owner's.
	reserved, optedOut course
	// outages are when it lost power, and misreads when its sensor failed.
	outages  []time.Duration
	misreads time.Duration
	// sent and saved have the seconds of the longest copy of each tally.
	sent, saved map[history.Tally]int
}

type lineGrant struct {
	watts int64
	lease time.Duration
	ends  time.Duration
}

func (d *device) replayContinuous(life *history.Life, terms lineTerms) *lineHome {
	d.until = life.Until.Sub(d.Zero)
	h := &lineHome{device: d, terms: terms, misreads: forever, sent: map[history.Tally]int{}, saved: map[history.Tally]int{}}
	for _, r := range life.Records {
		switch at := h.when(r.At); {
		case r.Kind == history.Off && r.At > life.From:
			h.outages = append(h.outages, at)
		case r.Kind == history.Misreads:
			h.misreads = at
		case r.Kind == history.Limited:
			h.reserved.set(at, int64(count(r.Limits&history.ReserveCharge != 0)))
			h.optedOut.set(at, int64(count(r.Limits&history.OptOut != 0)))
		}
	}
	h.replayPlans()
	return h
}

func (h *lineHome) when(t history.Time) time.Duration { return t.Sub(h.Zero) - h.host.Offset }

func (h *lineHome) replayPlans() {
	opened, grants, carried := map[uint64]time.Duration{}, map[uint64]lineGrant{}, map[uint64][]history.Tally{}
	var newest uint64
	outages := h.outages
	switchOffBy := func(t time.Duration) {
		for ; len(outages) > 0 && outages[0] <= t; outages = outages[1:] {
			for _, s := range []*course{&h.leased, &h.held, &h.sustains, &h.asked, &h.gives, &h.exports} {
				s.set(outages[0], 0)
			}
		}
	}
	for _, r := range h.life.Continuous {
		at := h.when(r.At)
		switchOffBy(at - 1)
		switch r.Kind {
		case history.Stated:
			opened[r.Request] = at
			h.offered.set(at, r.Watts)
			if g, known := grants[r.Version]; known {
				h.acked.lease(at, g.ends, g.watts)
			}
		case history.Granted:
			h.noteGrant(grants, r, opened)
		case history.Takes:
			h.take(at, r, grants[r.Version], newest)
			newest = max(newest, r.Version)
		case history.Tallied:
			carried[r.Request] = append(carried[r.Request], r.Tally)
			noteTally(h.sent, r.Tally)
		case history.TalliesSaved:
			for _, t := range carried[r.Request] {
				noteTally(h.saved, t)
			}
		case history.Follows:
			h.asked.set(at, r.Asked)
			h.gives.set(at, r.Watts)
			h.exports.set(at, min(r.Watts, -r.Draw))
		default:
			h.sustains.set(at, r.Watts)
		}
	}
	switchOffBy(forever)
}

func noteTally(longest map[history.Tally]int, t history.Tally) {
	name := history.Tally{Number: t.Number, From: t.From}
	longest[name] = max(longest[name], t.Seconds)
}

// noteGrant keeps the first plan that answers a request. Its lease runs from when that was first sent.
func (h *lineHome) noteGrant(grants map[uint64]lineGrant, r history.ContinuousRecord, opened map[uint64]time.Duration) {
	if asked, stated := opened[r.Request]; stated {
		g := lineGrant{r.Watts, r.Lease, asked + r.Lease}
		if first, again := grants[r.Request]; !again || first.ends-first.lease != asked {
			grants[r.Request] = g
		}
	}
}

func (h *lineHome) take(at time.Duration, r history.ContinuousRecord, g lineGrant, newest uint64) {
	found := h.findings
	if found.Version.Checked++; r.Version <= newest {
		h.breaks(&found.Version, at, "took continuous plan %d after %d", r.Version, newest)
	}
	if found.Lease.Checked++; r.Watts > g.watts {
		h.breaks(&found.Lease, at, "holds %d W under continuous plan %d, which granted %d W", r.Watts, r.Version, g.watts)
	}
	if found.Envelope.Checked++; g.watts > int64(h.life.Rating) || g.lease > longestLineLease {
		h.breaks(&found.Envelope, at, "took a continuous plan of %d W for %v, with a rating of %d W", g.watts, g.lease, h.life.Rating)
	}
	h.leased.lease(at, g.ends, 1)
	h.held.lease(at, g.ends, g.watts)
}

// checkLimits judges each command and each true power against the plans that were valid, and the owner's limits.
func (h *lineHome) checkLimits() {
	found := h.findings
	within := func(power course, verb string, late time.Duration) {
		for s, watts := range power.each {
			end := min(s.to, h.until)
			if found.Lease.Checked++; watts != 0 && max(watts, -watts) > min(h.held.most(span{s.from - late, s.from}), h.held.most(span{end - late, end})) {
				h.breaks(&found.Lease, s.from, "%s %d W on the continuous line until %s, beyond any valid plan", verb, watts, seconds(end))
			}
		}
	}
	within(h.asked, "asks for", 2*readingInterval+h.host.Lag)
	within(h.gives, "gives", h.terms.fullWithin+h.host.Lag)

	obeys := func(power, limit course, format string, eitherWay bool) {
		for s, watts := range power.each {
			if found.Owner.Checked++; (watts > 0 || eitherWay && watts < 0) && limit.least(span{s.from - h.terms.fullWithin - h.host.Lag, s.from}) > 0 {
				h.breaks(&found.Owner, s.from, format, watts)
			}
		}
	}
	obeys(h.gives, h.optedOut, "gives %d W on the continuous line, though its owner has opted out", true)
	obeys(h.exports, h.reserved, "discharges %d W on the continuous line, though it is at its reserve charge", false)
}

// checkFollowing judges each second: the home gives what its line asked for at some time within the product's speed.
// It owes no more than it can hold, or than it tells the cluster.
func (h *lineHome) checkFollowing() {
	reach, margin := h.terms.fullWithin+actWithin+h.host.Lag, sensorErrorHz+h.margin
	for t := time.Duration(0); t < min(h.until, h.Duration, h.misreads); t += time.Second {
		lately := span{t - reach, t}
		least, most := h.held.extremes(lately)
		if most == 0 {
			continue
		}
		least = min(least, h.sustains.least(lately.widened(actWithin)), h.offered.least(span{t - reach, t + reach}))
		low, high := h.trace.extremes(lately.from, lately.to)
		under, over := h.terms.part(high+margin), h.terms.part(low-margin)
		floor := min(under*float64(least)*enough, under*float64(most)) - 1
		top := max(over*float64(least)*enough, over*float64(most)) + 1
		gives := float64(h.gives.most(span{t, t}))
		if h.findings.Act.Checked++; gives < floor || gives > top {
			h.breaks(&h.findings.Act, t, "gives %.0f W at %.3f Hz, where its continuous share of %d W owes %.0f to %.0f W", gives, h.trace.at(t), most, math.Ceil(floor), math.Floor(top))
		}
	}
}

// regionAt returns the region whose plans the home is granted at a time.
func (h *lineHome) regionAt() func(time.Duration) int {
	moves := h.moves[h.life.ID]
	arrivals := make([]time.Duration, len(moves))
	for i, move := range moves {
		arrivals[i] = forever
		if j := slices.IndexFunc(h.life.Records, func(r history.Record) bool { return r.Kind == history.Got && r.Version > move.After }); j >= 0 {
			arrivals[i] = h.when(h.life.Records[j].At)
		}
	}
	return func(t time.Duration) int {
		region := h.life.Region
		for i, move := range moves {
			if t >= arrivals[i] {
				region = move.Region
			}
		}
		return region
	}
}
