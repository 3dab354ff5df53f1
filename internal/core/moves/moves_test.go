package moves

import (
	"slices"
	"testing"

	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

func TestAHomeIsServedUntilItIsReleasedAndItsMoveCountsOnceItArrives(t *testing.T) {
	var travel Travel
	if travel.Leave(); !travel.Presence().Served() {
		t.Error("a home that is being stood down is not served")
	}
	if travel.Release(true); travel.Presence().Served() || travel.Moves() != 0 {
		t.Errorf("once released, it is %+v", travel)
	}
	r := wire.NewReader(travel.Append(nil, filing.Provenance{}))
	sent, _ := ReadTravel(&r)
	if r.End() != nil || sent != travel {
		t.Fatalf("%+v reaches its new shard as %+v: %v", travel, sent, r.End())
	}
	if sent.Arrive(42); sent.Presence() != Here || sent.Moves() != 1 || sent.After() != 42 {
		t.Errorf("once it has arrived, it is %+v", sent)
	}
}

func TestARecordAsOfAnEntryHasNothingThatCameLater(t *testing.T) {
	const home checkin.DeviceID = 7
	var record Record
	var travel Travel
	travel.Arrive(1)
	record.Arrive(home, &travel, 10, 1000)
	travel.Release(false)
	record.Depart(home, &travel, 20, 2000)
	came, left := []Stay{{Device: home, Index: 10, Moves: 1, Since: 1000}}, []Stay{{Device: home, Index: 20, Moves: 1, Since: 2000}}
	for through, want := range map[uint64][2][]Stay{9: {}, 19: {came}, 20: {came, left}} {
		stays, departures, _ := record.AsOf(through, new(logbook.Book), func(checkin.DeviceID) Mover { return Mover{Travel: travel} })
		if !slices.Equal(stays, want[0]) || !slices.Equal(departures, want[1]) {
			t.Errorf("as of entry %d the stays are %v, and the departures %v", through, stays, departures)
		}
	}
}
