package agent

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A sluggard is a battery that does nothing for a dead time after each command, and then ramps to it.
type sluggard struct {
	*home
	// ramp is the time that it takes over its rating.
	dead, ramp time.Duration
	// queues says that it looks at no command during another's dead time.
	queues bool
	// measures is how often its power meter does, unless zero.
	measures time.Duration

	mu       sync.Mutex
	began    time.Time
	commands []ordered
}

type ordered struct {
	lands time.Time
	watts unit.Watts
}

func (s *sluggard) order(from time.Time, w unit.Watts) {
	if n := len(s.commands); s.queues && n > 0 && s.commands[n-1].lands.After(from) {
		from = s.commands[n-1].lands
	}
	s.commands = append(s.commands, ordered{from.Add(s.dead), w})
}

func (s *sluggard) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.began.IsZero() {
		s.began = time.Now()
	}
	if f := s.now(); time.Now().After(f.until) && len(s.commands) > 0 {
		s.order(f.until, 0)
	}
	s.order(time.Now(), -draw)
	return s.home.Hold(ctx, draw, revert)
}

func (s *sluggard) Read(ctx context.Context) (driver.State, error) {
	state, err := s.home.Read(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	now, commands := time.Now(), slices.Clone(s.commands)
	if s.measures > 0 {
		now = now.Add(-60 * ms).Truncate(s.measures).Add(60 * ms) // by luck, just after the first command
	}
	commands = append(commands, ordered{s.now().until.Add(s.dead), 0})
	var gives float64
	for i, c := range commands {
		until := now
		if i+1 < len(commands) && commands[i+1].lands.Before(now) {
			until = commands[i+1].lands
		}
		most := float64(rating) * max(until.Sub(c.lands), 0).Seconds() / max(s.ramp, 1).Seconds()
		gives += min(max(float64(c.watts)-gives, -most), most)
	}
	state.Draw = -unit.Watts(gives)
	return state, err
}

func TestTheProbeRecordsWhenPowerStartsAndWhenItIsFull(t *testing.T) {
	for name, c := range map[string]struct {
		battery      *sluggard
		refresh      time.Duration
		starts, full time.Duration
		refusal      string
	}{
		"a prompt battery":                {battery: &sluggard{dead: 140 * ms}, starts: 500 * ms, full: 650 * ms},
		"one that is late only for lines": {battery: &sluggard{dead: 390 * ms}, starts: 750 * ms, full: 1100 * ms},
		"one that ramps":                  {battery: &sluggard{dead: 200 * ms, ramp: 1800 * ms}, starts: 850 * ms, full: 2200 * ms},
		"one that starts late":            {battery: &sluggard{dead: 700 * ms}, refusal: "until power starts"},
		"one that queues its commands":    {battery: &sluggard{dead: 390 * ms, queues: true}, refusal: "until power starts"},
		"one whose meter is lucky":        {battery: &sluggard{measures: time.Second}, refusal: "until power starts"},
		"one that is full too late":       {battery: &sluggard{dead: 50 * ms, ramp: 2100 * ms}, refresh: 150 * ms, refusal: "to full power"},
		"one that takes 7.5 s":            {battery: &sluggard{dead: 200 * ms, ramp: 7500 * ms}, refusal: "too slow or too weak"},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			c.battery.home, h.refresh = h, max(c.refresh, h.refresh)
			f, err := probe(t.Context(), h, c.battery, enrolled.Applicant, Limits{})
			if said := strings.Join(f.Refusals, "; "); err != nil || !strings.Contains(said, c.refusal) || said == "" != (c.refusal == "") {
				t.Fatalf("found %+v, error %v", f, err)
			}
			near := func(got, want time.Duration) bool { return (got - want).Abs() <= 100*ms }
			if c.refusal == "" && (!near(f.starts(), c.starts) || !near(f.full(), c.full) || f.slowness().full > 0 != (c.full > time.Second)) {
				t.Errorf("it starts in %v and is full in %v: %+v", f.starts(), f.full(), f)
			}
		})
	}
}

func TestALoadMustBeFullWithinASecond(t *testing.T) {
	f := Findings{Switched: true, Refresh: 0.05, ToStart: 0.1, ToFull: 1.2}
	if f.judgeSpeed(); len(f.Refusals) != 1 || !strings.Contains(f.Refusals[0], "1.55s from a crossing to full power") {
		t.Errorf("refused with %q", f.Refusals)
	}
}

func TestASlowBatterySaysSoAndIsHeldToItsTwoTimes(t *testing.T) {
	probed := Findings{Refresh: 0.05, ToStart: 0.4, ToFull: 1.5}
	for name, c := range map[string]struct {
		dead, ramp time.Duration
		offers     bool
	}{
		"as probed":          {200 * ms, 1500 * ms, true},
		"it now starts late": {1100 * ms, 0, false},
		"it now ramps late":  {200 * ms, 6 * time.Second, false},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			h.slow = probed.slowness()
			h.startOn(&sluggard{home: h, dead: c.dead, ramp: c.ramp}, probed.actuation())
			h.pass(15 * time.Second)
			if last := h.now().last; last.FullWithin != 1900*ms || last.Offer != rating {
				t.Fatalf("it says %+v", last)
			}
			h.grid(dip, 6*time.Second)
			h.grid(50_000, time.Minute)
			if s := h.status(); s.Offer == rating != c.offers || len(s.Notes) == 0 != c.offers {
				t.Errorf("it offers %d W, and notes %q", s.Offer, s.Notes)
			}
		})
	}
}

func TestTheOwnerIsToldWhyASlowBatteryHasNoShare(t *testing.T) {
	inBubble(t, "", func(t *testing.T) {
		h := newHome(t)
		h.slow = slowness{full: 1400 * ms, forReadings: 300 * ms}
		h.lie = func(q *checkin.Request) checkin.Reply {
			reply := checkin.Reply{Number: q.Number, Recorded: q.Version, Next: 20 * time.Second}
			reply.Plan.Version, reply.Plan.Lease, reply.Plan.Sustain = q.Version+1, lease, 15*time.Minute
			return reply
		}
		h.start()
		h.pass(10 * time.Second)
		if s := h.status(); s.Mode != Standby || len(s.Notes) != 1 || !strings.Contains(s.Notes[0], "takes up to 1.4s to reach full power, so it has a share only while") {
			t.Errorf("its status is %+v", s)
		}
	})
}

func TestASlowBatterysReportHasWhatItDelivered(t *testing.T) {
	for name, battery := range map[string]*sluggard{"late": {dead: 550 * ms}, "ramping": {dead: 300 * ms, ramp: 1700 * ms}} {
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			battery.home = h
			probed := Findings{Refresh: 0.05, ToStart: api.InSeconds(battery.dead + battery.ramp/10), ToFull: api.InSeconds(battery.dead + battery.ramp*9/10)}
			h.slow, h.meterLag = probed.slowness(), probed.ToFull.Duration()
			h.lie = func(q *checkin.Request) checkin.Reply {
				reply := checkin.Reply{Number: q.Number, Recorded: q.Version, Next: 20 * time.Second, Time: unit.FromTime(time.Now())}
				reply.Plan = plan.Plan{Version: q.Version + 1, Curve: plan.Curve{Shape: plan.Line, Watts: rating}, Lease: lease, Sustain: 15 * time.Minute}
				return reply
			}
			h.startOn(battery, probed.actuation())
			h.pass(15 * time.Second)
			var joules float64
			for step := 0; h.status().Unsaved == 0; step++ { // down in 1 s, and back from 4 s to 5 s
				h.grid(50_000-unit.Millihertz(5*max(min(step, 100, 500-step), 0)), 10*ms)
				s, _ := battery.Read(t.Context())
				joules -= float64(s.Draw) / 100
			}
			h.pass(10 * time.Second)
			if got := h.now().last.Reports; len(got) != 1 || math.Abs(float64(got[0].Energy)/1000-joules) > 0.02*joules {
				t.Errorf("it delivered %.0f J, and reports %+v", joules, got)
			}
		})
	}
}
