package liar

import (
	"reflect"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const start = unit.UTC(1_800_000_000_000)

// lie has a liar forge a minute's requests, each answered with a grant, and
// visits each together with the honest request that it stands for.
func lie(l *Liar, visit func(honest, forged *checkin.Request)) {
	var held plan.Plan
	for i := range uint32(300) {
		now := start.Add(time.Duration(i) * 200 * time.Millisecond)
		honest := checkin.Request{
			Continuous: checkin.ContinuousState{Product: plan.FCRN},
			Number:     checkin.NewNumber(1, i+1), Calm: plan.QuietAfter, Offer: 2000, Version: held.Version, Curve: held.Curve, Left: held.Lease,
		}
		if i == 150 {
			honest.Reports = []checkin.Report{{Number: 1, Crossing: start.Add(20 * time.Second), Duration: 8 * time.Second}}
		}
		l.Watch(now, i >= 100 && i < 140)
		l.Cover(&honest)
		var forged checkin.Request
		l.Forge(now, &forged)
		visit(&honest, &forged)
		held = plan.Plan{Version: plan.Version(i + 1), Curve: plan.Curve{Watts: 900, Level: 12}, Lease: time.Minute}
		l.Hear(now.Add(200*time.Millisecond), &checkin.Reply{Number: forged.Number, Plan: held})
	}
}

func TestEveryStrategyLiesInRequestsThatAShardWillRead(t *testing.T) {
	for _, strategy := range Strategies() {
		l := New(Config{Rating: 3000, Seed: 1, Strategy: strategy})
		l.Wake()
		lies := 0
		lie(l, func(honest, forged *checkin.Request) {
			if err := new(checkin.Request).Decode(forged.Append(nil)); err != nil {
				t.Fatalf("%s forged %+v: %v", strategy, forged, err)
			}
			if !cmp.Equal(honest, forged) {
				lies++
			}
		})
		if lies < 100 {
			t.Errorf("%s lied in %d of 300 requests", strategy, lies)
		}
	}
}

func TestASleeperTellsTheTruthUntilItIsWoken(t *testing.T) {
	l := New(Config{Rating: 3000, Strategy: "babble"})
	l.sleeper = true
	lie(l, func(honest, forged *checkin.Request) {
		if diff := cmp.Diff(honest, forged); diff != "" {
			t.Fatal(diff)
		}
	})
}

func TestColludersChangeStrategyTogether(t *testing.T) {
	a, b := New(Config{Seed: 1, Plot: 7, Strategy: "collude"}), New(Config{Seed: 2, Plot: 7, Strategy: "collude"})
	seen := map[string]bool{}
	for now := start; now < start.Add(20*time.Minute); now = now.Add(time.Second) {
		a.now, b.now = now, now
		if a.following().name != b.following().name {
			t.Fatalf("one follows %s, and the other %s", a.following().name, b.following().name)
		}
		seen[a.following().name] = true
	}
	if len(seen) != len(strategies) {
		t.Errorf("they followed only %v", seen)
	}
}

// A field that is added to the protocol needs a lie too.
func TestSomeStrategyLiesInEveryField(t *testing.T) {
	lied := map[string]bool{}
	note := func(honest, forged any) {
		h, f := reflect.ValueOf(honest), reflect.ValueOf(forged)
		for i := range h.NumField() {
			name := h.Type().Name() + "." + h.Type().Field(i).Name
			lied[name] = lied[name] || !cmp.Equal(h.Field(i).Interface(), f.Field(i).Interface())
		}
	}
	for _, strategy := range Strategies() {
		l := New(Config{Rating: 3000, Seed: 1, Strategy: strategy})
		l.Wake()
		lie(l, func(honest, forged *checkin.Request) {
			note(*honest, *forged)
			if forged.Part != nil {
				note(checkin.Report{}, *forged.Part)
			}
			for _, report := range forged.Reports {
				if len(honest.Reports) == 0 { // so the report is made up
					note(checkin.Report{}, report)
					note(checkin.Dating{}, report.Dating)
				}
			}
		})
	}
	for field, ever := range lied {
		if !ever {
			t.Errorf("no strategy lies in %s: teach babble to, at least", field)
		}
	}
}
