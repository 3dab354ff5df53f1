package apiserver_test

import (
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

func aDipAfter(from time.Time) []api.Sample {
	return recording(from, slices.Concat(steady(50, 5), steady(49.5, 5), steady(50, 15))...)
}

// Line 24. Every home checks in throughout, and none has seen a dip.
func TestAStolenMeterTokenInventsNoEvent(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes, thief := w.armedFleet(), w.token("stolen", "meter")
		from := time.Now()
		w.live(homes, 30*time.Second)
		for range 2 {
			w.ok(thief.PostMeter(w.ctx, aDipAfter(from)))
			w.live(homes, 30*time.Second)
			if events := must(w.Events(w.ctx)); len(events) > 0 {
				w.Errorf("the invented dip is an event: %+v", events)
			}
		}
		if w.severityOf("meter_dip_denied") == "" || w.audited("most homes saw no dip") != 1 {
			w.Error("there is no warning, or not one entry in the audit log")
		}

		w.ok(w.ImportMeter(w.ctx, aDipAfter(from)))
		w.live(homes, 30*time.Second)
		if events := must(w.Events(w.ctx)); len(events) != 1 || w.severityOf("meter_dip_denied") != "" {
			w.Errorf("once an operator has imported it the events are %+v, or there is still a warning", events)
		}
	})
}

// Promise 10.
func TestAMetersDipStandsUnlessTheHomesDenyIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, meanwhile := range map[string]func(*world, []*home, time.Time){
		"they are dark": func(*world, []*home, time.Time) { time.Sleep(90 * time.Second) },
		"some report it": func(w *world, homes []*home, crossing time.Time) {
			w.live(homes, 30*time.Second)
			for _, h := range homes[:3] {
				w.checkIn(h, h.report(1, crossing))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				homes, meter := w.armedFleet(), w.token("meter", "meter")
				from := time.Now()
				meanwhile(w, homes, from.Add(5*time.Second))
				w.ok(meter.PostMeter(w.ctx, aDipAfter(from)))
				w.live(homes, 40*time.Second)
				if events := must(w.Events(w.ctx)); len(events) != 1 {
					w.Errorf("the events are %+v", events)
				}
			})
		})
	}
}

// S10. The homes' calm is from long ago, and no leader has it in memory.
func TestAStolenMeterTokenInventsNoEventInAnOldGap(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes, thief := w.armedFleet(), w.token("stolen", "meter")
		w.live(homes, 20*time.Second)
		from := time.Now()
		w.live(homes, 100*time.Second)
		w.restartAfter(11*time.Minute, 0)
		w.ok(thief.PostMeter(w.ctx, recording(time.Now().Add(-5*time.Second), steady(50, 5)...)))
		w.ok(thief.PostMeter(w.ctx, aDipAfter(from)))
		time.Sleep(25 * time.Second)
		if events := must(w.Events(w.ctx)); len(events) > 0 || w.audited("most homes saw no dip") != 1 {
			w.Errorf("the invented dip was not withdrawn: %+v", events)
		}
	})
}

// S10. No home is heard, so the dip may be true or invented.
func TestADipThatOnlyAMetersTokenTellsOfHasNoPayFactor(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.armedFleet()
		meter, from := w.token("meter", "meter"), time.Now().Add(5*time.Second)
		time.Sleep(40 * time.Second)
		w.ok(meter.PostMeter(w.ctx, aDipAfter(from)))
		if st := must(w.Settle(w.ctx, 1)); !st.Unwitnessed || st.Score.K != nil {
			w.Errorf("the statement is %+v", st)
		}
		w.ok(w.ImportMeter(w.ctx, aDipAfter(from)))
		if st := must(w.Settle(w.ctx, 1)); st.Unwitnessed || st.Score.K == nil || *st.Score.K != 0 {
			w.Errorf("once an operator has imported it, the statement is %+v", st)
		}
	})
}

// S10. The thief posts calm first. No trace of the dip is left to make an event of.
func TestTheReportsOfADipThatAMetersTokenHidAreListed(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes, thief, from := w.armedFleet(), w.token("stolen", "meter"), time.Now()
		time.Sleep(30 * time.Second)
		w.ok(thief.PostMeter(w.ctx, recording(from, steady(50, 25)...)))
		for _, h := range homes {
			w.checkIn(h, h.report(1, from.Add(5*time.Second)))
		}
		strays := must(w.Strays(w.ctx, time.Time{}, time.Time{})).Activations
		if len(strays) != len(homes) || slices.ContainsFunc(strays, func(a api.Activation) bool { return a.Stray != "no_event" }) {
			w.Errorf("the strays are %+v", strays)
		}
		w.refused(w.ImportMeter(w.ctx, aDipAfter(from)), 409, "prearm meter import --replace")
	})
}

// S10. The homes' calm is recorded on both sides of the dip that the thief hides.
func TestTheMonthSaysThatHomesReportedADipWhichIsNoEvent(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		homes, thief := w.armedFleet(), w.token("stolen", "meter")
		w.live(homes, 200*time.Second)
		if m := must(w.Month(w.ctx, thisMonth())); m.Missed != nil || m.MissedUnknown {
			w.Errorf("in calm the month has the dips %+v, and may have more: %v", m.Missed, m.MissedUnknown)
		}
		from := time.Now()
		for _, h := range homes {
			h.inDip = true
		}
		w.live(homes, 70*time.Second)
		w.ok(thief.PostMeter(w.ctx, recording(from, steady(50, 70)...)))
		for _, h := range homes {
			h.inDip = false
			w.checkIn(h, h.report(1, from.Add(5*time.Second)))
		}
		w.live(homes, 200*time.Second)
		m := must(w.Month(w.ctx, thisMonth()))
		if len(m.Missed) != 1 || m.Missed[0].Homes != len(homes) || m.Missed[0].First.Sub(from).Round(time.Second) != 5*time.Second || m.MissedUnknown {
			w.Fatalf("the month has the dips %+v, and may have more: %v", m.Missed, m.MissedUnknown)
		}
		for _, h := range m.Hours {
			if h.MissedDip != h.From.Equal(m.Missed[0].First.Truncate(time.Hour)) {
				w.Errorf("the hour from %v is marked: %v", h.From, h.MissedDip)
			}
		}
	})
}
