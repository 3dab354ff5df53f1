package main

// This file plays and judges the loss of a site, and of one shard's majority (docs/guides/failures.md).

import (
	"fmt"
	"slices"
)

// site loses a zone of two nodes for two minutes. Meanwhile the others restart one at a time, just after the loss and at the peaks of storms,
// with sound and old disks. One loses its disk just before the zone is back, and must wait for that. Two regions are stood down in turn, the second in a dip.
func (t *trial) site() {
	t.lease, t.Mixed, t.longOutage, t.cluster = 24, true, true, "zones: 3, zone_rtt: 10ms"
	t.regions[2].mw, t.regions[2].product = 0.3, "{name: deep, nominal_hz: 50, trigger_hz: 49.7, manner: latch, release_hz: 49.8}"
	zone := t.IntN(2)
	lost := t.dip(8, 3, 49.6) + t.between(0, 0.4)
	t.fault(lost, 120, `%s, node: "zone:%d"`, oneOf(t, "kill", "kill", "pause", "isolate"), zone)
	left := []int{1 - zone, 2, 4 - zone}
	for i, kind := range t.Perm(4) {
		storm := t.dip(24+26*float64(i), t.between(2, 4), oneOf(t, 49.6, 49.75))
		t.fault(storm+t.between(0.1, 0.8), t.between(0.5, 2), "%s, node: %d", []string{"kill", "kill", "rollback, age: 8s", "rollback, age: 20s"}[kind], oneOf(t, left...))
	}
	t.fault(lost+t.between(114, 117), 1, "wipe, node: %d", oneOf(t, left...))
	t.dip(146, t.between(6, 9), 49.6)
	t.StandDowns = []standDown{{"south", t.between(36, 54), 96}, {oneOf(t, "north", "east"), t.between(147, 150), 178}}
	t.drizzle(146, t.QuietAt, 4)
	t.fault(lost+t.between(2.2, 3), t.between(0.5, 1), "%s, node: %d", oneOf(t, "kill", "rollback, age: 8s"), oneOf(t, left...))
}

// Three nodes may take vouchAfterLoss to vouch for each other once two are lost, and vouchWithin after any other fault.
const vouchAfterLoss, vouchWithin = 2 * second, 4 * second

// vouched reports whether a fault restarts one node alone, with a disk, while two others are away.
func (r *record) vouched(f fault) bool {
	if len(f.Nodes) != 1 || !slices.Contains([]string{"kill", "rollback"}, f.Do) || f.Until == 0 {
		return false
	}
	away := map[int]bool{}
	for _, o := range r.run.Faults {
		if o.From == f.From || o.Do == "clock" || len(o.Nodes) == 0 || o.Until < f.From-vouchWithin || o.From > f.Until+settling {
			continue
		} else if o.From > f.From-vouchAfterLoss || o.Until < f.Until+settling {
			return false
		}
		for _, n := range o.Nodes {
			away[n] = true
		}
	}
	return len(away) == 2 && !away[f.Nodes[0]]
}

// restartsInOutages expects every region's homes to be answered, and a change confirmed, soon after each such restart.
func (j *judge) restartsInOutages() {
	for _, f := range j.run.Faults {
		if !f.vouched {
			continue
		}
		j.count["restarts while two nodes were away"]++
		j.goesOn(119, f, settling)
	}
}

// goesOn expects a change to be confirmed, and a plan granted in each region, within a time of a fault's end.
func (j *judge) goesOn(promise int, f fault, within int64) {
	from, to := f.Until, f.Until+within
	changed := slices.ContainsFunc(j.calls, func(c *Call) bool { return c.ok() && c.needsTurn() && from < c.Start && c.End < to })
	j.check(promise, changed, "no change was confirmed after a restart in an outage", "%s of nodes %v, from %.1f s", f.Do, f.Nodes, j.at(from))
	granted := map[int]bool{}
	for _, h := range j.homes {
		granted[h.region] = granted[h.region] || slices.ContainsFunc(h.replies, func(r reply) bool { return r.version > 0 && from < r.asked && r.at < to })
	}
	for region, any := range granted {
		j.check(promise, any, "no plan was granted after a restart in an outage", "%s of nodes %v, from %.1f s, in %s", f.Do, f.Nodes, j.at(from), j.run.Regions[region].Name)
	}
}

// lapsesInSite excuses only the leases that end after the third disk is lost, when no group has a majority until the zone has caught up.
func (j *judge) lapsesInSite() {
	if j.StandDowns == nil {
		return
	}
	wipe := j.run.Faults[slices.IndexFunc(j.run.Faults, func(f fault) bool { return f.Do == "wipe" })]
	j.noLapses(19, func(at int64) bool { return at < wipe.From+j.run.Lease/2 || at > wipe.From+j.run.Lease })
}

// noLapses expects each home to have its next plan before its lease ends, at the times that count.
func (j *judge) noLapses(promise int, counts func(at int64) bool) {
	end := j.run.Zero + int64(j.Duration)*second
	for id, h := range j.homes {
		var held reply
		for _, r := range append(slices.Clip(h.replies), reply{at: end, version: never}) {
			if r.version <= held.version {
				continue
			}
			if held.version > 0 && held.expires < r.at && counts(held.expires) {
				j.fail(promise, "leases lapsed", "%s, at %.3f s", id, j.at(held.expires))
			}
			held = r
		}
		j.checked[promise]++
	}
}

// standby has eleven nodes, of which the operators use the first five. The north's shard sits on nodes 5 to 9. It first loses
// its majority, and is later cut off with all of its seats, still hearing its homes. A dip comes late in each outage.
func (t *trial) standby() {
	t.lease, t.cover, t.Whole, t.Standby, t.cluster = 24, 50, false, true, "nodes: 11"
	length := t.between(66, 72)
	t.fault(8, length, "%s, node: [5, 7, 9]", oneOf(t, "kill", "kill", "pause"))
	t.dip(8+length-t.between(2, 8), t.between(2, 5), 49.6)
	t.blow(8+length+t.between(0.3, 2), t.between(1, 3), `"leader:south"`) // as it asks the others what they took
	from := t.between(118, 122)
	t.fault(from, 52, "%s, node: [5, 6, 7, 8, 9]", oneOf(t, "isolate", "isolate, one_way: true"))
	t.dip(from+t.between(20, 48), t.between(2, 5), 49.6)
}

// takenOverWithin is how long after one lease the others may take to fill a silent shard's share.
const takenOverWithin = 25 * second

// takeOver judges the first outage of that trial. The checkers of the history judge that too much is never in force.
func (j *judge) takeOver() {
	if !j.Standby {
		return
	}
	outage, dip, judged := j.run.Faults[0], j.run.Zero+j.run.Frequency[1].At, 0
	for _, c := range j.confirmed("GET capacity") {
		for i, r := range decode[struct {
			Regions []struct {
				Name    string
				Armed   int64 `json:"armed_w"`
				Unknown int   `json:"unknown_shards"`
			}
		}](c.Answer).Regions {
			share, _ := j.shareOf(r.Name)
			owed := share + share*j.run.Regions[i].Cover/100
			switch {
			case c.Start < outage.From+second || c.End > dip:
			case r.Name == "north":
				j.check(59, r.Unknown == 1 && r.Armed == 0, "a shard with no majority is not called unknown", "%s", j.name(c))
			case c.Start > outage.From+j.run.Lease+takenOverWithin && r.Unknown == 0:
				judged++
				j.check(120, r.Armed*100 >= owed*97, "a silent shard's share was not taken over", "%s has %d W of %d W in %s", r.Name, r.Armed, owed, j.name(c))
			}
		}
	}
	j.check(120, judged > 0, "no answer showed the take-over", "%s", fmt.Sprint(outage.Nodes))
}
