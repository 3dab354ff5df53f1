package agent

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// A blip is the home's battery behind a link that can refuse every read.
type blip struct {
	*home
	away atomic.Bool
}

func (l *blip) Read(ctx context.Context) (driver.State, error) {
	if l.away.Load() {
		return driver.State{}, errBroken
	}
	return l.home.Read(ctx)
}

// Promise 10.
func TestAGapInTheReadingsIsPaidOnlyIfTheResponseWentOn(t *testing.T) {
	for name, c := range map[string]struct {
		away        time.Duration
		cancelled   bool
		least, most time.Duration
	}{
		"it is held throughout": {away: 1500 * ms, least: 10_700 * ms, most: 11_100 * ms},
		"the owner cancels it":  {away: 1500 * ms, cancelled: true, least: 3700 * ms, most: 5 * time.Second},
		"the link stays away":   {away: 5 * time.Second, least: 3700 * ms, most: 5 * time.Second},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := newHome(t)
			link := &blip{home: h}
			h.startOn(link, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, 4*time.Second)
			link.away.Store(true)
			if c.cancelled {
				h.set(func(f *facts) { f.until = time.Time{} })
			}
			h.pass(c.away)
			link.away.Store(false)
			h.pass(6*time.Second - c.away)
			h.grid(calm, time.Minute)
			if r := h.now().reports; len(r) != 1 || r[0].Energy < share.For(c.least) || r[0].Energy > share.For(c.most) {
				t.Errorf("want %v to %v at %d W, got %+v", c.least, c.most, share, r)
			}
		})
	}
}

// longGap has the link to the equipment hang from 4 s into a dip of 10 s. It returns for how many seconds the
// report pays, how many it says were not measured, and for how many of the activation the battery delivered.
func longGap(t *testing.T, away time.Duration, meanwhile func(*facts)) (paid, unmeasured, given float64) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.hz = dip })
		for at := time.Duration(0); at < 30*time.Second; at += 10 * ms {
			h.set(func(f *facts) {
				f.mute = at >= 4*time.Second && at < 4*time.Second+away
				if at == 6*time.Second {
					meanwhile(f)
				}
				if at == 10*time.Second {
					f.hz = calm
				}
				if f.delivering() > 0 && at < 11100*ms {
					given += 0.01
				}
				if f.delivering() > 0 && at > 4*time.Second+away+2*time.Second {
					t.Fatalf("after a gap of %v it is still held at %v", away, at)
				}
			})
			h.pass(10 * ms)
		}
		reports := h.now().reports
		if len(reports) != 1 {
			t.Fatalf("after a gap of %v the reports are %+v", away, reports)
		}
		paid, unmeasured = reports[0].Energy.Joules()/float64(share), reports[0].Notes.Unmeasured.Seconds()
	})
	return paid, unmeasured, given
}

// Promises 7 and 10.
func TestALongGapIsPaidOnlyIfTheEquipmentIsFoundStillHeld(t *testing.T) {
	for name, meanwhile := range map[string]func(*facts){
		"it stays held":          func(*facts) {},
		"the owner cancels":      func(f *facts) { f.until = time.Time{} },
		"another holds it, long": func(f *facts) { f.until, f.setpoint = time.Now().Add(20*time.Second), 0 },
	} {
		for away := 4 * time.Second; away < 14*time.Second; away += 370 * ms {
			paid, unmeasured, given := longGap(t, away, meanwhile)
			// The release is read 7.05 to 7.1 s into the gap. A reading counts for 0.4 s, and a read that hangs outlasts the gap.
			if gap := min(away, 7050*ms).Seconds(); unmeasured < gap-0.4 || unmeasured > gap+commandTimeout.Seconds() {
				t.Errorf("%s, in a gap of %v: %.1f s are unmeasured", name, away, unmeasured)
			}
			// The last renewal was 3 s into the dip.
			if seen := name == "it stays held" && away < 7500*ms; paid > given+0.1 || seen && paid < 0.98*given {
				t.Errorf("%s, in a gap of %v: %.1f s are paid for %.1f", name, away, paid, given)
			}
		}
	}
}

// Promise 10. Equipment that was taken back gives the same readings. So what was
// read is paid, and all of the rest, and no more, is said to be unmeasured.
func TestAGapThatOutlastsTheRevertTimerIsUnmeasured(t *testing.T) {
	if paid, unmeasured, given := longGap(t, 15*time.Second, func(*facts) {}); paid < 3.7 || math.Abs((paid+unmeasured)/given-1) > 0.02 {
		t.Errorf("%.1f s are paid and %.1f s unmeasured, for %.1f", paid, unmeasured, given)
	}
}

// gapAfterTheCommand plays a dip in which the link is away for the 1.5 s after the response's command.
func gapAfterTheCommand(h *home) checkin.Report {
	for h.grid(dip, 0); h.now().setpoint == 0; {
		h.pass(10 * ms)
	}
	synctest.Wait() // a read that is due at this very instant comes first
	h.set(func(f *facts) { f.mute = true })
	h.pass(1500 * ms)
	h.set(func(f *facts) { f.mute = false })
	h.pass(8500 * ms)
	h.grid(calm, time.Minute)
	return h.now().reports[0]
}

// Promise 10.
func TestAGapThatBeginsBeforeAReadingShowsTheResponseIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if r, given := gapAfterTheCommand(armedHome(t)), share.For(11*time.Second); r.Energy < given*98/100 || r.Energy > given {
			t.Errorf("%d was reported for %d", r.Energy, given)
		}
	})
}

// A cutAtCommand loses its link for 1.5 s as it accepts its first command, so not even the read that follows is answered.
type cutAtCommand struct {
	*home
	once sync.Once
}

func (c *cutAtCommand) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	err := c.home.Hold(ctx, draw, revert)
	c.once.Do(func() {
		c.set(func(f *facts) { f.mute = true })
		time.AfterFunc(1500*ms, func() { c.set(func(f *facts) { f.mute = false }) })
	})
	return err
}

// Promise 10. The dip comes at each tenth of the second between two readings.
func TestAGapThatBeginsAsTheCommandIsAcceptedIsPaid(t *testing.T) {
	for phase := time.Duration(0); phase < idlePollInterval; phase += 100 * ms {
		inBubble(t, phase.String(), func(t *testing.T) {
			h := newHome(t)
			h.startOn(&cutAtCommand{home: h}, 200*ms)
			h.pass(10*time.Second + phase + 25*ms)
			for h.grid(dip, 0); h.now().setpoint == 0; {
				h.pass(10 * ms)
			}
			h.pass(10 * time.Second)
			h.grid(calm, time.Minute)
			if r, given := h.now().reports[0], share.For(11*time.Second); r.Energy < given*98/100 {
				t.Errorf("%d was reported for %d", r.Energy, given)
			}
		})
	}
}

// Promise 10. Equipment that obeyed at once gives the same readings.
func TestWhatIsPaidForAGapIsAssumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.lag = 1400 * ms })
		if r, given := gapAfterTheCommand(h), share.For(9700*ms); r.Energy-r.Notes.Assumed > given*102/100 || r.Notes.Assumed > share.For(1500*ms+commandTimeout) {
			t.Errorf("%d was reported for %d, and %d assumed", r.Energy, given, r.Notes.Assumed)
		}
	})
}

// Promise 10. The agent has given the response up, but cannot tell the equipment so.
func TestAGapOfOverThreeSecondsIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 4*time.Second)
		h.set(func(f *facts) { f.mute = true })
		h.pass(5 * time.Second)
		h.wantDelivering(share, "in the gap")
		h.set(func(f *facts) { f.mute = false })
		h.grid(calm, time.Minute)
		if r, given := h.now().reports[0], share.For(8800*ms); r.Energy < given*98/100 {
			t.Errorf("%d was reported for %d", r.Energy, given)
		}
	})
}

// Promise 10. At the release, no reading has shown whether the equipment was still held.
func TestAGapThatCoversTheReleaseIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		link := &blip{home: h}
		h.startOn(link, 200*ms)
		h.pass(10 * time.Second)
		h.grid(dip, 9*time.Second)
		link.away.Store(true)
		h.pass(time.Second)
		h.grid(calm, 1500*ms)
		link.away.Store(false)
		h.pass(time.Minute)
		if r, given := h.now().reports[0], share.For(10_900*ms); r.Energy < given*98/100 {
			t.Errorf("%d was reported for %d", r.Energy, given)
		}
	})
}
