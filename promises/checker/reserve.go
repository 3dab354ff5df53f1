package main

// This file holds each connected region to 97% of its share.

import "slices"

// The times that are left out after a dip's release, with no node struck or with one, and after a cut.
const targetWait, targetWaitStruck, afterCut = 2500 * ms, 3500 * ms, 30 * second

func (s span) has(t int64) bool { return s.from <= t && t <= s.to }

// lasting returns the time of a fault.
func (w *world) lasting(f fault) span {
	if f.Until == 0 {
		return span{f.From - w.Zero, w.Duration}
	}
	return span{f.From - w.Zero, f.Until - w.Zero}
}

// leftOut returns the only times at which a region owes no reserve.
func (w *world) leftOut(region int) (times []span) {
	for _, dip := range w.dips {
		released, wait := dip.to+second, targetWait
		for _, f := range w.Faults {
			if s := w.lasting(f); len(f.Nodes) > 0 && s.from <= released+targetWait && released <= s.to {
				wait = targetWaitStruck
			}
		}
		times = append(times, span{dip.from, released + wait})
	}
	for _, f := range w.Faults {
		switch s := w.lasting(f); {
		case f.Region != "" && f.Region != w.Regions[region].Name:
		case f.Do == "cut_region" && f.Share == 0:
			times = append(times, span{s.from, s.to + afterCut})
		case f.Do == "reboot_devices" || f.Do == "rollback_devices":
			times = append(times, span{s.from, s.from + w.Lease})
		}
	}
	return times
}

// cutOff takes a home's rating off what its region owes, for a cut of only some homes that began at a time.
func (w *world) cutOff(region int, rating, from int64) {
	for _, f := range w.Faults {
		if s := w.lasting(f); f.Do == "cut_region" && s.from == from {
			w.sum[forgiven][region].add(s.from, rating)
			w.sum[forgiven][region].add(s.to+afterCut, -rating)
			return
		}
	}
}

// reserveOf returns what a region could deliver, at the frequency where its product is first owed in full, and its share.
// For a change's one lease it owes only the lesser share, and a line if either product is one.
func (w *world) reserveOf(region int, t int64) (watts, share int64) {
	var line bool
	for i, c := range w.contracts {
		if c.At > t {
			break
		} else if i == 0 || t >= w.binds(c) {
			share, line = never, false
		}
		share, line = min(share, c.Shares[region]), line || c.product(region).form().span > 0
	}
	if line {
		return w.sum[reserveInFull][region].at(t), share
	}
	return w.sum[reserveAtTrigger][region].at(t), share
}

// excess returns, for each tick, by how much a region's responses from before a change let the others fall short. That is the most
// that they have held over its new limit, up to its old one, and lasts until a lease after they have come under it.
// It is in watts, whatever their product, so a swap of products has none (journal/promise-check/what-line-15-demands.md).
func (w *world) excess(region int, calls []call) []int64 {
	excess := make([]int64, w.Duration/tick+1)
	var old int64
	for i, c := range w.Changes {
		old = max(old, w.contracts[i].Shares[region])
		share, next := c.Shares[region], int64(never)
		if i+1 < len(w.Changes) {
			next = w.Changes[i+1].At
		}
		var peak, ends int64
		for t := (max(c.At, 0) + tick - 1) / tick * tick; t <= w.Duration && share < old; t += tick {
			if t >= ends {
				peak = 0
			}
			if over := w.outlasting[i][region].at(t) - share*105/100; over > 0 && t < next {
				if over -= w.loans(calls, w.Regions[region].Name, t) * 105 / 100; over > 0 {
					peak, ends = max(peak, min(over, (old-share)*105/100+w.largest[region])), t+w.Lease
				}
			}
			excess[t/tick] = max(excess[t/tick], peak)
		}
	}
	return excess
}

// A shortage is all the time for which a region was short with no excuse, and its worst moment.
type shortage struct {
	span
	total, at, watts, share, excess int64
}

// reserve tells once of each region that was short. One excess cannot excuse two shortfalls, nor its own region's.
func (w *world) reserve(calls []call) {
	n := len(w.Regions)
	leftOut, excess, found := make([][]span, n), make([][]int64, n), make([]shortage, n)
	for i := range n {
		leftOut[i], excess[i] = w.leftOut(i), w.excess(i, calls)
	}
	for t := int64(0); t < w.Duration; t += tick {
		var short []int
		var allShort, allExcess int64
		for i := range n {
			watts, share := w.reserveOf(i, t)
			by := share*97/100 - w.largest[i] - w.sum[forgiven][i].at(t) - watts
			if by > 0 && !slices.ContainsFunc(leftOut[i], func(s span) bool { return s.has(t) }) {
				short, allShort = append(short, i), allShort+by
			}
			allExcess += excess[i][t/tick]
		}
		for _, i := range short {
			if others := allExcess - excess[i][t/tick]; allShort > others {
				watts, share := w.reserveOf(i, t)
				found[i].add(t, watts, share, others)
			}
		}
	}
	for i, s := range found {
		if s.total > 0 {
			w.fail("reserve", "%s was short for %.2f s between %.2f and %.2f s. At %.2f s it could deliver %.1f%% of %d W, and the others' excess was %d W",
				w.Regions[i].Name, seconds(s.total), seconds(s.from), seconds(s.to), seconds(s.at), 100*float64(s.watts)/float64(s.share), s.share, s.excess)
		}
	}
}

func (s *shortage) add(t, watts, share, excess int64) {
	if s.total == 0 {
		s.from = t
	}
	if s.total == 0 || watts*s.share < s.watts*share {
		s.at, s.watts, s.share, s.excess = t, watts, share, excess
	}
	s.to, s.total = t+tick, s.total+tick
}
