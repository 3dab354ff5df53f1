package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/extract"
	"prearm/internal/core/filing"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// repeated returns a shard's answer, once it has forgotten ten minutes and been given an order again that it obeyed after one of them.
func repeated(t *testing.T, q extract.Query, order func(*world, *region) directive.Order) (x extract.Extract, obeyed unit.UTC) {
	w := armed(t, 1, static, 10)
	r := w.regions[0]
	backup := r.Snapshot()
	w.run(time.Minute)
	o := order(w, r)
	o.Repeats, o.Obeyed = directive.Place{Epoch: r.Assignment().Epoch, Number: 1}, r.Summary().Time
	w.run(9 * time.Minute)
	w.restore(r, backup)
	w.run(time.Second)
	o.Place = directive.Place{Epoch: r.Assignment().Epoch, Number: 1}
	if err := w.commit(r, shard.Entry{Order: &o}).Err; err != nil {
		t.Fatal(err)
	}
	q.Through, q.Clocks = r.Summary().Index, timeline.Evidence{TrustWall: true}
	x, err := extract.DecodeExtract(extract.NewWriter(q, r.BeginExtract(q)).Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return x, o.Obeyed
}

func TestARepeatedMoveKeepsItsDate(t *testing.T) {
	x, obeyed := repeated(t, extract.Query{Movers: true}, func(w *world, r *region) directive.Order {
		old := &region{Shard: shard.New(9), term: r.term, clocks: r.clocks, assignment: r.assignment}
		ids := []checkin.DeviceID{checkin.Place("mover", []shard.ID{9})}
		w.commit(old, shard.Entry{Order: &directive.Order{Enroll: roster.Applicants{{ID: ids[0], Name: "mover", Rating: 1000}}}})
		w.commit(old, shard.Entry{Order: &directive.Order{Transfer: &moves.Transfer{Leave: ids, Release: ids}}})
		where, _ := old.Whereabouts(ids)
		return directive.Order{Transfer: &moves.Transfer{Adopt: [][]byte{where[0].Parcel}}}
	})
	if len(x.Stays) != 1 || x.Stays[0].Since != obeyed {
		t.Errorf("it came at %v, and its stays are %+v", obeyed, x.Stays)
	}
}

// The home's report of a later dip is saved before the repeat comes.
func TestARepeatedRevocationKeepsItsDate(t *testing.T) {
	var id checkin.DeviceID
	x, obeyed := repeated(t, extract.Query{}, func(_ *world, r *region) directive.Order {
		id = r.homes[0].ID
		return directive.Order{Revoke: []roster.Revoked{{Device: id}}}
	})
	for after, want := range map[time.Duration]int{-30 * time.Second: 1, time.Minute: 0} {
		at := obeyed.Add(after)
		var m settlement.Meter
		m.Events = []settlement.Event{{ID: 1, Start: at, Crossing: at, End: at.Add(5 * time.Second), Over: true}}
		r := settlement.Revision{Event: m.Events[0], Around: m.Surroundings(m.Events[0].Shown())}
		r.Around.Clocks.TrustWall = true
		x.Reports = []filing.Filed{{Index: x.Through - 1, Device: id, Report: checkin.Report{
			Number: 1, Version: 1, Curve: plan.Curve{Watts: 1000}, Crossing: at, Duration: 5 * time.Second, Dating: checkin.Dating{Era: x.Timeline.Era()},
		}}}
		if totals := settlement.Total(r.Fold(&x).Records); totals.Activations != want || totals.Records() != 9+want {
			t.Errorf("a dip %v after its revocation has the totals %+v", after, totals)
		}
	}
}

func TestAShardSaysWhenAHomeLeftItThoughThatWasBeforeTheUpgrade(t *testing.T) {
	w := armed(t, 1, static, 60)
	r := w.regions[0]
	w.release(r, 1)
	q := extract.Query{Movers: true, Through: r.Summary().Index}
	kept := r.BeginExtract(q).Departures
	r.ForgetDepartures()
	if got := r.BeginExtract(q).Departures; len(kept) != 1 || len(got) != 1 || kept[0].Since.Sub(got[0].Since).Abs() > static.Lease {
		t.Errorf("its departures are %+v, want about %+v", got, kept)
	}
}
