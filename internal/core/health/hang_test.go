package health

import (
	"slices"
	"testing"

	"prearm/api"
)

func TestAHungSeatIsAnAlarmAndACriticalOneIfItLeads(t *testing.T) {
	for state, want := range map[string]string{api.SeatCatchingUp: api.Degraded, api.SeatLeading: api.Critical} {
		c := api.Cluster{Nodes: []api.Node{{ID: 1, Name: "n1"}}, Groups: []api.Group{{Seats: []api.Seat{{Node: 1, State: state, Hung: true}}}}}
		if got := OfGroups(&c); !slices.ContainsFunc(got, func(w api.Warning) bool { return w.Code == "seat_hung" && w.Severity == want }) {
			t.Errorf("with a hung %s the warnings are %+v", state, got)
		}
	}
}
