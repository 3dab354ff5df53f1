package history

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

func TestLiesAndFaultsAreReadBack(t *testing.T) {
	folder := new(Memory)
	lane, err := NewLane(folder, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	lie := &checkin.Request{Frozen: true, Offer: 9, Curve: plan.Curve{Watts: 1}, Left: time.Hour, Holding: plan.Curve{Watts: 2, Level: 3}}
	lane.Device(10, 0, Device{ID: 1})
	lane.Lies(10, 0, 4)
	lane.Claimed(20, 0, lie, 77)
	lane.Misreads(30, 0, Sensor{Millihertz: -150})
	lane.RolledBack(40, 0, 15, 6, 2)
	if err := lane.Close(50); err != nil {
		t.Fatal(err)
	}
	want := Life{ID: 1, Liar: true, From: 10, Until: 50, Records: []Record{
		{At: 20, Kind: Claimed, Watts: 9, Curve: Curve{Watts: 1}, Lease: time.Hour, Claim: Claim{Frozen: true, Holding: Curve{Watts: 2, Level: 3}, Bytes: 77}},
		{At: 30, Kind: Misreads, Sensor: Sensor{Millihertz: -150}},
		{At: 40, Kind: RolledBack, DiskAt: 15, Version: 6, Report: 2},
	}}
	var got Life
	if err := ReadLane(folder, 0, 0, func(life *Life) { got = *life }); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}
