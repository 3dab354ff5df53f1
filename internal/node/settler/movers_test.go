package settler

import (
	"cmp"
	"context"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/extract"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const mover checkin.DeviceID = 1<<48 | 7

// A holding is what a shard has of the mover.
type holding struct {
	key     byte // zero if it is not on the roster
	stays   []moves.Stay
	reports []checkin.Report
}

type holdings map[shard.ID]holding

func (holdings) LastKnown(shard.ID) (shard.Summary, bool) { return shard.Summary{}, false }

func (all holdings) Extract(_ context.Context, id shard.ID, q extract.Query) ([]byte, error) {
	const index = 5
	h, x := all[id], extract.Extract{Through: cmp.Or(q.Through, index)}
	if q.Movers {
		x.Stays = h.stays
	}
	if h.key != 0 && !q.NoMembers && (q.Movers && h.stays != nil || !q.Movers && id == mover.Shard()) {
		x.Members = []roster.Member{{Applicant: roster.Applicant{ID: mover, Rating: 3000, PublicKey: checkin.PublicKey{h.key}}, Enrolled: 1}}
	}
	w := extract.NewWriter(q, x)
	for i := 0; i < len(h.reports) && q.After < index; i++ {
		if err := w.Add(index, h.reports[i].Append(wire.Fixed(nil, mover))); err != nil {
			return nil, err
		}
	}
	return w.Bytes(), nil
}

// Promises 4, 9 and 10.
func TestAMoverHasOneTrueRecordWhateverItsNewShardSays(t *testing.T) {
	report := func(number checkin.ReportNumber, energy unit.Millijoules) []checkin.Report {
		return []checkin.Report{{Number: number, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: crossing - 500, Duration: 21 * time.Second, Energy: energy}}
	}
	const given = 8_000_000
	made, forged := report(1, given), report(2, 3*given)
	released, adopted := []moves.Stay{{Device: mover}}, []moves.Stay{{Device: mover, Moves: 1, Since: 2}}
	for name, shards := range map[string]holdings{
		"both have noted the move":         {1: {1, released, nil}, 2: {1, adopted, made}},
		"the old shard was cut before it":  {1: {1, nil, made}, 2: {1, adopted, nil}},
		"the old shard has forgotten it":   {2: {1, adopted, made}},
		"a thief adopts it under its key":  {1: {1, released, made}, 2: {9, adopted, forged}},
		"a thief adopts it, off its route": {1: {1, released, nil}, 2: {1, adopted, made}, 3: {1, []moves.Stay{{Device: mover, Moves: 2, Since: 3}}, forged}},
	} {
		t.Run(name, func(t *testing.T) {
			f := new(madeUpFleet).dips(49_600, 20*time.Second)
			s := f.settler(1, 2, 3)
			s.Shards = shards
			s.FleetConfig().Topology.Routes = topology.Routes(nil).With(
				topology.Route{Device: mover, At: 2, Shards: []shard.ID{1, 2}}, topology.Route{Device: mover + 1, At: 3, Shards: []shard.ID{1, 3}})
			d, err := s.Draft(t.Context(), f.event(settlement.Wall), nil)
			if err != nil {
				t.Fatal(err)
			}
			var sum settlement.Totals
			for _, cut := range d.Revision.Cuts {
				sum.Add(cut.Totals)
			}
			if delivered(&d.Revision) != 1 || sum.Activations != 1 || sum.Energy != given || sum.Devices[settlement.Missing] != 0 {
				t.Errorf("the totals are %+v", sum)
			}
		})
	}
}
