package agent

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// A laggard is a battery whose power follows the end of a command after a lag, as it follows the start.
type laggard struct {
	*home
	lag time.Duration
}

func (b laggard) Read(ctx context.Context) (driver.State, error) {
	s, err := b.home.Read(ctx)
	if f := b.now(); !s.Held && time.Since(f.until) < b.lag {
		s.Draw = -f.setpoint
	}
	return s, err
}

// The agent ends in a long dip, and is started again. It then owes its fallback, and no more.
func TestARestartInADipGivesOnlyTheFallback(t *testing.T) {
	restart := func(how string, end func(*home), after time.Duration) {
		inBubble(t, fmt.Sprint(after, " after a ", how), func(t *testing.T) {
			h := newHome(t)
			battery := laggard{h, 300 * ms}
			h.startOn(battery, 400*ms)
			h.pass(10 * time.Second)
			h.grid(dip, 5*time.Second)
			h.wantDelivering(share, "before the restart")
			end(h)
			h.pass(after)
			h.startOn(battery, 400*ms)
			h.pass(time.Minute)
			h.wantDelivering(fallback, "a minute later")
		})
	}
	for after := time.Duration(0); after < revertTimeout; after += 200 * ms {
		restart("kill", (*home).kill, after)
	}
	for after := time.Duration(0); after < 500*ms; after += 100 * ms {
		restart("stop", func(h *home) { h.stop() }, after)
	}
}

// A rampingBattery's own controller takes over gradually, once a command has ended.
type rampingBattery struct {
	*home
	perSecond float64 // watts
}

func (b rampingBattery) Read(ctx context.Context) (driver.State, error) {
	s, err := b.home.Read(ctx)
	if f := b.now(); !s.Held {
		s.Draw = -unit.Watts(max(float64(f.setpoint)-b.perSecond*time.Since(f.until).Seconds(), 0))
	}
	return s, err
}

// Promise 4. The slowest ramp takes 4 s, which the probe only just accepts.
func TestARestartInADipTakesNoBaselineFromARamp(t *testing.T) {
	for how, end := range map[string]func(*home){
		"a stop":                 func(h *home) { h.stop() },
		"a kill":                 (*home).kill,
		"a stop and a short run": func(h *home) { h.stop(); h.startOn(h.agent.equipment, 400*ms); h.pass(time.Second); h.stop() },
	} {
		for _, perSecond := range []float64{750, 2200} {
			for after := time.Duration(0); after < 15*time.Second; after += 700 * ms {
				synctest.Test(t, func(t *testing.T) {
					h := newHome(t)
					battery := rampingBattery{h, perSecond}
					h.startOn(battery, 400*ms)
					h.pass(10 * time.Second)
					h.grid(dip, 4*time.Second)
					end(h)
					h.pass(after)
					h.startOn(battery, 400*ms)
					h.pass(8 * time.Second)
					h.wantDelivering(fallback, fmt.Sprintf("at %g W/s, started %v after %s,", perSecond, after, how))
				})
			}
		}
	}
}

// Promise 10.
func TestAnAgentThatIsStoppedReportsTheWayBack(t *testing.T) {
	for _, perSecond := range []float64{750, 2200, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.startOn(rampingBattery{h, perSecond}, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, 4*time.Second)
			stopped := time.Now()
			h.stop()
			f, wayBack := h.now(), time.Duration(float64(share)/perSecond*float64(time.Second))
			if f.until.Sub(stopped) > 10*ms || time.Since(stopped) > wayBack+200*ms {
				t.Errorf("at %g W/s it was handed back after %v, and the stop took %v", perSecond, f.until.Sub(stopped), time.Since(stopped))
			}
			h.grid(calm, 20*time.Second)
			h.start()
			h.pass(10 * time.Second)
			given := share.For(stopped.Sub(f.from) - f.lag + wayBack/2)
			if r := h.now().reports; len(r) != 1 || r[0].Energy < given*98/100 || r[0].Energy > given*102/100 {
				t.Errorf("at %g W/s it gave %d, and reports %+v", perSecond, given, r)
			}
		})
	}
}

func TestAStopEndsThoughTheDrawNeverComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.startOn(rampingBattery{h, 1}, 200*ms)
		h.pass(10 * time.Second)
		h.grid(dip, 4*time.Second)
		stopped := time.Now()
		if h.stop(); time.Since(stopped) > resumeTimeout+200*ms {
			t.Errorf("it took %v", time.Since(stopped))
		}
	})
}

// A restless battery follows a home whose demand is never the same for two readings.
type restless struct {
	*home
	reads unit.Watts
}

func (b *restless) Read(ctx context.Context) (driver.State, error) {
	s, err := b.home.Read(ctx)
	b.reads++
	s.Draw += b.reads % 2 * 500
	return s, err
}

func TestADrawThatNeverRestsIsOfferedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.handedBack = time.Now()
		h.startOn(&restless{home: h}, 200*ms)
		if h.pass(returnTimeout + 2*time.Second); h.status().Offer == 0 {
			t.Errorf("status %+v", h.status())
		}
	})
}

// Promise 7. Nothing else would keep that command to the owner's limits.
func TestWhatADeadAgentHeldIsHandedBackByTheNext(t *testing.T) {
	inBubble(t, "so that an opt-out is obeyed", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 5*time.Second)
		h.kill()
		h.start()
		_, _ = h.agent.ask(t.Context(), h.agent.opt(true))
		h.pass(time.Second)
		h.wantDelivering(0, "a second after the opt-out")
	})
	for name, end := range map[string]func(*home){
		"a clean stop":       func(h *home) { h.stop() },
		"a kill, 2 s since":  func(h *home) { h.kill(); h.pass(2 * time.Second) },
		"a kill, long since": func(h *home) { h.kill(); h.pass(15 * time.Second) },
	} {
		inBubble(t, "but not another's command after "+name, func(t *testing.T) {
			h := armedHome(t)
			h.grid(dip, 5*time.Second)
			end(h)
			h.set(func(f *facts) { f.setpoint, f.until = 1000, time.Now().Add(revertTimeout) })
			h.start()
			h.pass(revertTimeout - time.Second)
			h.wantDelivering(1000, "under the other controller's command")
		})
	}
}

func TestAFolderKnowsWhenTheEquipmentWasLastHeld(t *testing.T) {
	dir := folder(t.TempDir())
	dir.markHolding(true)
	old := time.Now().Add(-24 * time.Hour)
	if err := os.Chtimes(dir.path(heldFile), old, old); err != nil {
		t.Fatal(err)
	}
	if dir.markHolding(true); time.Since(dir.lastHeld()) > time.Hour {
		t.Errorf("after a renewal it says %v", dir.lastHeld())
	}
	if dir.markHolding(false); !dir.lastHeld().IsZero() || time.Since(dir.handedBack()) > time.Hour {
		t.Errorf("after a release it says %v and %v", dir.lastHeld(), dir.handedBack())
	}
}
