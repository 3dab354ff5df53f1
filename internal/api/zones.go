package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"prearm/internal/topology"
)

// describeZones says what the loss of each zone would stop, going by the seats that have caught up.
func (c *Cluster) describeZones(names []string) []Zone {
	if slices.Equal(names, []string{""}) {
		return nil
	}
	var zones []Zone
	for _, name := range names {
		z := Zone{Name: name}
		for _, n := range c.Nodes {
			if n.Zone == name {
				z.Nodes = append(z.Nodes, n.ID)
			}
		}
		for _, g := range c.Groups {
			if !g.stopsWithout(z.Nodes) {
				continue
			}
			z.Groups = append(z.Groups, g.ID)
			if g.Region != "" && !slices.Contains(z.Regions, g.Region) {
				z.Regions = append(z.Regions, g.Region)
			}
		}
		zones = append(zones, z)
	}
	return zones
}

// stopsWithout reports whether the group has a majority, and would have none without the nodes.
func (g Group) stopsWithout(nodes []int) bool {
	left := 0
	for _, seat := range g.Seats {
		if seat.counts() && !slices.Contains(nodes, seat.Node) {
			left++
		}
	}
	return g.caughtUp() >= majority && left < majority
}

// Label returns the zone's name for people to read.
func (z Zone) Label() string { return cmp.Or(z.Name, "(none)") }

// Stops says in words what the zone's loss would stop.
func (z Zone) Stops() string {
	var parts []string
	shards := len(z.Groups)
	if slices.Contains(z.Groups, int(topology.Fleet)) {
		parts = append(parts, "the fleet group")
		shards--
	}
	if shards > 0 {
		parts = append(parts, fmt.Sprintf("%d of the shards of %s", shards, strings.Join(z.Regions, ", ")))
	}
	return cmp.Or(strings.Join(parts, " and "), "nothing")
}

// absent returns the holders of the group's seats that do not answer.
func (g Group) absent() []int {
	var nodes []int
	for _, seat := range g.Seats {
		if seat.State == SeatUnknown && seat.Node != int(topology.Nobody) {
			nodes = append(nodes, seat.Node)
		}
	}
	return nodes
}

// restartWaitsFor returns the absent nodes that a node would wait for if it restarted now.
//
// A seat that starts needs either three running peers, or an answer from every
// holder (journal/census.md). In a group that is down to three it has neither, and
// one absent node's return does not help: that node must pass the same census.
func (c *Cluster) restartWaitsFor(node int) []int {
	var awaited []int
	for _, g := range c.Groups {
		running := 0
		for _, seat := range g.Seats {
			if seat.Node != node && (seat.counts() || seat.State == SeatCatchingUp) {
				running++
			}
		}
		if running < majority && g.stopsWithout([]int{node}) {
			awaited = append(awaited, g.absent()...)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// names lists some of the nodes by name.
func (c *Cluster) names(ids []int) string {
	var names []string
	for _, n := range c.Nodes {
		if slices.Contains(ids, n.ID) {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (w *warnings) restarts(c *Cluster) {
	var needed, awaited, absent []int
	for _, n := range c.Nodes {
		if len(n.RestartWaitsFor) > 0 {
			needed = append(needed, n.ID)
			awaited = append(awaited, n.RestartWaitsFor...)
		}
	}
	for _, g := range c.Groups {
		if g.caughtUp() >= majority {
			absent = append(absent, g.absent()...)
		}
	}
	const remedy = "Restart nothing until the absent nodes are back or replaced. If it happens, make sure that they are off, and use prearm cluster decide --stopped."
	switch {
	case len(needed) > 0:
		w.add("restart_would_wait", Critical, "", remedy,
			"If any of %s restarts, its groups stay stopped, even once it is back, and wait for %s.", c.names(needed), c.names(awaited))
	case len(absent) > 0:
		w.add("power_cut_would_wait", Notice, "", remedy,
			"If two more nodes of a group restart together, as in a power cut, it stays stopped and waits for %s.", c.names(absent))
	}
}

func (w *warnings) zones(c *Cluster) {
	for _, z := range c.Zones {
		if len(z.Groups) > 0 {
			w.add("zone_needed", Notice, "",
				"Bring back the nodes that are down, and let moving seats settle. With all up, it takes five nodes of which no more than two share a zone.",
				"Losing zone %s would stop %s.", z.Label(), z.Stops())
		}
	}
}
