package health

import (
	"slices"
	"strings"

	"prearm/api"
	"prearm/api/topology"
)

const majority = topology.Voters/2 + 1

// Assess works out, from a cluster's nodes and groups, what more it could lose.
func Assess(c *api.Cluster, zones []string) {
	c.CanLose = topology.Voters - majority
	for _, g := range c.Groups {
		c.CanLose = min(c.CanLose, g.CaughtUp()-majority)
	}
	for i, n := range c.Nodes {
		c.Nodes[i].RestartWaitsFor = restartWaitsFor(c, n.ID)
	}
	c.Zones = describeZones(c, zones)
}

// describeZones says what the loss of each zone would stop, going by the seats that have caught up.
func describeZones(c *api.Cluster, names []string) []api.Zone {
	if slices.Equal(names, []string{""}) {
		return nil
	}
	var zones []api.Zone
	for _, name := range names {
		z := api.Zone{Name: name}
		for _, n := range c.Nodes {
			if n.Zone == name {
				z.Nodes = append(z.Nodes, n.ID)
			}
		}
		for _, g := range c.Groups {
			if !stopsWithout(g, z.Nodes) {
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
func stopsWithout(g api.Group, nodes []int) bool {
	left := 0
	for _, seat := range g.Seats {
		if seat.CaughtUp() && !slices.Contains(nodes, seat.Node) {
			left++
		}
	}
	return g.CaughtUp() >= majority && left < majority
}

// absentNodes returns the holders of the group's seats that do not answer.
func absentNodes(g api.Group) []int {
	var nodes []int
	for _, seat := range g.Seats {
		if seat.State == api.SeatUnknown && seat.Node != int(topology.Nobody) {
			nodes = append(nodes, seat.Node)
		}
	}
	return nodes
}

// restartWaitsFor returns the absent nodes that a node would wait for if it lost power now, and with that its notes.
//
// A seat that starts runs a census, which needs either three running peers or an answer from every
// holder (journal/census.md). In a group that is down to three seats, a restarted one has neither. The
// return of just one absent node does not help, since that node must pass the same census.
// But a seat that has pledged needs only the two that are left (journal/pledges.md).
func restartWaitsFor(c *api.Cluster, node int) []int {
	var awaited []int
	for _, g := range c.Groups {
		running := 0
		for _, seat := range g.Seats {
			if seat.Node != node && (seat.CaughtUp() || seat.State == api.SeatCatchingUp) {
				running++
			}
		}
		pledged := slices.ContainsFunc(g.Seats, func(seat api.Seat) bool { return seat.Node == node && seat.Pledged })
		if running < majority && !pledged && stopsWithout(g, []int{node}) {
			awaited = append(awaited, absentNodes(g)...)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// nodeNames lists some of the nodes by name.
func nodeNames(c *api.Cluster, ids []int) string {
	var names []string
	for _, n := range c.Nodes {
		if slices.Contains(ids, n.ID) {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, ", ")
}

func (w *Warnings) restarts(c *api.Cluster) {
	var needed, awaited, absent []int
	for _, n := range c.Nodes {
		if len(n.RestartWaitsFor) > 0 {
			needed = append(needed, n.ID)
			awaited = append(awaited, n.RestartWaitsFor...)
		}
	}
	for _, g := range c.Groups {
		if g.CaughtUp() >= majority {
			absent = append(absent, absentNodes(g)...)
		}
	}
	const remedy = "Bring the absent nodes back, or replace them. Until then, stop a node cleanly before its machine reboots. If a group does wait, make sure that they are off, and use prearm cluster decide --stopped."
	switch {
	case len(needed) > 0:
		w.Add("restart_would_wait", api.Critical, "", remedy,
			"If any of %s restarts after a loss of power, its groups stay stopped, even once it is back, and wait for %s.", nodeNames(c, needed), nodeNames(c, awaited))
	case len(absent) > 0:
		w.Add("power_cut_would_wait", api.Notice, "", remedy,
			"If two more nodes of a group lose power together, it stays stopped and waits for %s.", nodeNames(c, absent))
	}
}

func (w *Warnings) zones(c *api.Cluster) {
	for _, z := range c.Zones {
		if len(z.Groups) > 0 {
			w.Add("zone_needed", api.Notice, "",
				"Bring back the nodes that are down, and let moving seats settle. With all up, it takes five nodes of which no more than two share a zone.",
				"Losing zone %s would stop %s.", z.Label(), z.Stops())
			w.About(z.Label())
		}
	}
}
