package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/ledger"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func selling(p contract.Product) contract.Terms {
	terms := static
	terms.Product, terms.Sustain = p, p.Endurance
	return terms
}

// holding returns the request of a home that holds a plan.
func holding(number checkin.Number, p plan.Plan) checkin.Request {
	q := checkin.Request{Number: number, Offer: 2000, Version: p.Version, Curve: p.Curve, Left: p.Lease / 2}
	q.Telemetry.Given, q.OwnRelease = true, true
	return q
}

func TestOnlyPlansThatMeetTheTermsAreReportedAsArmed(t *testing.T) {
	longer, shorter, noLoads := static, static, static
	longer.Sustain, shorter.Sustain, noLoads.Product.BatteriesOnly = time.Hour, time.Minute, true
	for name, c := range map[string]struct {
		from, to contract.Terms
		counts   bool
	}{
		"a longer product":       {selling(contract.NordicFFR), selling(contract.GBStaticFFR), false},
		"a longer sustain time":  {static, longer, false},
		"a shorter sustain time": {static, shorter, true},
		"batteries alone":        {static, noLoads, false},
	} {
		w := newWorld(t, 1, c.from, 10)
		r := w.regions[0]
		w.putFirst(func(h *home) bool { return h.Kind == checkin.WaterHeater })
		_, a, _ := w.ask(holding(1, plan.Plan{}))
		w.ask(holding(2, a.Plan))
		unaware := r.Summary()
		w.reorder(r, func(o *directive.Assignment) { o.Terms = c.to })
		w.commit(r, shard.Entry{})
		for _, s := range []shard.Summary{unaware, r.Summary()} {
			if armed := s.FloorUnder(c.to)[plan.Deepest]; armed > 0 != c.counts || s.Floor[plan.Deepest]+s.EarlierFloor != 2000 {
				t.Errorf("%s, at revision %d: %d W are armed, and %d W under earlier terms", name, s.Assignment.Revision, armed, s.EarlierFloor)
			}
		}
	}
}

// The two products have one curve, and a request does not say how long its response lasts.
func TestALongResponseIsLeftOverUntilItEndsThoughItsHomeHasAShortPlan(t *testing.T) {
	w := newWorld(t, 1, selling(contract.GBStaticFFR), 10)
	r := w.regions[0]
	_, long, _ := w.ask(holding(1, plan.Plan{}))
	w.reorder(r, func(o *directive.Assignment) { o.Terms = selling(contract.NordicFFR) })
	q := holding(2, long.Plan)
	q.Offer = long.Plan.Curve.Watts
	_, short, _ := w.ask(q)
	for number := range checkin.Number(3) {
		q = holding(3+number, short.Plan)
		q.Frozen, q.Holding = true, long.Plan.Curve
		_, short, _ = w.ask(q)
		restored, err := shard.RestoreFrom(piecewise.Of(r.Snapshot()), nil)
		if err != nil {
			t.Fatal(err)
		}
		if r.Shard = restored; r.Summary().Leftovers == 0 || r.Summary().Shrunk || short.Plan.Sustain != 30*time.Second {
			t.Fatalf("the response is forgotten, beside %+v", short.Plan)
		}
	}
	q = holding(9, short.Plan)
	q.Frozen, q.Holding = true, short.Plan.Curve
	if w.ask(q); r.Summary().Leftovers != 0 || r.Summary().Suspects != 0 {
		t.Errorf("a short response leaves %d W of the long product", r.Summary().Leftovers)
	}
}

func TestAHomeThatLacksAWideningGetsPlansThatItCanTake(t *testing.T) {
	w := newWorld(t, 1, selling(contract.NordicFFR), 10)
	w.reorder(w.regions[0], func(o *directive.Assignment) {
		o.Widening = directive.Widening{Issued: 1000, Needed: true, Sustain: 15 * time.Minute}
	})
	if _, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000}); a.Plan.Version == 0 || a.Plan.Curve.Watts != 0 || a.Plan.Sustain != 15*time.Minute {
		t.Errorf("it got %+v", a.Plan)
	}
}

func TestAResponseIsLeftOverOnlyInItsOwnProduct(t *testing.T) {
	w := newWorld(t, 1, selling(contract.GBStaticFFR), 10)
	r := w.regions[0]
	_, long, _ := w.ask(holding(1, plan.Plan{}))
	q := holding(2, long.Plan)
	q.Frozen, q.Holding = true, long.Plan.Curve
	w.ask(q)
	for _, terms := range []contract.Terms{selling(contract.NordicFFR), static} {
		w.reorder(r, func(o *directive.Assignment) { o.Terms = terms })
		w.commit(r, shard.Entry{})
	}
	s := r.Summary()
	if own, other := s.LeftoversOf(ledger.FormOf(contract.GBStaticFFR)), s.LeftoversOf(ledger.FormOf(contract.NordicFFR)); own == 0 || own != s.Leftovers || other != 0 {
		t.Errorf("of %d W, %d W are left of its own product, and %d W of the one between", s.Leftovers, own, other)
	}
}

func TestAHomeKeepsItsShareIfAnEarlierWideningAllowsIt(t *testing.T) {
	for widened, serves := range map[unit.UTC]bool{1000: false, 2000: true} {
		w := newWorld(t, 1, selling(contract.NordicFFR), 10)
		w.reorder(w.regions[0], func(o *directive.Assignment) {
			o.Widening = directive.Widening{Signed: "latest", Issued: 3000, Enough: 2000, Needed: true, Sustain: 15 * time.Minute}
		})
		_, a, _ := w.ask(checkin.Request{Number: 1, Offer: 2000, OwnRelease: true, Telemetry: checkin.Telemetry{Given: true, Widened: widened}})
		if a.Plan.Curve.Watts > 0 != serves || a.Plan.Sustain == 30*time.Second != serves || a.Widening != "latest" {
			t.Errorf("with the widening of %d it got %+v", widened, a)
		}
	}
}
