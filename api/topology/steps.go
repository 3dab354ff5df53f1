package topology

import (
	"cmp"
	"slices"
)

// maxMoves is the most groups whose seats may be moving at once. It bounds how much
// history is being copied at a time.
const maxMoves = 4

// A Survey lists, for each node, the groups in which its seat has caught up, or it is ready as the heir of a [SeatMove].
// It has an entry only for a node that has this topology, or a later one, on its disk.
type Survey map[NodeID][]GroupID

// Steps returns the steps that can safely be taken now to fill vacant seats, empty the draining nodes,
// bring zones within [Topology.ZoneLimit] and balance the load. No step takes a zone past that limit,
// even if a seat must stay vacant meanwhile. Take them and call Steps again until there are none. Then
// two nodes of one zone differ by at most one seat, and so do any two between which a seat could move.
//
// A seat is taken from its holder only while the other four have caught up. If the holder has too, that is
// a [SeatMove]. Otherwise the seat is vacated. It is filled only once all of the
// group's other holders know that it is vacant. From then on its old holder is fenced: even if it is
// still running, no peer will take its votes. To Raft, the new holder is then just a node that has
// lost its disk (promise 6).
func (t Topology) Steps(survey Survey) []Step {
	m := t.newMover(survey)
	var steps []Step
	unsettled := 0
	for g, seats := range t.Groups {
		if !t.Made(GroupID(g)) {
			continue
		}
		if step, ok := m.fill(GroupID(g), seats); ok {
			steps = append(steps, step)
		}
		if !m.complete(GroupID(g), seats) {
			unsettled++
		}
	}
	for _, move := range t.SeatMoves {
		if step, ok := m.advance(move); ok {
			steps = append(steps, step)
		}
	}
	for _, g := range m.crowdedFirst() {
		if unsettled >= maxMoves {
			break
		}
		if step, ok := m.vacate(g, t.Groups[g]); ok {
			steps = append(steps, step)
			unsettled++
		}
	}
	return steps
}

// AtRest reports whether every seat is where it should be.
func (t Topology) AtRest() bool { return len(t.Steps(t.perfectSurvey())) == 0 }

// perfectSurvey returns the survey of a cluster in which every seat has caught up.
func (t Topology) perfectSurvey() Survey {
	survey := make(Survey)
	for _, n := range t.Members() {
		survey[n.ID] = t.Held(n.ID)
	}
	for _, move := range t.SeatMoves {
		survey[move.Heir] = append(survey[move.Heir], move.Group)
	}
	return survey
}

type mover struct {
	layout    Topology
	survey    Survey
	active    []NodeID
	zoneLimit int
	load      map[NodeID]int // seats held, once the moves under way are done
}

func (t Topology) newMover(survey Survey) mover {
	m := mover{layout: t, survey: survey, active: t.activeInterleaved(), zoneLimit: t.ZoneLimit(), load: make(map[NodeID]int)}
	for _, seats := range t.Groups {
		for _, holder := range seats {
			m.load[holder]++
		}
	}
	for _, move := range t.SeatMoves {
		m.load[t.Groups[move.Group][move.Seat]]--
		m.load[move.Heir]++
	}
	return m
}

// nextHolder returns the least loaded node that could take one of a group's seats.
func (m mover) nextHolder(seats Seats, seat int) NodeID {
	best := Nobody
	for _, id := range m.active {
		if !m.mayTake(id, seats, seat) {
			continue
		}
		if best == Nobody || m.load[id] < m.load[best] {
			best = id
		}
	}
	return best
}

func (m mover) mayTake(id NodeID, seats Seats, seat int) bool {
	others := seats
	others[seat] = Nobody
	_, heard := m.survey[id]
	node, _ := m.layout.Node(id)
	return heard && node.State == Active && !seats.Has(id) && m.layout.seatsIn(m.layout.zoneOf(id), others) < m.zoneLimit
}

// allKnow reports whether every holder has this topology on its disk.
func (m mover) allKnow(seats Seats) bool {
	return !slices.ContainsFunc(seats[:], func(holder NodeID) bool {
		_, knows := m.survey[holder]
		return holder != Nobody && !knows
	})
}

func (m mover) othersCaughtUp(g GroupID, leaver NodeID) bool {
	return !slices.ContainsFunc(m.layout.Groups[g][:], func(holder NodeID) bool { return holder != leaver && !m.caughtUp(holder, g) })
}

// crowds reports whether a holder's zone has too many of a group's seats.
func (m mover) crowds(holder NodeID, seats Seats) bool {
	return holder != Nobody && m.layout.seatsIn(m.layout.zoneOf(holder), seats) > m.zoneLimit
}

// crowdedFirst returns every group, beginning with those in which a zone has too many seats.
func (m mover) crowdedFirst() []GroupID {
	var crowded, rest []GroupID
	for g, seats := range m.layout.Groups {
		if slices.ContainsFunc(seats[:], func(holder NodeID) bool { return m.crowds(holder, seats) }) {
			crowded = append(crowded, GroupID(g))
		} else {
			rest = append(rest, GroupID(g))
		}
	}
	return append(crowded, rest...)
}

func (m mover) caughtUp(id NodeID, g GroupID) bool { return slices.Contains(m.survey[id], g) }

// complete reports whether every seat is held and has caught up, and none is moving. A draining holder need not have
// caught up, since it may be dead.
func (m mover) complete(g GroupID, seats Seats) bool {
	return m.layout.SeatMove(g).ID == 0 && !slices.ContainsFunc(seats[:], func(id NodeID) bool {
		return id == Nobody || slices.Contains(m.active, id) && !m.caughtUp(id, g)
	})
}

func (m mover) fill(g GroupID, seats Seats) (Step, bool) {
	seat := slices.Index(seats[:], Nobody)
	if seat < 0 {
		return Step{}, false
	}
	successor := m.nextHolder(seats, seat)
	if successor == Nobody {
		return Step{}, false
	}
	m.load[successor]++
	return Step{Group: g, Seat: seat, To: successor}, m.allKnow(seats) && m.layout.SeatMove(g).ID == 0
}

// vacate returns a step that takes a seat from the holder with the highest leavePriority, among those
// whose seat another node could take. A move for balance alone needs the loads to differ by two seats.
func (m mover) vacate(g GroupID, seats Seats) (Step, bool) {
	if !m.complete(g, seats) {
		return Step{}, false
	}
	leavers := seats
	slices.SortStableFunc(leavers[:], func(a, b NodeID) int { return cmp.Compare(m.leavePriority(b, g), m.leavePriority(a, g)) })
	for _, leaver := range leavers {
		seat := slices.Index(seats[:], leaver)
		successor := m.nextHolder(seats, seat)
		if successor == Nobody || !m.othersCaughtUp(g, leaver) || m.leavePriority(leaver, g) < m.load[successor]+2 {
			continue
		}
		m.load[leaver]--
		m.load[successor]++
		if m.caughtUp(leaver, g) {
			return Step{Group: g, Seat: seat, From: leaver, To: successor, Stage: Begin}, true
		}
		return Step{Group: g, Seat: seat, From: leaver}, true
	}
	return Step{}, false
}

// leavePriority ranks a group's holders by their need to leave it: a draining node first,
// then one in a zone with too many seats, and otherwise the most loaded.
func (m mover) leavePriority(id NodeID, g GroupID) int {
	const aboveAnyLoad = 1 << 20
	switch {
	case !slices.Contains(m.active, id):
		return 2 * aboveAnyLoad
	case m.crowds(id, m.layout.Groups[g]):
		return aboveAnyLoad + m.load[id]
	default:
		return m.load[id]
	}
}
