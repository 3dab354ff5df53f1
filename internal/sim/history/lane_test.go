package history

import (
	"io"
	"reflect"
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

var (
	request = &checkin.Request{Number: 1 << 32, Version: 7, Reports: []checkin.Report{{Number: 2, Version: 6, Crossing: 99, Energy: -5}}}
	reply   = &checkin.Reply{Number: 1 << 32, Plan: plan.Plan{Version: 8, Curve: plan.Curve{Watts: 900, Level: 30}, Lease: time.Minute}, Recorded: 7, Saved: 2}
)

func sample(t testing.TB) []byte {
	folder := new(Memory)
	lane, err := NewLane(folder, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	lane.Device(10, 0, Device{ID: 1 << 63, Region: 3, Kind: checkin.EVCharger, Rating: 7000, Fallback: plan.Curve{Watts: 5, Shape: plan.Line}, DriftPPM: -80})
	lane.Device(10, 1, Device{ID: 2})
	lane.Off(90, 1)
	lane.Sent(20, 0, request)
	lane.Got(30, 0, reply)
	lane.Power(40, 0, 900, -3)
	if err := lane.Close(100); err != nil {
		t.Fatal(err)
	}
	file, _ := folder.Open(laneName(0, 0))
	data, _ := io.ReadAll(file)
	return data
}

func read(data []byte, visit func(*Life)) error {
	folder := new(Memory)
	folder.files.Store(laneName(0, 0), data)
	return ReadLane(folder, 0, 0, visit)
}

func TestALaneIsReadByDevice(t *testing.T) {
	want := []Life{
		{ID: 1 << 63, Region: 3, Switched: true, Charger: true, Rating: 7000, Fallback: Curve{Watts: 5, Line: true}, DriftPPM: -80, From: 10, Until: 100, Records: []Record{
			{At: 20, Kind: Sent, Request: 1 << 32, Version: 7},
			{At: 20, Kind: Reported, Report: 2, Version: 6, Crossing: 99, Energy: -5},
			{At: 30, Kind: Got, Request: 1 << 32, Version: 8, Curve: Curve{Watts: 900, Level: 30}, Lease: time.Minute, Recorded: 7, Report: 2},
			{At: 40, Kind: Power, Asked: 900, Watts: -3},
		}},
		{ID: 2, From: 10, Until: 100, Records: []Record{{At: 90, Kind: Off}}},
	}
	err := read(sample(t), func(life *Life) {
		if !reflect.DeepEqual(*life, want[0]) {
			t.Errorf("read %+v\nwant %+v", *life, want[0])
		}
		want = want[1:]
	})
	if err != nil || len(want) > 0 {
		t.Errorf("%d lives were not read: %v", len(want), err)
	}
}

func TestALaneCutShortIsRefused(t *testing.T) {
	data := sample(t)
	for n := range data {
		if read(data[:n], func(*Life) {}) == nil {
			t.Errorf("%d of %d bytes were taken for a whole lane", n, len(data))
		}
	}
}

func TestWritingAllocatesNothing(t *testing.T) {
	lane, err := NewLane(Dir(t.TempDir()), 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer lane.Close(0)
	if n := testing.AllocsPerRun(10_000, func() { lane.Sent(1, 0, request); lane.Got(2, 0, reply) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzReadLane(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(_ *testing.T, data []byte) { _ = read(data, func(*Life) {}) })
}

func BenchmarkGot(b *testing.B) {
	lane, _ := NewLane(Dir(b.TempDir()), 0, 0)
	defer lane.Close(0)
	for i := 0; b.Loop(); i++ {
		lane.Got(Time(i*1000), i&0xffff, reply)
	}
}
