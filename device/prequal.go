package device

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// In a prequalification test, the authority's signal takes the place of the sensor's readings. All else
// goes on as in a real dip, so the test shows what the home and its shard would really do.

// A heldTest is one that the device is playing, or is to play.
type heldTest struct {
	*warrant.Test
	starts  unit.Instant
	playing bool
	// real goes on filtering the sensor's readings while the signal plays.
	real meter
	// line is the signal while a test of the continuous plan plays. Such a test is never playing, since all else reads the sensor.
	line unit.Millihertz
}

// Testing reports whether the device is following a test's signal, and not its sensor.
func (d *Device) Testing() bool { return d.hasTest && d.test.playing }

// TestsStore reports whether that test is one of managing energy: see [warrant.Test.LeastStore].
func (d *Device) TestsStore() bool { return d.Testing() && d.test.LeastStore }

// TestsLine reports whether only the continuous plan is following a test's signal.
func (d *Device) TestsLine() bool { return d.hasTest && d.test.line != 0 }

// LineDrill returns that signal if the test is one of managing energy, and otherwise zero.
func (d *Device) LineDrill() unit.Millihertz {
	if !d.TestsLine() || !d.test.LeastStore {
		return 0
	}
	return d.test.line
}

// hearOfTest takes what a reply says of tests. Any server may stop one. Only the authority can allow one (promise 9).
func (d *Device) hearOfTest(now unit.Instant, a *checkin.Reply) {
	if a.StopTest {
		d.stopTest(now)
	}
	if a.Test != "" && !d.hasTest {
		test, err := warrant.Signed(a.Test).Test(d.config.Authority)
		if err == nil && test.Start > d.disk.LastTest && slices.Contains(test.Shards, d.config.ID.Shard()) {
			d.test = &heldTest{Test: test}
			d.hasTest = true
		}
	}
	if !d.hasTest || d.test.playing || d.TestsLine() {
		return
	}
	// Each reply may give a better time.
	notice := d.test.Start.Sub(d.calendar.best.extrapolate(now).Time)
	if soon := d.test.Start.Add(-warrant.MaxNotice) <= d.calendar.best.Time; !soon || notice < -plan.ReleaseDwell {
		d.stopTest(now)
		return
	}
	d.test.starts = now.Add(notice)
}

// play returns the signal in place of a reading, while the test is on. It ends the test at a real crossing,
// and hands the device back its own readings, so that it answers that dip as promptly as any other (promise 1).
func (d *Device) play(now unit.Instant, reading unit.Millihertz) unit.Millihertz {
	t := d.test
	if now < t.starts {
		return reading
	}
	if t.Continuous {
		d.playLine(now)
		return reading
	}
	if !t.playing {
		if d.activated {
			d.stopTest(now)
			return reading
		}
		t.playing = true
		t.real = d.meter
		d.disk.LastTest = t.Start
		d.disk.changes++
	}
	next := t.real
	next.add(now, reading, d.band)
	if next.frequency < d.band.Trigger() || now.Sub(t.starts) >= t.Signal.Length() {
		d.stopTest(now)
		return reading
	}
	t.real = next
	return t.Signal.At(now.Sub(t.starts))
}

// playLine moves the signal of a continuous plan's test on. It ends the test once the grid is out of that plan's
// range, so that the signal cannot work against a real response (promise 1).
func (d *Device) playLine(now unit.Instant) {
	t, off := d.test, d.meter.frequency-plan.Nominal
	if d.activated || d.meter.live(now) && max(off, -off) > d.ContinuousProduct().Terms().Full || now.Sub(t.starts) >= t.Signal.Length() {
		d.stopTest(now)
		return
	}
	if t.line = t.Signal.At(now.Sub(t.starts)); d.disk.LastTest != t.Start {
		d.disk.LastTest = t.Start
		d.disk.changes++
	}
}

// stopTest drops the test, if there is one. A response to its signal ends as at any release.
func (d *Device) stopTest(now unit.Instant) {
	if d.Testing() {
		if d.activated {
			d.release(now)
		}
		d.meter = d.test.real
		// Other homes are still restoring their load, so the calm begins only now.
		d.meter.lastLowOrUnknown, d.restSince = now, now
		d.notCalm = true
		d.restartWatch(d.watch.band)
	}
	d.hasTest = false
	d.test = nil
}

// testStart names the test that the device holds, or is zero.
func (d *Device) testStart() unit.UTC {
	if !d.hasTest {
		return 0
	}
	return d.test.Start
}
