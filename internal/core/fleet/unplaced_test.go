package fleet

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

func TestAStatementWithManyUnplacedRecordsIsClosedOnlyForAReason(t *testing.T) {
	const fullPay, noPay = 0.01, 0.5
	for name, c := range map[string]struct {
		unplaced, records int
		score             settlement.Score
		follows, refused  bool
	}{
		"nearly all":                    {1200, 1202, noPay, false, true},
		"under half, and pay is lost":   {92, 200, noPay, false, true},
		"just over 2%":                  {21, 1000, noPay, false, true},
		"just 2%":                       {20, 1000, noPay, false, false},
		"one liar in a small fleet":     {1, 3, noPay, false, false},
		"half, with full pay":           {100, 200, fullPay, false, false},
		"most, in a dip that owed none": {101, 200, fullPay, false, true},
		"all, just after another event": {200, 200, fullPay, true, true},
		"all, then, and pay is lost":    {200, 200, noPay, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := founded(t)
			g.post(lowBetween(time.Minute, 2*time.Minute).record(0, 3*time.Minute, time.Second))
			r := g.cut(1, 1, 1, 1)
			if r.Score = c.score; c.follows {
				r.Since = zero
			}
			r.Cuts[0].Totals.Devices[settlement.Unplaced] = c.unplaced
			r.Cuts[1].Totals.Devices[settlement.Delivered] = c.records - c.unplaced
			g.must(Command{Change: &Revise{Revision: *r}})

			closing := *g.closing(1, 1)
			if _, refusal := g.close(closing, g.Config.Epoch, false); (refusal != nil) != c.refused || g.Meter.Event(1).Closed == c.refused {
				t.Fatalf("with no reason, closing gives %v", refusal)
			}
			closing.AcceptGap = "no better recording"
			action, refusal := g.close(closing, g.Config.Epoch, false)
			if refusal != nil || strings.HasSuffix(action, "records are unplaced (no better recording)") != c.refused {
				t.Errorf("with a reason, closing gives %q, %v", action, refusal)
			}
		})
	}
}

func TestAWideningReachesADipThatWasImportedAheadOfIt(t *testing.T) {
	events := func(importFirst bool) []settlement.Event {
		s, key := newSeller(t, 0), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		s.Config.Keys.Authority = checkin.PublicKey(key.Public().(ed25519.PublicKey))
		wider := s.Config.Schedule.Standing.Under(contract.FCRDUp).Widen(s.Config.Envelope)
		changes := []Change{&Widen{Signed: warrant.WideningTo(wider, afterZero(30)).Sign(key)}, &Measure{Samples: traceOf(20, 70, 0)}}
		if importFirst {
			slices.Reverse(changes)
		}
		for _, change := range changes {
			s.apply(30, change)
		}
		return s.Meter.Events
	}
	if got, want := events(true), events(false); len(want) != 1 || want[0].Band.Trigger() != 49_900 || !slices.Equal(got, want) {
		t.Errorf("the events are %+v, and in the other order %+v", got, want)
	}
}

func TestTermsNeedOnlyTheFirstWideningThatAllowedThem(t *testing.T) {
	s, key := newSeller(t, 0), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	s.Config.Keys.Authority = checkin.PublicKey(key.Public().(ed25519.PublicKey))
	standing, wider := s.Config.Schedule.Standing, s.Config.Envelope
	widen := func(p contract.Product, issued unit.UTC) {
		wider = standing.Under(p).Widen(wider)
		s.apply(40, &Widen{Signed: warrant.WideningTo(wider, issued).Sign(key)})
	}
	widen(contract.NordicFFR, afterZero(10))
	widen(contract.FCRDUp, afterZero(20))
	widen(contract.FCRDUp, afterZero(30))
	for p, want := range map[contract.Product]unit.UTC{contract.NordicFFR: afterZero(10), contract.FCRDUp: afterZero(20)} {
		if got := s.Config.wideningFor(standing.Under(p)); got.Enough != want || got.Issued != afterZero(30) {
			t.Errorf("%v needs the widening of %v, want %v", p, got.Enough, want)
		}
	}
}
