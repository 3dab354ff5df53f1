package fleet

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/moves"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// moving begins to move so many of the first shard's devices.
func moving(t *testing.T, devices int) *group {
	g, m := founded(t), &Move{Region: "coast"}
	for i := range devices {
		m.Devices = append(m.Devices, 1<<48|checkin.DeviceID(i+1))
	}
	g.must(Command{Change: m})
	return g
}

func TestAMoveDoesNotHoldUpAChangeOfNodesOrShards(t *testing.T) {
	g := moving(t, 1)
	grown, _ := g.Config.Topology.AddRegion("hill")
	change := NewReshape(g.Config.Topology, grown, "test")
	g.must(Command{Change: &Move{Devices: []checkin.DeviceID{1<<48 | 2}, Region: "coast"}})
	g.must(Command{Change: change})
	if _, added := g.Config.Topology.Region("hill"); !added || len(g.Config.Topology.Routes) != 2 {
		t.Errorf("the topology is %+v", g.Config.Topology)
	}
}

func TestEveryMoveHasItsTurnAndNoStepAsksAboutThemAll(t *testing.T) {
	const devices = 2*maxSighted + 1
	g, asked := moving(t, devices), map[checkin.DeviceID]bool{}
	for turn := range 3 {
		open := g.OpenMoves(turn)
		if len(open) > maxSighted {
			t.Errorf("one step asks about %d", len(open))
		}
		for _, r := range open {
			asked[r.Device] = true
		}
	}
	if len(asked) != devices {
		t.Errorf("three steps ask about %d of %d", len(asked), devices)
	}
}

// A backup has the first shard from before a move, and the other from after the move back.
func TestAShardIsGivenTheParcelOfAHomeWhoseAbsenceItHasForgotten(t *testing.T) {
	const device = 1<<48 | 1
	route := topology.Route{Device: device, At: 1, To: 1, Shards: []shard.ID{1, 2}}
	for counted, parcels := range map[uint32]int{0: 1, 2: 0} {
		seen := Sightings{1: {device: {Presence: moves.Here, Moves: counted}}, 2: {device: {Presence: moves.Gone, Moves: 1, Parcel: []byte{1}}}}
		step, _ := new(Config).NextTransfer([]topology.Route{route}, seen, 0)
		if x := step.Change.(*Rerouting); len(x.Orders) != parcels || len(x.Routes) != 1-parcels {
			t.Errorf("with %d moves counted, the step is %+v", counted, x)
		}
	}
}

func TestEveryMoveHasItsTurnAmongTheFirstFew(t *testing.T) {
	const devices = 10 * LeastSighted
	g, asked := moving(t, devices), map[checkin.DeviceID]bool{}
	for turn := range 10 {
		for _, r := range g.OpenMoves(turn)[:LeastSighted] {
			asked[r.Device] = true
		}
	}
	if len(asked) != devices {
		t.Errorf("ten steps ask about %d of %d", len(asked), devices)
	}
}

// Every home is ready. The link carries so many parcels in a step, and any number of other answers.
func TestNoMoreHomesAreBetweenShardsThanTheLinksCarryInTwoSteps(t *testing.T) {
	for link, want := range map[int][2]int{160: {160, 320}, 5000: {maxPacked, maxPacked}} {
		var window Window
		most := 0
		for range 10 {
			open, seen := make([]topology.Route, 2*maxPacked), Sightings{1: {}, 2: {}}
			for i := range open {
				id := checkin.DeviceID(i + 1)
				open[i] = topology.Route{Device: id, At: 1, To: 2, Shards: []shard.ID{1, 2}}
				seen[1][id], seen[2][id] = moves.Whereabouts{Presence: moves.Ready}, moves.Whereabouts{Presence: moves.Absent}
			}
			step, _ := new(Config).NextTransfer(open, seen, window)
			packed := step.Change.(*Rerouting).Routes
			for _, r := range packed[min(link, len(packed)):] {
				delete(seen[1], r.Device)
			}
			window, most = window.After(packed, seen), max(most, len(packed))
		}
		if most < want[0] || most > want[1] {
			t.Errorf("with %d parcels a step, up to %d homes are released at once", link, most)
		}
	}
}

// settledWhileMoving restores a backup of some time, begins to move a home, and settles a dip that was at 30 minutes.
func settledWhileMoving(t *testing.T, lastKept time.Duration) (*group, settlement.EventID) {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(lastKept, selling(1000))
	g.doAt(40*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.now = zero.Add(time.Hour)
	g.post(dipping(time.Hour, 8*time.Second).record(0, time.Hour, time.Second))
	g.must(Command{Change: &Declare{Declaration: Declaration{From: zero.Add(lastKept), To: zero.Add(40 * time.Minute), Share: 1100, Sustain: time.Minute}}})
	g.must(Command{Change: &Move{Devices: []checkin.DeviceID{1<<48 | 1}, Region: "coast"}})
	event := g.Meter.LastID
	g.must(Command{Change: &Revise{Revision: *g.cut(event, 1)}})
	return g, event
}

// B1371.
func TestAForgottenTimesStatementIsNotClosedUnaskedWhileHomesAreBeingMoved(t *testing.T) {
	for lastKept, forgotten := range map[time.Duration]bool{20 * time.Minute: true, 35 * time.Minute: false} {
		g, event := settledWhileMoving(t, lastKept)
		closing := g.closing(event, 1)
		if forgotten {
			g.refuses(Command{Change: closing}, "homes are being moved")
			closing.AcceptGap = "the move is a new one"
		}
		g.must(Command{Change: closing})
	}
}

// O701. The move had ended, and the old shard has lost it. Only an order to release the home lets statements read its new shard.
func TestAShardThatHasForgottenAMoveIsToldAtOnceToReleaseTheHome(t *testing.T) {
	const device = 1<<48 | 1
	for at, releases := range map[shard.ID]int{2: 1, 1: 0} {
		route := topology.Route{Device: device, At: at, To: 2, Shards: []shard.ID{1, 2}}
		seen := Sightings{1: {device: {Presence: moves.Here}}, 2: {device: {Presence: moves.Here, Moves: 1}}}
		step, _ := new(Config).NextTransfer([]topology.Route{route}, seen, 0)
		if told := step.Change.(*Rerouting).Orders[0].Transfer; len(told.Leave) != 1 || len(told.Release) != releases {
			t.Errorf("with the home in shard %d, the old shard is told %+v", at, told)
		}
	}
}

// B1480. The move finishes after the revision was found to be current, and before the closing.
func TestAStatementIsCheckedAgainOnceAHomeHasArrived(t *testing.T) {
	g, event := settledWhileMoving(t, 20*time.Minute)
	closing := g.closing(event, 1)
	arrived := g.Config.Topology.Routes[0]
	arrived.At, arrived.To = arrived.To, 0
	adoption := Order{Shard: arrived.At, Order: directive.Order{Transfer: new(moves.Transfer)}}
	g.must(Command{Change: &Rerouting{Since: g.Config.Rerouted, Routes: topology.Routes{arrived}, Orders: []Order{adoption}}})
	g.deliver(arrived.At)
	g.refuses(Command{Change: closing}, "was corrected meanwhile")
	if c, _ := g.Case(event); c.Revisions[0].Corrections == c.Corrections {
		t.Error("the revision is taken to be current")
	}
	g.must(Command{Change: g.closing(event, 1)})
}
