package main

// This file judges telemetry (docs/guides/sell.md), and plays and judges changes of rating (docs/openapi.json).

import (
	"fmt"
	"net/http"
	"slices"
)

// granted returns the most that a region's homes can have held during a call: each one's largest plan that had not expired, nor been replaced.
func (r *record) granted(region int, c *Call, counts func(reply) bool) (watts int64) {
	for _, h := range r.homes {
		if h.region != region {
			continue
		}
		var recorded, most int64
		for _, reply := range h.replies {
			if reply.at < c.Start {
				recorded = max(recorded, reply.recorded)
			}
		}
		for _, reply := range h.replies {
			if reply.version >= recorded && reply.at < c.End && c.Start < reply.expires && counts(reply) {
				most = max(most, reply.watts)
			}
		}
		watts += most
	}
	return watts
}

func anyPlan(reply) bool { return true }

// armedByProduct holds what is armed for each region's product to the plans of its kind, where regions sell different ones.
func (j *judge) armedByProduct() {
	if j.run.Products == nil {
		return
	}
	for _, c := range j.confirmed("GET capacity") {
		for _, r := range decode[struct {
			Regions []struct {
				Name, Product string
				Armed         int64 `json:"armed_w"`
				Earlier       int64 `json:"armed_earlier_w"`
			}
		}](c.Answer).Regions {
			i := slices.IndexFunc(j.run.Regions, func(o runRegion) bool { return o.Name == r.Name })
			ofItsKind := func(plan reply) bool { return plan.basic == (r.Product == "static" || r.Product == "droop") }
			j.check(133, r.Armed <= j.granted(i, c, ofItsKind), "another product's plans are counted as armed", "%s has %d W of %s in %s", r.Name, r.Armed, r.Product, j.name(c))
			j.check(133, r.Armed+r.Earlier <= j.granted(i, c, anyPlan), "plans are counted for two products", "%s has %d and %d W in %s", r.Name, r.Armed, r.Earlier, j.name(c))
		}
	}
}

func (j *judge) telemetry() {
	for _, c := range j.confirmed("GET telemetry") {
		for _, r := range decode[struct {
			Regions []struct {
				Region string
				Held   int64 `json:"held_w"`
				Sold   int64 `json:"sold_w"`
				Whole  bool
			}
		}](c.Answer).Regions {
			i := slices.IndexFunc(j.run.Regions, func(o runRegion) bool { return o.Name == r.Region })
			share := j.run.Regions[i].Share
			j.check(125, r.Sold == share, "telemetry does not give what was sold", "%s has %d W in %s", r.Region, r.Sold, j.name(c))
			j.check(125, r.Held <= j.granted(i, c, anyPlan), "telemetry gives more than the homes hold", "%s has %d W in %s", r.Region, r.Held, j.name(c))
			if j.afterChanges(c) && j.StandDowns == nil {
				j.check(125, r.Whole && r.Held*100 >= share*97, "telemetry does not show an armed region", "%s has %d W in %s", r.Region, r.Held, j.name(c))
			}
			if outage := j.run.Faults[0]; j.Standby && i == 0 && outage.From+second < c.Start && c.End < outage.Until {
				j.check(125, !r.Whole, "telemetry is called whole while a shard is not heard", "%s", j.name(c))
			}
		}
	}
}

// watchesTelemetry reports whether one contract stands throughout the trial, for homes that are honest and stay where they are.
func (t *trial) watchesTelemetry() bool { return t.Upkeep != nil || t.Standby || t.StandDowns != nil }

const raisesRating = "raises a rating above its highest"

// ratingStory lowers a device's rating, tries to raise it above the first, and puts it back.
func (s story) ratingStory() {
	a := s.applicant()
	enrolled := decode[devicePage](s.insist(enrol(a)).Answer).Devices
	if len(enrolled) == 0 {
		return
	}
	id := enrolled[0].ID
	rerate := func(watts int64) request {
		return change(http.MethodPost, rerating{[]string{id}, watts}, "devices/edits")
	}
	for _, r := range []request{rerate(a.Rating / 2), rerate(a.Rating + 1).tagged(raisesRating), rerate(a.Rating)} {
		s.insist(r)
		s.everywhere(get("devices/%s", id))
	}
}

type rerating struct {
	Devices []string `json:"devices"`
	Rating  int64    `json:"rating_w"`
}

func (j *judge) ratings() {
	change := func(watts int64) string { return map[bool]string{true: fmt.Sprint(watts)}[watts != firstRating] }
	for _, c := range j.each("POST devices/edits") {
		r := decode[rerating](c.Body)
		j.write(c, 128, "rating "+r.Devices[0], change(r.Rating))
		j.check(128, c.Tag != raisesRating || !c.ok(), "a token raised a rating above its highest", "%s", j.name(c))
	}
	for _, c := range j.confirmed("GET devices/*") {
		j.read(c, "rating "+c.part(1), change(decode[device](c.Answer).Rating))
	}
}
