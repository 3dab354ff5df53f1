package main

// This file plays shared batteries that sell FCR-D and FCR-N, and judges the operators' answers about FCR-N (docs/guides/quarters.md).

import (
	"fmt"
	"time"
)

// batteries sells FCR-N twice, the second time less, while the owners' wishes and the line pull at the same batteries. Nodes fail throughout, and at the
// change. One region is cut off for over a lease, and two disks are lost while the tallies come in.
func (t *trial) batteries() {
	t.product, t.lease, t.cover, t.Priced, t.Shared = "nordic-fcr-d-up", 24, 50, true, true
	t.QuietAt, t.Duration = 300, 350
	t.regions = []region{{"north", 420, 0.08, ""}, {"south", 280, 0.05, ""}, {"east", 200, 0.04, ""}}
	t.fleet = `, homes: measured, start: "10:58", mix: {battery: 1, water_heater: 0, ev_charger: 0}, managed: {spot: 0.5, self_consumption: 0.5, continuous: true, charge: 0.5,` +
		` prices: [50, 50, 50, 50, 50, 50, 50, 50, 50, 50, 10, 200, 20, 50, 50, 50, 50, 50, 140, 50, 50, 50, 50, 50]}` // the optimisers turn from charging to exporting
	t.continuous = "continuous: {product: nordic-fcr-n, sales: [{at: 50s, for: 70s, mw: {north: 0.12, south: 0.08, east: 0.06}}, {at: 120s, for: 50s, mw: {north: 0.08, south: 0.08, east: 0.03}}]}\n"
	for _, at := range []float64{56, 104, 148} {
		t.dips[at] = fmt.Sprintf("[%vs, 50.0], [%vs, %.3f], [%vs, %.3f], [%vs, 50.0]", at, at+6, t.between(49.93, 49.96), at+14, t.between(50.04, 50.09), at+20)
	}
	for _, at := range []float64{t.between(80, 90), t.between(128, 136), t.between(190, 200)} {
		storm := t.dip(at, t.between(4, 8), oneOf(t, 49.5, 49.6, 49.7))
		t.blow(storm+t.between(0, 0.4), t.between(1, 4), t.leader())
	}
	t.drizzle(10, 80, 6)
	t.blow(120+t.between(-0.5, 0.5), t.between(1, 4), t.some(2))
	t.cut(t.between(100, 110), t.between(30, 36), oneOf(t, regionNames...))
	t.drizzle(152, 188, 6)
	t.fault(t.between(222, 228), 1, "%s, node: %s", oneOf(t, "wipe", "rollback, age: 60s"), t.some(2))
	t.fault(t.between(250, 256), t.between(0.5, 2), "kill, node: all")
	t.drizzle(270, t.QuietAt, 6)
}

const quarterHour = 15 * time.Minute

// tallyRecords asks for every region's records of each quarter-hour that has begun.
func (s story) tallyRecords() (all []request) {
	for at := s.zero.UTC().Truncate(quarterHour); at.Before(time.Now()); at = at.Add(quarterHour) {
		for _, region := range s.regions {
			all = append(all, get("continuous/records?region=%s&at=%s", region, at.Format(time.RFC3339)))
		}
	}
	return all
}

func (s story) tallyStory() {
	all := s.tallyRecords()
	s.try(all[s.IntN(len(all))])
}

// secondsTallied adds up the longest form of each of a home's tallies of a quarter-hour, of those that count.
func (h *home) secondsTallied(quarter int64, counts func(tally) bool) (seconds int64) {
	longest := map[[2]int64]int64{}
	for _, t := range h.tallies {
		if middle := t.start + t.seconds*second/2; quarter <= middle && middle < quarter+int64(quarterHour) && counts(t) {
			longest[[2]int64{t.number, t.start}] = max(longest[[2]int64{t.number, t.start}], t.seconds)
		}
	}
	for _, length := range longest {
		seconds += length
	}
	return min(seconds, int64(quarterHour.Seconds()))
}

// tallies holds each answer to what its region's homes had sent, and had been told was saved.
func (j *judge) tallies() {
	for _, c := range j.confirmed("GET continuous/records") {
		type tallyRecord struct {
			Device, Status string
			From           time.Time
			Seconds        int64 `json:"length_s"`
			Offered        int64 `json:"offered_w"`
			Held           int64 `json:"held_w"`
			Up             int64 `json:"up_w"`
			Down           int64 `json:"down_w"`
		}
		quarter, _ := time.Parse(time.RFC3339, c.query("at"))
		inRegion := func(h *home) bool { return h != nil && j.run.Regions[h.region].Name == c.query("region") }
		records := map[string]tallyRecord{}
		for _, r := range decode[[]tallyRecord](c.Answer) {
			h := j.homes[r.Device]
			if j.check(156, records[r.Device].Device == "" && inRegion(h) && r.From.Equal(quarter), "a quarter-hour's record is doubled, or a stranger's", "%+v in %s", r, j.name(c)) {
				j.check(156, max(r.Offered, r.Held, r.Up, r.Down) <= h.rating, "a quarter-hour's record is over the home's rating", "%+v in %s", r, j.name(c))
			}
			records[r.Device] = r
		}
		for id, h := range j.homes {
			r := records[id]
			if !inRegion(h) || len(h.tallies) == 0 && r.Device == "" {
				continue
			}
			sent := h.secondsTallied(quarter.UnixNano(), func(t tally) bool { return t.sent < c.End })
			saved := h.secondsTallied(quarter.UnixNano(), func(t tally) bool { return t.saved < c.Start })
			unread := r.Status == "unplaced" && len(j.struck(c.Start-settling, c.End)) > 0 // the meter has yet to read a new leader's clock
			j.check(156, r.Seconds <= sent, "a record has more than was tallied", "%s sent %d s, and has %+v in %s", id, sent, r, j.name(c))
			j.check(156, r.Seconds >= saved || unread, "a record lacks a tally that was saved", "%s was told of %d s, and has %+v in %s", id, saved, r, j.name(c))
			if c.Tag == final && saved > 0 {
				j.count["quarter-hours' records in the last reads"]++
			}
		}
	}
}

type continuousRegion struct {
	Name  string
	Armed int64 `json:"armed_w"`
}

// continuousIn returns what an answer of `continuous` or `capacity` says of FCR-N.
func continuousIn(c *Call) []continuousRegion {
	type reserve struct{ Regions []continuousRegion }
	if c.Path == "continuous" {
		return decode[reserve](c.Answer).Regions
	}
	return decode[struct{ Continuous reserve }](c.Answer).Continuous.Regions
}

// continuousArmed holds each answer to the largest sale of its last lease. The second checker holds it to the homes' plans.
func (j *judge) continuousArmed() {
	filled := map[int]bool{}
	for _, c := range j.confirmed("GET capacity", "GET continuous") {
		var armed, limit int64
		regions := continuousIn(c)
		for _, r := range regions {
			armed += r.Armed
		}
		for i, sale := range j.run.Continuous.Sales {
			var sold int64
			for _, share := range sale.Shares {
				sold += share
			}
			if j.run.Zero+sale.At <= c.End && c.Start < j.run.Zero+sale.Until+j.run.Lease {
				limit = max(limit, sold*105/100)
				filled[i] = filled[i] || c.End < j.run.Zero+sale.Until && armed*100 >= sold*97
			}
		}
		if regions != nil {
			j.check(157, armed <= limit, "more FCR-N is armed than its limit", "%d W of %d W in %s", armed, limit, j.name(c))
		}
	}
	for i, sale := range j.run.Continuous.Sales {
		j.check(157, filled[i], "a sale of FCR-N was never armed", "that from %.0f s", float64(sale.At)/1e9)
	}
}
