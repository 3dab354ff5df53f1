package topology

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Add returns t with a new node, the last of Nodes, which holds no seat yet.
func (t Topology) Add(s Site) (Topology, error) {
	if err := t.checkZone(s, "", t.Sites()); err != nil {
		return t, err
	}
	return t.add(s)
}

func (t Topology) add(s Site) (Topology, error) {
	if err := t.checkSite(s); err != nil {
		return t, err
	}
	if len(t.Nodes) == math.MaxUint16 {
		return t, errors.New("every node id has been used: restore a backup as a new cluster")
	}
	t.Nodes = append(slices.Clip(t.Nodes), Node{ID: NodeID(len(t.Nodes) + 1), Site: s, State: Active, Loss: t.Loss})
	return t, nil
}

// SkipIDs returns t with up to n more ids used up, as if nodes without names had been added and removed.
func (t Topology) SkipIDs(n int) Topology {
	t.Nodes = slices.Clip(t.Nodes)
	for range min(n, math.MaxUint16-len(t.Nodes)) {
		t.Nodes = append(t.Nodes, Node{ID: NodeID(len(t.Nodes) + 1), State: Removed})
	}
	return t
}

// Drain marks a node whose seats are all to move elsewhere.
func (t Topology) Drain(name string) (Topology, error) {
	n, err := t.Named(name)
	if err != nil {
		return t, err
	}
	drained := t.withState(n.ID, Draining)
	if left := len(drained.active()); left < Voters {
		return t, fmt.Errorf("draining %q would leave %d nodes for groups of %d: add a node first", name, left, Voters)
	}
	return drained, nil
}

// Remove shuts out a node that has been drained.
func (t Topology) Remove(name string) (Topology, error) {
	n, err := t.Named(name)
	if err != nil {
		return t, err
	}
	if held := len(t.Held(n.ID)); held > 0 || n.State != Draining {
		return t, fmt.Errorf("node %q is %s and holds %d seats: drain it first, or replace it if it is dead", name, n.State, held)
	}
	return t.withState(n.ID, Removed), nil
}

// Replace shuts out a dead node, leaving its seats vacant, and adds another,
// the last of Nodes. The new one may have the same name and addresses.
func (t Topology) Replace(name string, with Site) (Topology, error) {
	dead, err := t.Named(name)
	if err != nil {
		return t, err
	}
	next := t.withState(dead.ID, Removed)
	for _, g := range t.Held(dead.ID) {
		next = next.withHolder(g, slices.Index(t.Groups[g][:], dead.ID), Nobody)
		if m := t.SeatMove(g); m.Leaver == dead.ID || m.Heir == dead.ID {
			next = next.withoutMove(g)
		}
		if next.Groups[g].vacant() > Voters/2 {
			return t, fmt.Errorf("replacing %q would leave %v without a majority: let the last replacement finish, or use prearm recover if three of its machines are gone for good", name, g)
		}
	}
	if err := t.checkZone(with, name, next.Sites()); err != nil {
		return t, err
	}
	if next, err = next.add(with); err != nil {
		return t, err
	}
	return next, nil
}

// A Step vacates a seat (To is Nobody), fills one (From is Nobody), or is a Stage of a [SeatMove]. See [Topology.Steps].
type Step struct {
	Group GroupID `json:"group"`
	Seat  int     `json:"seat"`
	From  NodeID  `json:"from"`
	To    NodeID  `json:"to"`
	Stage Stage   `json:"stage,omitempty"`
}

// Take returns t after the steps, or an error if any of them does not fit.
func (t Topology) Take(steps ...Step) (Topology, error) {
	next := t
	for _, s := range steps {
		var fits bool
		if next, fits = next.take(s); !fits {
			return t, fmt.Errorf("seat %d of %v cannot go from node %d to node %d", s.Seat, s.Group, s.From, s.To)
		}
		next.Taken++
	}
	return next, nil
}

func (t Topology) take(s Step) (_ Topology, fits bool) {
	if int(s.Group) >= len(t.Groups) || s.Seat < 0 || s.Seat >= Voters {
		return t, false
	}
	if s.Stage != "" {
		return t.takeStage(s)
	}
	seats := t.Groups[s.Group]
	if s.To == Nobody {
		fits = seats.vacant() == 0 && t.SeatMove(s.Group).ID == 0
	} else {
		to, _ := t.Node(s.To)
		fits = s.From == Nobody && to.State == Active && t.SeatOf(s.Group, s.To) < 0
	}
	return t.withHolder(s.Group, s.Seat, s.To), fits && seats[s.Seat] == s.From
}

func (s Seats) vacant() int {
	n := 0
	for _, holder := range s {
		if holder == Nobody {
			n++
		}
	}
	return n
}

func (t Topology) active() []NodeID {
	var ids []NodeID
	for _, n := range t.Nodes {
		if n.State == Active {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (t Topology) withState(id NodeID, s State) Topology {
	t.Nodes = slices.Clone(t.Nodes)
	t.Nodes[id-1].State = s
	return t
}

func (t Topology) withHolder(g GroupID, seat int, id NodeID) Topology {
	t.Groups = slices.Clone(t.Groups)
	t.Groups[g][seat] = id
	return t
}
