package main

// This file plays and judges storms on a link that is too slow for them.

import (
	"bytes"
	"slices"
)

// secondDipAfter is the seconds between two dips on one slow link.
const secondDipAfter = 40

// links slows one node's link just before a dip, and keeps it so through the next. It then does the same to another node. None is struck.
func (t *trial) links() {
	for i, node := range t.Perm(nodes)[:2] {
		at := 12 + 88*float64(i)
		t.fault(at-t.between(0, 2), 70, "throttle, node: %d, packets_per_s: %.0f", node, t.between(800, 1200))
		t.dip(at, t.between(2, 5), 49.6)
		t.dip(at+secondDipAfter, t.between(2, 5), 49.6)
	}
}

// onSlowLink reports whether a call was made while a link was slow.
func (r *record) onSlowLink(c *Call) bool {
	return slices.ContainsFunc(r.run.Faults, func(f fault) bool {
		return f.Do == "throttle" && f.From < c.Start && c.End < f.Until
	})
}

// fullLinks expects the nodes to go on calling each other reachable, and to raise no alarm of a dead one.
func (j *judge) fullLinks() {
	for _, c := range j.confirmed("GET cluster") {
		if !j.onSlowLink(c) {
			continue
		}
		j.check(141, !bytes.Contains(c.Answer, []byte(`"node_unreachable"`)), "a full link raises the alarm of a dead node", "%s", j.name(c))
		for _, n := range decode[struct {
			Nodes []struct {
				Name      string
				Reachable bool
			}
		}](c.Answer).Nodes {
			j.check(141, n.Reachable, "a node behind a full link is taken for dead", "%s, in %s", n.Name, j.name(c))
		}
	}
}

// slowNodes expects each node whose link or processor was slowed to be named for that, with the alarm. It may be passed over for minutes afterwards.
func (j *judge) slowNodes() {
	j.namedAsSlow(148, "throttle", "network")
	j.namedAsSlow(154, "starve", "processor")
	for _, f := range j.run.Faults {
		if f.Do == "throttle" || f.Do == "starve" {
			j.noLapses(155, func(at int64) bool { return f.From < at && at < f.Until+j.run.Lease })
		}
	}
}

func (j *judge) namedAsSlow(promise int, do, cause string) {
	slowed := slices.DeleteFunc(slices.Clone(j.run.Faults), func(f fault) bool { return f.Do != do })
	if len(slowed) == 0 {
		return
	}
	named := map[int]bool{}
	for _, c := range j.confirmed("GET cluster") {
		for _, n := range decode[struct {
			Nodes []struct {
				ID   int
				Slow string
			}
		}](c.Answer).Nodes {
			if node := n.ID - 1; n.Slow == cause { // the API counts nodes from 1
				named[node] = true
				// The nodes share a machine, so any one's processor may truly be slow.
				j.check(promise, do == "starve" || j.struck(0, c.End, do)[node], "a sound link is called slow", "node %d, in %s", node, j.name(c))
				j.check(promise, bytes.Contains(c.Answer, []byte(`"node_slow"`)), "a slow node raises no alarm", "node %d, in %s", node, j.name(c))
			}
		}
	}
	for _, f := range slowed {
		j.check(promise, named[f.Nodes[0]], "a slow node is never named", "node %d, slowed at %.1f s", f.Nodes[0], j.at(f.From))
	}
}
