package main

// This file plays and judges restarts that need no operator (docs/guides/failures.md).

import (
	"fmt"
	"slices"
)

// restarts first starves one node of processor, through a priced block and two storms. Two nodes are then down for three leases, and meanwhile
// two or all of the other three crash together, at the peaks of storms. Last, two disks are lost.
func (t *trial) restarts() {
	t.lease, t.Priced, t.LateChange, t.longOutage = 24, true, true, true
	t.fault(t.between(10, 14), 62, "starve, node: %d, share: 0.9", t.IntN(nodes))
	t.amendments = append(t.amendments, fmt.Sprintf("  - {at: %.0fs, for: 60s, mw: {north: 1.5, south: 0.96, east: 0.76}}\n", t.between(15, 20)))
	t.dip(t.between(24, 28), t.between(2, 5), 49.6)
	t.dip(t.between(50, 54), t.between(2, 5), 49.6)
	n := t.Perm(nodes)
	t.fault(92, 76, "kill, node: %s", list(n[0], n[1]))
	for i, left := range t.Perm(3) {
		storm := t.dip(96+22*float64(i), t.between(2, 4), oneOf(t, 49.6, 49.7))
		t.fault(storm+t.between(0, 0.8), t.between(0.5, 2), "kill, node: %s", list(n[2+left%2:]...))
	}
	t.fault(t.between(176, 180), 1, "wipe, node: %s", t.some(2))
}

// rejoinWithin is how long nodes may take to open their disks, find each other and elect. The documents give no figure.
const rejoinWithin = 10 * second

// crashesInOutages judges each crash of several nodes while two others stay down. No trial that has one tells the cluster to go on.
func (j *judge) crashesInOutages() {
	for _, outage := range j.run.Faults {
		if outage.Do != "kill" || len(outage.Nodes) != 2 || outage.Until-outage.From < 2*j.run.Lease {
			continue
		}
		crashes := slices.DeleteFunc(slices.Clone(j.run.Faults), func(f fault) bool {
			return f.Do != "kill" || len(f.Nodes) < 2 || f.From <= outage.From || f.Until+rejoinWithin > outage.Until || j.Loss != nil
		})
		for _, f := range crashes {
			j.count["crashes of several nodes while two were down"]++
			j.goesOn(153, f, rejoinWithin)
			for _, node := range f.Nodes {
				served := slices.ContainsFunc(j.confirmed("GET capacity"), func(c *Call) bool {
					return c.Node == node && c.As != authority && f.Until < c.Start && c.End < f.Until+rejoinWithin
				})
				j.check(153, served, "a restarted node waits for the absent ones", "node %d, from %.1f s", node, j.at(f.Until))
			}
		}
		if len(crashes) > 0 {
			j.noLapses(153, func(at int64) bool { return outage.From < at && at < outage.Until+j.run.Lease })
		}
	}
}
