package agent

import (
	"context"
	"strings"
	"testing"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"

	"prearm/protocol/unit"
)

func TestAProbe(t *testing.T) {
	for _, c := range []struct {
		name   string
		home   func(*facts)
		reason string
	}{
		{"accepts sound equipment", func(*facts) {}, ""},
		{"accepts a 10 Hz sensor with 10 mHz steps", func(f *facts) { f.refresh, f.step = 100*ms, 10 }, ""},
		{"refuses a meter that answers at 20 Hz and measures at 1", func(f *facts) { f.refresh = time.Second }, "of which 3s is 3 new readings"},
		{"refuses steps of 0.1 Hz", func(f *facts) { f.step = 100 }, "steps of 100 mHz"},
		{"refuses a sensor that never moves", func(f *facts) { f.sensorStuck = true }, "hardly moved"},
		{"refuses equipment that takes 0.9 s", func(f *facts) { f.lag = 900 * ms }, "too slow: 1.25s from a crossing until power starts"},
		{"refuses a car that takes 5 s", func(f *facts) { f.lag = 5 * time.Second }, "gave 0 W of 5000 W"},
		{"refuses half the rating", func(f *facts) { f.most = rating / 2 }, "gave 2500 W of 5000 W"},
		{"refuses a timer that is not shown", func(f *facts) { f.hidesTimer = true }, "no revert timer"},
		{"refuses a timer that does not run out", func(f *facts) { f.revertTimes = 1000 }, "had not run out"},
		{"refuses a timer that runs for 18 s", func(f *facts) { f.revertTimes = 6 }, "had not run out"},
		{"refuses a timer that cannot be renewed", func(f *facts) { f.keepsTimer = true }, "does not restart"},
	} {
		inBubble(t, c.name, func(t *testing.T) {
			h := newHome(t)
			h.set(c.home)
			found, err := probe(t.Context(), h, h, enrolled.Applicant, Limits{})
			if got := strings.Join(found.Refusals, "; "); err != nil || !strings.Contains(got, c.reason) || (got == "") != (c.reason == "") {
				t.Errorf("found %+v, error %v", found, err)
			}
			if h.now().delivering() != 0 {
				t.Error("the equipment was not handed back")
			}
		})
	}
	inBubble(t, "keeps to the owner's limits", func(t *testing.T) {
		h := newHome(t)
		h.stored = 1000 * driver.WattHour
		_, err := probe(t.Context(), h, h, enrolled.Applicant, Limits{ReservePercent: 20})
		if err == nil || !strings.Contains(err.Error(), "reserve") || h.now().commands > 0 {
			t.Errorf("%d commands, error %v", h.now().commands, err)
		}
	})
}

// A sleeper draws the rating, but not until 8 s after a hold has ended.
type sleeper struct{ *home }

func (l sleeper) Read(ctx context.Context) (driver.State, error) {
	s, err := l.home.Read(ctx)
	if s.Draw = rating; time.Since(l.now().until) < 8*time.Second {
		s.Draw = 0
	}
	return s, err
}

func TestOnlyALoadThatHasBeenLetGoMayBeSlowToResume(t *testing.T) {
	for name, c := range map[string]struct {
		kind        checkin.Kind
		revertTimes time.Duration
		refused     bool
	}{
		"a car":                       {checkin.EVCharger, 1, false},
		"a car whose charger is late": {checkin.EVCharger, 2, true},
		"a battery":                   {checkin.Battery, 1, true},
	} {
		inBubble(t, name, func(t *testing.T) {
			h, applicant := newHome(t), enrolled.Applicant
			h.revertTimes, applicant.Kind = c.revertTimes, c.kind
			f, err := probe(t.Context(), h, sleeper{h}, applicant, Limits{})
			if err != nil || (len(f.Refusals) > 0) != c.refused {
				t.Errorf("got %+v, %v", f, err)
			}
		})
	}
}

// A sensor measures every 150 ms, and on a busy box every fourth poll is 70 ms late.
func TestLatePollsDoNotShortenHowLongAMeasurementIsTakenToStand(t *testing.T) {
	var readings []reading
	start, at := time.Now(), time.Duration(0)
	for i := range 100 {
		if at += 50 * ms; i%4 == 0 {
			at += 70 * ms
		}
		readings = append(readings, reading{start.Add(at), 50_000 + unit.Millihertz(at/(150*ms))})
	}
	var f Findings
	if f.judgeSensor(readings); f.Refresh.Duration() >= 150*ms || f.Stands.Duration() < 150*ms {
		t.Errorf("the refresh is %v, and a measurement stands for %v", f.Refresh.Duration(), f.Stands.Duration())
	}
}

// A climber's draw comes back from a hold by one stair in each pause.
type climber struct {
	*home
	stair unit.Watts
	pause time.Duration
}

func (c climber) Read(ctx context.Context) (driver.State, error) {
	s, err := c.home.Read(ctx)
	if f := c.now(); f.commands > 0 && !s.Held {
		s.Draw = min(c.stair*unit.Watts(1+time.Since(f.until)/c.pause)-rating, 0)
	}
	return s, err
}

func TestAProbeSeesWhetherABatteryStepsBack(t *testing.T) {
	for name, c := range map[string]climber{
		"a step":       {stair: rating, pause: time.Second},
		"a quick ramp": {stair: 20, pause: ms},
		"two stairs":   {stair: rating.Percent(70), pause: time.Second},
		"a low stair":  {stair: rating.Percent(45), pause: 300 * ms},
	} {
		inBubble(t, name, func(t *testing.T) {
			c.home = newHome(t)
			f, err := probe(t.Context(), c.home, c, enrolled.Applicant, Limits{})
			if err != nil || len(f.Refusals) > 0 || f.StepsBack != (c.stair == rating) {
				t.Errorf("got %+v, %v", f, err)
			}
		})
	}
}
