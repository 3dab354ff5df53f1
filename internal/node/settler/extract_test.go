package settler

import (
	"context"
	"errors"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/extract"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A floodedShard holds deposits that each have a thousand of one liar's reports,
// and then one of an honest home's.
type floodedShard struct {
	Shards
	deposits uint64
	largest  int // of its answers, in bytes
}

const (
	floodTime    unit.UTC         = 1_800_000_000_000
	floodingHome checkin.DeviceID = 1 << 40
)

func (f *floodedShard) Extract(_ context.Context, _ shard.ID, q extract.Query) ([]byte, error) {
	report := checkin.Report{Number: 1, Crossing: floodTime, Duration: time.Minute}
	for i := range 64 {
		report.Power = append(report.Power, checkin.Breakpoint{After: time.Duration(i) * time.Second / 2, Watts: unit.Watts(i % 2 * 5000)})
	}
	var flood []byte
	for range 1000 {
		flood = report.Append(wire.Fixed(flood, floodingHome))
	}
	w := extract.NewWriter(q, extract.Extract{Through: f.deposits})
	for index := q.After + 1; index <= f.deposits; index++ {
		if err := w.Add(index, report.Append(wire.Fixed(flood, index))); errors.Is(err, deposit.ErrPageFull) {
			break
		}
	}
	f.largest = max(f.largest, len(w.Bytes()))
	return w.Bytes(), nil
}

func TestAFloodedShardIsReadInPagesAndLittleOfItKept(t *testing.T) {
	flooded := &floodedShard{deposits: 100}
	s := &Settler{Shards: flooded, FleetConfig: func() *fleet.Config { return &fleet.Config{} }}
	var x extract.Extract
	if err := s.Bundles(t.Context(), 1, &extract.Query{From: floodTime, To: floodTime}, x.Gather); err != nil {
		t.Fatal(err)
	}
	reports := map[checkin.DeviceID]int{}
	for _, f := range x.Reports {
		reports[f.Device]++
	}
	// An honest home can save 470 such reports at once, as many bytes again from its backlog, and 205 more in a week.
	const honest = 470 + 470 + 205
	if flooded.largest > 9<<20 || len(reports) != 101 || len(x.Reports)-reports[floodingHome] != 100 || reports[floodingHome] != honest {
		t.Errorf("answers of up to %d bytes gave %d reports of %d devices, %d of them the liar's", flooded.largest, len(x.Reports), len(reports), reports[floodingHome])
	}
}
