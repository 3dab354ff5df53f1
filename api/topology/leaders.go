package topology

import "slices"

// FirstChoice returns the seat that is preferred as a group's leader. It spreads leaders evenly:
// taking the groups in order, it gives each to whichever of its nodes leads the fewest so far.
func (t Topology) FirstChoice(id GroupID) (seat int) {
	led := make(map[NodeID]int)
	var choice NodeID
	for g, seats := range t.Groups[:min(int(id)+1, len(t.Groups))] {
		if seats == (Seats{}) {
			continue
		}
		holders := slices.Sorted(slices.Values(seats[:]))
		choice = Nobody
		for i := range holders {
			holder := holders[(g+i)%Voters] // so that a tie goes to each in turn
			if holder != Nobody && (choice == Nobody || led[holder] < led[choice]) {
				choice = holder
			}
		}
		led[choice]++
	}
	seats := t.Seats(id)
	return max(slices.Index(seats[:], choice), 0)
}
