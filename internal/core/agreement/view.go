package agreement

import (
	"slices"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

// A View is which config each node holds, as far as one of them knows. That node's own is only a copy. It
// lags the fleet group's log, and after a start it may come from an old disk.
type View struct {
	self      topology.NodeID
	own       *fleet.Config
	holds     map[topology.NodeID]fleet.Edition
	reachable []topology.NodeID
}

// InForce reports whether this node and two others hold an edition, or a later one, so that it outlasts two old disks.
func (v View) InForce(edition fleet.Edition) bool {
	copies := 1
	for node, held := range v.holds {
		if node != v.self && !held.Before(edition) {
			copies++
		}
	}
	return copies >= Quorum && !v.own.Edition().Before(edition)
}

// HasLaggards reports whether a node within reach lacks an edition.
func (v View) HasLaggards(edition fleet.Edition) bool {
	return slices.ContainsFunc(v.reachable, func(id topology.NodeID) bool { return v.holds[id].Before(edition) })
}

// NewerMayBeInForce reports whether three nodes may hold a newer config than this one. told is what members have answered
// since the caller began to doubt. What they said before that shows nothing, since their news may have had no way in.
func (v View) NewerMayBeInForce(told map[topology.NodeID]fleet.Edition) bool {
	ahead := 0
	for _, peer := range v.own.Topology.Members() {
		if theirs, answered := told[peer.ID]; peer.ID != v.self && (!answered || v.own.Edition().Before(theirs)) {
			ahead++
		}
	}
	return ahead >= Quorum
}

// Awaited names the members that may hold a change which was confirmed before this node started, and which it lacks.
// Such a change is on three disks, and at most two are old (promise 6).
//
// Three peers that hold nothing newer are not enough: two may have missed a change, and the third lost it.
func (v View) Awaited() (names []string) {
	for _, peer := range v.own.Topology.Members() {
		if v.mayBeAhead(peer.ID) {
			names = append(names, peer.Name)
		}
	}
	return names
}

func (v View) mayBeAhead(peer topology.NodeID) bool {
	theirs, heard := v.holds[peer]
	return peer != v.self && (!heard || v.own.Edition().Before(theirs))
}
