package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// safeZoneLimit is the most seats of one group that can be lost with a majority left.
const safeZoneLimit = Voters / 2

// Zones returns the zones of the members, in order. Nodes with no zone count as
// one zone, whose name is empty.
func (t Topology) Zones() []string {
	var zones []string
	for _, n := range t.Members() {
		zones = append(zones, n.Zone)
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// ZoneLimit returns the most seats of one group that placement gives to one zone.
// It is two, so that any zone may be lost, unless the active nodes cannot fill five
// seats that way. Then it is the least with which they can.
func (t Topology) ZoneLimit() int {
	nodes := make(map[string]int)
	for _, id := range t.active() {
		nodes[t.zoneOf(id)]++
	}
	for limit := safeZoneLimit; limit < Voters; limit++ {
		seats := 0
		for _, count := range nodes {
			seats += min(count, limit)
		}
		if seats >= Voters {
			return limit
		}
	}
	return Voters
}

func (t Topology) zoneOf(id NodeID) string { return t.Nodes[id-1].Zone }

// seatsIn counts the seats that a zone's nodes hold.
func (t Topology) seatsIn(zone string, seats Seats) int {
	count := 0
	for _, holder := range seats {
		if holder != Nobody && t.zoneOf(holder) == zone {
			count++
		}
	}
	return count
}

// activeInterleaved returns the active nodes with the zones taking turns: each zone's
// first node, then each zone's second, and so on.
func (t Topology) activeInterleaved() []NodeID {
	ids := t.active()
	turns := make([]int, len(t.Nodes)+1)
	for i, id := range ids {
		for _, earlier := range ids[:i] {
			if t.zoneOf(earlier) == t.zoneOf(id) {
				turns[id]++
			}
		}
	}
	slices.SortStableFunc(ids, func(a, b NodeID) int { return cmp.Compare(turns[a], turns[b]) })
	return ids
}

// checkZone refuses a node with no zone among nodes that have one. Otherwise a forgotten zone would
// count as a separate one, though the node may share a building with others. succeeds names the node, if any, whose place it takes.
func (t Topology) checkZone(s Site, succeeds string, others []Site) error {
	if s.Zone != "" {
		return checkName("zone", s.Zone)
	}
	if old, err := t.Named(succeeds); err == nil && old.Zone == "" {
		return nil // the cluster is being given zones, and this leaves it no worse
	}
	for _, other := range others {
		if other.Zone != "" {
			return fmt.Errorf("node %q has no zone, and node %q is in %q: give it one too", s.Name, other.Name, other.Zone)
		}
	}
	return nil
}
