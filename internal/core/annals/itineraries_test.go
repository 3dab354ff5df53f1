package annals

import (
	"reflect"
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// B1343. The home went to a region that was added after the backup, and came back. Its first move was not forgotten.
func TestALegWaitsForItsRegionToBeAddedAgain(t *testing.T) {
	const home = 1<<48 | 7
	move := func(l Leg) Move { return Move{Devices: []checkin.DeviceID{home}, Leg: l} }
	made, forgotten := []Move{move(Leg{"coast", 5, true}), move(Leg{"hill", 20, true}), move(Leg{"north", 30, true})}, logbook.Past{{From: 10, To: 40}}
	var all Itineraries
	if first, again := all.Add(made, forgotten), all.Add(made, forgotten); first != 2 || again != 0 {
		t.Fatalf("the copy adds %d legs, and then %d", first, again)
	}
	layout := topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}}}
	step := func(to shard.ID, want map[shard.ID][]moves.Arrival) {
		t.Helper()
		routes, dates := all.Follow(layout)
		if len(routes) != min(int(to), 1) || to != 0 && routes[0].To != to || !reflect.DeepEqual(dates, want) {
			t.Fatalf("the step has the routes %+v and the dates %+v", routes, dates)
		}
		for _, r := range routes {
			r.At, r.To = r.To, 0
			layout.Routes = layout.Routes.With(r)
		}
	}
	step(0, map[shard.ID][]moves.Arrival{})
	layout.Regions = append(layout.Regions, topology.Region{Name: "hill", Shards: []shard.ID{2}})
	step(2, map[shard.ID][]moves.Arrival{})
	step(1, map[shard.ID][]moves.Arrival{2: {{Device: home, At: 20}}})
	step(0, map[shard.ID][]moves.Arrival{1: {{Device: home, At: 30}}})
	if left := all.Unfinished(); len(left) > 0 {
		t.Errorf("%v have legs left", left)
	}
}
