package balance

import (
	"testing"

	"prearm/api/topology"
	"prearm/internal/core/storm"
)

func carrying(rate storm.PacketRate) storm.Machine {
	return storm.Machine{Packets: rate, Slowest: rate, Fastest: rate, Cores: 4}
}

func TestANodeThatHasMeasuredNothingIsNotTakenToBeFast(t *testing.T) {
	members := []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	usual, slow, unmeasured := carrying(180_000), carrying(60_000), carrying(0)
	var survey Survey
	survey.Note(map[topology.NodeID]storm.Machine{1: usual, 2: usual, 3: slow})
	if costs, known := survey.Costs(members); known {
		t.Errorf("after one round, a new leader would divide the homes by %v", costs)
	}
	for range 2 * answersKept { // the third has restarted, and the fourth is new
		survey.Note(map[topology.NodeID]storm.Machine{1: usual, 2: usual, 3: unmeasured, 4: unmeasured})
	}
	if costs, known := survey.Costs(members); !known || costs[3] != slow.HomeCost() || costs[4] != usual.HomeCost() {
		t.Errorf("got %v, %v; want %v for the third and %v for the fourth", costs, known, slow.HomeCost(), usual.HomeCost())
	}
}
