package multiraft

import (
	"slices"
)

// If every node probed every other at every tick, a node's packets would grow with the cluster. So in calm it
// watches four, and takes the rest in turn, two at a tick. With up to seven nodes that is all of them. A peer counts as
// answering until a probe of it goes unanswered. When a watched one is late, its watcher tells everyone to look.

const (
	watchedPeers = 4
	peersInTurn  = 2
)

// A rota says whom a node probes. The host's lock guards it.
type rota struct {
	turn       int
	alertUntil uint64 // the tick until which it probes all, to compare its stalled disk with theirs
}

// choose returns whom to watch and whose turn it is, of the others in a ring that starts after this node. The watched
// are spread round the ring, so that each node has four watchers, and not all of them at its own site.
func (r *rota) choose(ring []NodeID) (watched, inTurn []NodeID) {
	var rest []NodeID
	for i, node := range ring {
		if i*watchedPeers >= len(watched)*len(ring) {
			watched = append(watched, node)
		} else {
			rest = append(rest, node)
		}
	}
	for range min(peersInTurn, len(rest)) {
		r.turn++
		inTurn = append(inTurn, rest[r.turn%len(rest)])
	}
	return watched, inTurn
}

// ring returns the other members, in the order of their ids from this node's on.
func (h *Host) ring() (others []NodeID) {
	for _, node := range h.Topology().Members() {
		if node.ID != h.self {
			others = append(others, node.ID)
		}
	}
	slices.Sort(others)
	after, _ := slices.BinarySearch(others, h.self)
	return slices.Concat(others[after:], others[:after])
}

// doubt tells the other peers to probe one at once. The caller holds h.mu.
func (h *Host) doubt(id NodeID) {
	if len(h.peers) <= watchedPeers+peersInTurn {
		return // they do so anyway
	}
	for other, p := range h.peers {
		if other != id && p.up && !slices.Contains(p.doubted, id) {
			p.doubted = append(p.doubted, id)
			signal(p.probeDue)
		}
	}
}
