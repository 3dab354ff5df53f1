package topology

import "slices"

// maxMoves bounds the groups that may be short of a seat when one more move is
// begun, and so the history being copied at once.
const maxMoves = 4

// A Survey has an entry for each node that has this very topology, or a later
// one, on its disk: the groups in which its seat has caught up.
type Survey map[NodeID][]GroupID

// Steps returns what can safely be done now to fill vacant seats, empty the
// draining nodes and even the load. Taking them and asking again, for as long
// as there are any, ends with no two nodes more than one seat apart.
//
// A seat is vacated only while the other four have caught up. It is filled only
// once all of the group's other holders know it to be vacant: from then on its
// old holder, even if it is running, has nobody left to vote with. The new
// holder is then just a node that has lost its disk (promise 6).
func (t Topology) Steps(survey Survey) []Step {
	m := mover{survey: survey, active: t.active(), load: make(map[NodeID]int)}
	for _, seats := range t.Groups {
		for _, holder := range seats {
			m.load[holder]++
		}
	}
	var steps []Step
	unsettled := 0
	for g, seats := range t.Groups {
		if step, ok := m.fill(GroupID(g), seats); ok {
			steps = append(steps, step)
		}
		if !m.whole(GroupID(g), seats) {
			unsettled++
		}
	}
	for g, seats := range t.Groups {
		if unsettled >= maxMoves {
			break
		}
		if step, ok := m.vacate(GroupID(g), seats); ok {
			steps = append(steps, step)
			unsettled++
		}
	}
	return steps
}

// AtRest reports whether every seat is where it should be.
func (t Topology) AtRest() bool {
	perfect := make(Survey)
	for _, n := range t.Members() {
		perfect[n.ID] = t.Held(n.ID)
	}
	return len(t.Steps(perfect)) == 0
}

type mover struct {
	survey Survey
	active []NodeID
	load   map[NodeID]int // seats held, once the moves under way are done
}

// heir returns the least loaded node that could take a seat of a group.
func (m mover) heir(seats Seats) NodeID {
	best := Nobody
	for _, id := range m.active {
		if _, heard := m.survey[id]; heard && !seats.Has(id) && (best == Nobody || m.load[id] < m.load[best]) {
			best = id
		}
	}
	return best
}

func (m mover) caughtUp(id NodeID, g GroupID) bool { return slices.Contains(m.survey[id], g) }

// whole reports whether every seat is held and has caught up. It excuses a
// draining holder, which may be dead.
func (m mover) whole(g GroupID, seats Seats) bool {
	return !slices.ContainsFunc(seats[:], func(id NodeID) bool {
		return id == Nobody || slices.Contains(m.active, id) && !m.caughtUp(id, g)
	})
}

func (m mover) fill(g GroupID, seats Seats) (Step, bool) {
	seat, heir := slices.Index(seats[:], Nobody), m.heir(seats)
	if seat < 0 || heir == Nobody {
		return Step{}, false
	}
	m.load[heir]++
	for _, holder := range seats {
		if _, fenced := m.survey[holder]; holder != Nobody && !fenced {
			return Step{}, false
		}
	}
	return Step{Group: g, Seat: seat, To: heir}, true
}

func (m mover) vacate(g GroupID, seats Seats) (Step, bool) {
	heir := m.heir(seats)
	if heir == Nobody || !m.whole(g, seats) {
		return Step{}, false
	}
	leaver := slices.MaxFunc(seats[:], func(a, b NodeID) int { return m.urge(a, g) - m.urge(b, g) })
	if m.urge(leaver, g) < m.load[heir]+2 {
		return Step{}, false
	}
	for _, holder := range seats {
		if holder != leaver && !m.caughtUp(holder, g) {
			return Step{}, false
		}
	}
	m.load[leaver]--
	m.load[heir]++
	return Step{Group: g, Seat: slices.Index(seats[:], leaver), From: leaver}, true
}

// urge ranks a group's holders by their need to leave it.
func (m mover) urge(id NodeID, g GroupID) int {
	const aboveAnyLoad = 1 << 20
	switch {
	case slices.Contains(m.active, id):
		return m.load[id]
	case m.caughtUp(id, g):
		return aboveAnyLoad
	default:
		return aboveAnyLoad + 1
	}
}
