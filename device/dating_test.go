package device

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A timedRig is a rig whose clock runs fast or slow, with a cluster that tells the true time.
type timedRig struct {
	*rig
	ppm     int64
	version plan.Version
	saved   []checkin.Report
}

func (r *timedRig) trueTime() unit.UTC {
	return epoch.Add(time.Duration(int64(r.now) + int64(r.now)/1_000_000*r.ppm))
}

// online answers every request for a minute.
func (r *timedRig) online() {
	asked := false
	r.sent = func(Send, int) { asked = true }
	for range time.Minute / SamplePeriod {
		r.run(SamplePeriod, plan.Nominal)
		if !asked {
			continue
		}
		asked = false
		reply := checkin.Reply{Number: r.request.Number, Time: r.trueTime(), Era: 3, Next: 5 * time.Second}
		r.version++
		reply.Plan = plan.Plan{Version: r.version, Lease: time.Minute, Sustain: time.Minute}
		for _, report := range r.request.Reports {
			r.saved = append(r.saved, report)
			reply.Saved = report.Number
		}
		r.Receive(r.now, 0, &reply)
	}
}

// dip returns the true time at which it began.
func (r *timedRig) dip(length time.Duration, f unit.Millihertz) unit.UTC {
	r.run(5*time.Second, plan.Nominal)
	began := r.trueTime()
	r.run(length, f)
	r.run(5*time.Second, plan.Nominal)
	return began
}

func TestAMonthOfflineLeavesAnHonestDate(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for _, ppm := range []int64{-490, -50, 5, 50, 490} {
		r := &timedRig{rig: newRig(1), ppm: ppm}
		r.boot()
		r.online()
		r.now = r.now.Add(month / 2)
		middle := r.dip(8*time.Second, 49_600)
		r.now = r.now.Add(month / 2)
		last := r.dip(8*time.Second, 49_600)
		r.now = r.now.Add(time.Hour)
		r.online()
		if len(r.saved) != 2 {
			t.Fatalf("%d ppm: %d reports were saved, want 2", ppm, len(r.saved))
		}
		for i, began := range []unit.UTC{middle, last} {
			if got := r.saved[i]; got.Crossing.Sub(began).Abs() > got.Dating.Uncertainty+2*SamplePeriod {
				t.Errorf("%d ppm: report %d is %v out, but admits to %v", ppm, i+1, got.Crossing.Sub(began), got.Dating.Uncertainty)
			}
		}
		if uncertainty := r.saved[1].Dating.Uncertainty; uncertainty > 2*time.Second {
			t.Errorf("%d ppm: a dip an hour before the next reply is dated to within %v, want 2 s", ppm, uncertainty)
		}
	}
}

func TestReportsOfABootThatHeardNoTimeAreBounded(t *testing.T) {
	r := &timedRig{rig: newRig(1)}
	r.boot()
	r.online()
	r.boot()
	first := r.dip(3*time.Second, 49_700)
	second := r.dip(6*time.Second, 49_600)
	r.boot()
	rebooted := r.trueTime()
	r.run(time.Minute, plan.Nominal)
	r.online()

	if len(r.saved) != 2 {
		t.Fatalf("%d reports were saved, want 2", len(r.saved))
	}
	for i, began := range []unit.UTC{first, second} {
		d := r.saved[i].Dating
		if early := began.Sub(d.NotBefore.Time); early < 0 || early > 10*time.Second || d.NotBefore.Era != 3 {
			t.Errorf("report %d is not before %v, but began at %v", i+1, d.NotBefore, began)
		}
		latest := rebooted.Add(-r.saved[i].Duration) // it had ended by the next boot
		if late := d.NotAfter.Time.Sub(latest); late < 0 || late > time.Second || d.NotAfter.Time < began {
			t.Errorf("report %d is not after %v, but began at %v, and could have until %v", i+1, d.NotAfter, began, latest)
		}
	}
	if got := r.saved[1]; got.Dating.Gap != second.Sub(first) || got.Depth != 200 || got.LateStart || got.EarlyEnd {
		t.Errorf("the second report is %+v, want a whole dip 200 mHz deep, %v after the first", got, second.Sub(first))
	}
}

func TestAReportSaysWhatItMissedOfTheDip(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(3*time.Second, 49_700)
	if got := r.Checkpoint(r.now).Reports[0]; !got.LateStart || !got.EarlyEnd {
		t.Errorf("a checkpoint of a dip that was running at boot is %+v", got)
	}
	r.run(5*time.Second, plan.Nominal)
	r.run(3*time.Second, 49_700)
	r.run(time.Minute, 0)
	if got := r.stored().Reports[1]; got.LateStart || !got.EarlyEnd {
		t.Errorf("the report of a dip in which the sensor died is %+v", got)
	}
}

func TestTheFirstTimeHeardInADipDatesItsCheckpointAtOnce(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(3*time.Second, 49_700)
	r.Receive(r.now, 0, &checkin.Reply{Number: r.request.Number, Time: epoch.Add(3 * time.Second)})
	if _, _, changed := r.Unsynced(); !changed || r.Checkpoint(r.now).Reports[0].Crossing == 0 {
		t.Error("were power to fail now, the report would have no date")
	}
}

func TestAVagueFixReachesTheDiskWithTheReport(t *testing.T) {
	r := newRig(1)
	r.boot()
	r.run(2*time.Second, plan.Nominal)
	r.Receive(r.now, 0, &checkin.Reply{Number: r.request.Number, Time: epoch.Add(time.Second)})
	r.run(3*time.Second, 49_700)
	r.run(2*time.Second, plan.Nominal)
	got := r.stored().Reports[0]
	if off := got.Crossing.Sub(epoch.Add(2 * time.Second)); got.Dating.Uncertainty <= maxGoodUncertainty || off.Abs() > got.Dating.Uncertainty {
		t.Errorf("the report is dated %v, give or take %v", got.Crossing, got.Dating.Uncertainty)
	}
	if len(r.request.Reports) > 0 {
		t.Error("it was sent without waiting for a better fix")
	}
}

// The first sending is lost, and a second later another gateway answers the resend at once. No other reply comes.
func TestAReplyToAResendIsDatedFromThatResend(t *testing.T) {
	r := &timedRig{rig: newRig(1)}
	r.boot()
	var gateways []int
	r.sent = func(_ Send, gateway int) { gateways = append(gateways, gateway) }
	for len(gateways) < 2 {
		r.run(SamplePeriod, plan.Nominal)
	}
	r.Receive(r.now, gateways[1], &checkin.Reply{Number: r.request.Number, Time: r.trueTime(), Era: 3, Next: time.Minute})
	fix := r.calendar.best.extrapolate(r.now)
	if out := fix.Time.Sub(r.trueTime()).Abs(); out > SamplePeriod || fix.uncertainty < defaultResendDelay*3/4 {
		t.Errorf("the time is %v out, and in doubt by %v; want it right, but in doubt as far back as the first sending", out, fix.uncertainty)
	}
}

// The first cluster never saves the report, as if it had gone down. The next has another clock.
func TestAnUnsavedReportIsDatedAgainInANewEra(t *testing.T) {
	r := &timedRig{rig: newRig(1)}
	r.boot()
	r.online()
	began := r.dip(3*time.Second, 49_600)
	if !r.request.CanDateAgain || len(r.request.Reports) != 1 || r.request.Reports[0].Dating.Era != 3 {
		t.Fatalf("the request is %+v", r.request)
	}
	r.Receive(r.now, 0, &checkin.Reply{Number: r.request.Number, Time: r.trueTime().Add(time.Hour), Era: 9, Next: time.Minute})
	r.run(2*SamplePeriod, plan.Nominal)

	report := r.request.Reports[0]
	truths := map[checkin.Era]unit.UTC{3: began, 9: began.Add(time.Hour)}
	if report.Dating.Era != 9 || len(report.Dating.Others) != 1 {
		t.Fatalf("at once it sends the dates %+v", report.Dating)
	}
	for _, date := range []checkin.Date{report.Date(), report.Dating.Others[0]} {
		if date.Time.Sub(truths[date.Era]).Abs() > date.Uncertainty+2*SamplePeriod {
			t.Errorf("%+v should be %v", date, truths[date.Era])
		}
	}

	r.boot()
	r.run(time.Minute, plan.Nominal)
	if r.request.CanDateAgain || len(r.request.Reports) != 1 || len(r.request.Reports[0].Dating.Others) != 1 {
		t.Errorf("after a reboot the request is %+v", r.request)
	}
}

// Promise 10. By the release, the device's clock has gained or lost 0.7 s on the cluster's.
func TestALongActivationIsDatedByTheTimeHeardNearItsCrossing(t *testing.T) {
	for _, ppm := range []int64{-400, 400} {
		r := &timedRig{rig: newRig(1), ppm: ppm}
		r.boot()
		r.online()
		crossed := r.trueTime()
		for asked := r.request.Number; r.trueTime().Sub(crossed) < 30*time.Minute; {
			if r.run(SamplePeriod, 49_600); r.request.Number != asked {
				asked = r.request.Number
				r.Receive(r.now, r.retry.home, &checkin.Reply{Number: asked, Time: r.trueTime(), Era: 3, Next: 20 * time.Second})
			}
		}
		r.run(2*time.Second, plan.Nominal)
		if out := r.newestReport().Crossing.Sub(crossed); out.Abs() > 100*time.Millisecond {
			t.Errorf("at %d ppm its crossing is out by %v", ppm, out)
		}
	}
}
