package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/directive"
	"prearm/internal/core/metering"
	"prearm/internal/core/piecewise"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// hears commits a request from one of the first region's homes, of which 0, 1, 5 and 6 are batteries of 5 kW, and returns the sale in its reply.
func (w *world) hears(home int, offer, reach unit.Watts) plan.Coming {
	return w.hearsAtSpeed(home, offer, reach, 0)
}

func (w *world) hearsAtSpeed(home int, offer, reach unit.Watts, fullWithin time.Duration) plan.Coming {
	r := w.regions[0]
	h := r.homes[home]
	h.sequence++
	q := checkin.Request{
		Number: checkin.NewNumber(1, h.sequence), Version: h.plan.Version, Left: time.Minute, OwnRelease: true, Offer: offer, Reach: checkin.Reach{reach, reach, reach / 2, 0},
		Telemetry: checkin.Telemetry{Given: true}, Stamina: checkin.Stamina{Given: offer > 0}, FullWithin: fullWithin,
	}
	_, body, _ := w.commit(r, shard.Entry{CheckIns: shard.Batch{}.Append(h.ID, q.Append(nil))}).Answers.Next()
	var reply checkin.Reply
	if err := reply.Decode(body); err != nil || reply.Plan.Version == 0 {
		w.t.Fatalf("%+v, %v", reply, err)
	}
	h.plan = reply.Plan
	return reply.Coming
}

func TestASaleIsSharedByReachAndNotByCharge(t *testing.T) {
	w := newWorld(t, 1, static, 10)
	r, sale := w.regions[0], directive.Sale{Watts: 3000, Sustain: 20 * time.Minute, Turned: true}
	r.assignment.Share, r.assignment.Outlook = 0, directive.Outlook{Next: sale, From: r.Summary().Time.Add(time.Hour)}
	want := func(who string, got plan.Coming, watts unit.Watts, in time.Duration) {
		t.Helper()
		if got.Watts != watts || got.In != in {
			t.Errorf("%s is told of %+v, want %d W in %v", who, got, watts, in)
		}
	}
	want("a home alone", w.hears(0, 0, 2000), 2000, time.Hour)
	want("a full home", w.hears(1, 4000, 4000), 2200, time.Hour)
	want("an empty one of half its size", w.hears(0, 0, 2000), 1100, time.Hour)
	want("an unmanaged battery", w.hears(5, 4000, 0), 0, 0)
	want("a heater that claims a reach", w.hears(2, 0, 3000), 0, 0)
	want("a battery that claims a megawatt", w.hears(6, 0, unit.Megawatt), 1500, time.Hour)
	want("one that is no longer managed", w.hears(6, 0, 0), 0, 0)

	r.assignment.Outlook.Running = directive.Sale{Watts: 1000, Sustain: static.Sustain}
	want("a home that lacks charge for the running sale, beside 4 kW that is unmanaged,", w.hears(0, 0, 2000), 275, 0)
	want("one that has it", w.hears(0, 275, 2000), 1100, time.Hour)

	restored, err := shard.RestoreFrom(piecewise.Of(r.Snapshot()), nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, was := restored.Summary(), r.Summary(); got.Metered.Managed != was.Metered.Managed || got.Assignment != was.Assignment || was.Metered.Managed.Homes != 2 {
		t.Errorf("a snapshot turns %+v into %+v", was, got)
	}
	w.now += 2 * static.Lease
	if w.commit(r, shard.Entry{}); r.Summary().Metered.Managed != (metering.Managed{}) {
		t.Errorf("silent homes still count: %+v", r.Summary().Metered.Managed)
	}
}

func TestASlowBatteryGetsReadyOnlyForASaleThatTakesIt(t *testing.T) {
	for takes, want := range map[bool][2]unit.Watts{true: {1100, 1100}, false: {2200, 0}} {
		w := newWorld(t, 1, static, 10)
		r, sale := w.regions[0], directive.Sale{Watts: 2000, Sustain: 20 * time.Minute, Turned: true, TakesSlow: takes}
		r.assignment.Share, r.assignment.Outlook = 0, directive.Outlook{Next: sale, From: r.Summary().Time.Add(time.Hour)}
		w.hears(0, 0, 4000)
		slow := w.hearsAtSpeed(1, 0, 4000, 2*time.Second)
		if got := [2]unit.Watts{w.hears(0, 0, 4000).Watts, slow.Watts}; got != want {
			t.Errorf("a prompt and a slow battery are told of %v W, want %v", got, want)
		}
		if more := new(r.Summary()).WithNotice(); more != 4000 {
			t.Errorf("%d W more could be offered to static", more)
		}
	}
}
