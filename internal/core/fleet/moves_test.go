package fleet

import (
	"testing"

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
