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

// N5301. The copy is read, and the operator moves the home again, each before the first move has ended or after it.
func TestADeviceEndsWhereTheOperatorLastSentIt(t *testing.T) {
	const home = 1<<48 | 7
	names := []string{"north", "coast", "hill", "lake"}
	play := func(first, last, steps string) string {
		var all Itineraries
		var layout topology.Topology
		for i, name := range names {
			layout.Regions = append(layout.Regions, topology.Region{Name: name, Shards: []shard.ID{shard.ID(i + 1)}})
		}
		move := func(goal Leg) {
			region, _ := layout.Region(goal.Region)
			r, moves := layout.RouteTo(region, home)
			moves = moves && !all.Leads(layout, home, goal.Region)
			if all.Divert(layout, home, goal, true); moves {
				layout.Routes = layout.Routes.With(r)
			}
		}
		for _, step := range steps + "aaaaa" {
			switch r := layout.Routes.Of(home); {
			case step == '1':
				move(Leg{Region: first, At: 50})
			case step == '2':
				move(Leg{Region: last, At: 60})
			case step == 'c':
				forgotten := func(l Leg) Move { return Move{Devices: []checkin.DeviceID{home}, Leg: l} }
				all.Add([]Move{forgotten(Leg{"coast", 20, true}), forgotten(Leg{"hill", 30, true})}, logbook.Past{{From: 10, To: 40}})
			case r.To != 0:
				r.At, r.To = r.To, 0
				layout.Routes = layout.Routes.With(r)
			}
			routes, _ := all.Follow(layout)
			layout.Routes = layout.Routes.With(routes...)
		}
		if left := all.Unfinished(); len(left) > 0 {
			t.Errorf("%s, then %s, as %s: it has legs left", first, last, steps)
		}
		return names[layout.ShardOf(home)-1]
	}
	for _, first := range names {
		for _, last := range names {
			for _, order := range []string{"c12", "1c2", "12c"} {
				for _, gaps := range [][2]string{{"", ""}, {"a", ""}, {"", "a"}, {"a", "a"}} { // in which it arrives
					steps := order[:1] + gaps[0] + order[1:2] + gaps[1] + order[2:]
					if ends := play(first, last, steps); ends != last {
						t.Errorf("%s, then %s, as %s: it ends in %s", first, last, steps, ends)
					}
				}
			}
		}
	}
}
