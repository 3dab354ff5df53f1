package settler

import (
	"io"
	"testing"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// BenchmarkABusyShard settles and exports the fourth of seven dips that came 20 s apart.
func BenchmarkABusyShard(b *testing.B) {
	const homes, dips, perDeposit, apart = 50_000, 7, 500, 20 * time.Second
	f := &madeUpFleet{homes: homes, name: "home", deposits: dips * homes / perDeposit}
	f.deposit = func(n int, add func(int, *checkin.Report)) {
		dip := n * perDeposit / homes
		r := checkin.Report{
			Nonce: 1, Number: checkin.ReportNumber(dip + 1), Version: 1, Curve: plan.Curve{Watts: 1000}, Energy: 5_000_000,
			Crossing: crossing.Add(time.Duration(dip) * apart), Duration: 6 * time.Second,
			Power: []checkin.Breakpoint{{After: time.Second / 5}, {After: time.Second, Watts: 1000}},
		}
		for i := range perDeposit {
			add((n*perDeposit+i)*7919%homes, &r)
		}
	}
	var trace settlement.Trace
	for at := -time.Minute; at < dips*apart+time.Minute; at += time.Second {
		hz := plan.Nominal
		if 0 <= at && at < dips*apart && at%apart < 5*time.Second {
			hz = unit.Millihertz(49_600)
		}
		trace = append(trace, settlement.Sample{At: crossing.Add(at), Frequency: hz})
	}
	f.meter.TrustWall = true
	f.meter.Add(trace)
	s, e := f.settler(1), f.meter.Events[3]
	for b.Loop() {
		draft, err := s.DraftNext(b.Context(), &fleet.Case{Event: e, Trace: trace, Basis: settlement.Wall, Spell: f.meter.Spell(e)}, nil)
		if draft.Revision.Number = 1; err != nil || delivered(&draft.Revision) != homes {
			b.Fatalf("the cuts are %+v, and the error is %v", draft.Revision.Cuts, err)
		}
		if err := s.WriteRecords(b.Context(), &draft.Revision, settlement.CSV, io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkOneEvent settles a full shard's only dip, which was imported. Settling 2.4 million homes is 48 of those.
func BenchmarkOneEvent(b *testing.B) {
	const homes, perDeposit = 50_000, 500
	f := &madeUpFleet{homes: homes, name: "home", deposits: homes / perDeposit}
	f.deposit = func(n int, add func(int, *checkin.Report)) {
		r := checkin.Report{
			Nonce: 1, Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Energy: 5_000_000, Crossing: crossing, Duration: 6 * time.Second, Depth: 200,
			Power: []checkin.Breakpoint{{After: time.Second / 5}, {After: time.Second, Watts: 1000}},
		}
		for i := range perDeposit {
			add((n*perDeposit+i)*7919%homes, &r)
		}
	}
	s := f.dips(49_600, 5*time.Second).settler(1)
	for b.Loop() {
		if draft, err := s.DraftNext(b.Context(), f.event(settlement.Wall), nil); err != nil || delivered(&draft.Revision) != homes {
			b.Fatalf("the cuts are %+v, and the error is %v", draft.Revision.Cuts, err)
		}
	}
}
