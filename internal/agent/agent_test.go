package agent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	dip  unit.Millihertz = 49_400
	calm                 = plan.Nominal
	ms                   = time.Millisecond
)

func inBubble(t *testing.T, name string, story func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, story) })
}

func (h *home) wantNote(part string) {
	h.t.Helper()
	if notes := h.status().Notes; !slices.ContainsFunc(notes, func(n string) bool { return strings.Contains(n, part) }) {
		h.t.Errorf("the owner is told %q, and nothing of %q", notes, part)
	}
}

// wantReport checks that the cluster has exactly one, which says that about w was delivered for d.
func (h *home) wantReport(w unit.Watts, d, slack time.Duration) {
	h.t.Helper()
	reports := h.now().reports
	if len(reports) != 1 || reports[0].Energy < w.For(d-slack) || reports[0].Energy > w.For(d) || reports[0].Crossing == 0 {
		h.t.Errorf("want one dated report of %d W for %v, got %+v", w, d, reports)
	}
}

func TestADip(t *testing.T) {
	inBubble(t, "is answered, held, reported and handed back", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 300*ms)
		h.wantDelivering(share, "0.3 s into the dip")
		for range 600 {
			h.pass(100 * ms)
			h.wantDelivering(share, "long after the first revert timer")
		}
		if s := h.status(); s.Mode != Responding || s.Delivering != share || (s.ID.SustainEnd(15*time.Minute)-time.Until(s.Until)).Round(time.Second) != time.Minute {
			t.Errorf("status %+v", s)
		}
		h.grid(calm, 1500*ms)
		h.wantReport(share, 61500*ms, time.Second)
		h.pass(plan.RestoreWindow)
		h.wantDelivering(0, "after the restore window")
	})
	inBubble(t, "is reported as the equipment delivered it, not as it was asked", func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.most = 1000 })
		h.grid(dip, 10*time.Second)
		h.grid(calm, 2*time.Second)
		h.wantReport(1000, 11*time.Second, time.Second)
	})
	for seconds := range 20 { // so that the network returns at every stage of a request's life
		inBubble(t, "with no network since boot gets the fallback, and a date later", func(t *testing.T) {
			h := newHome(t)
			h.noUDP, h.noHTTPS = true, true
			h.start()
			h.pass(time.Second)
			crossed := time.Now()
			h.grid(dip, 10*time.Second)
			h.wantDelivering(fallback, "with no plan")
			h.grid(calm, time.Minute+time.Duration(seconds)*time.Second)
			h.set(func(f *facts) { f.noUDP = false })
			h.pass(15 * time.Second)
			h.wantReport(fallback, 10*time.Second, time.Second)
			if r := h.now().reports[0]; !r.OnFallback() || r.Crossing.Time().Sub(crossed).Abs() > 200*ms {
				t.Errorf("crossed at %v, reported %+v", crossed, r)
			}
		})
	}
}

func TestAnAgentThatEnds(t *testing.T) {
	inBubble(t, "by a kill leaves the equipment to its timer, and reports after a restart", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 30*time.Second)
		h.kill()
		h.grid(calm, revertTimeout)
		h.wantDelivering(0, "a revert timer after the kill")
		h.start()
		h.pass(5 * time.Second)
		h.wantReport(share, 30*time.Second, time.Second)
	})
	for seconds := range 20 {
		inBubble(t, "by a kill has its checkpoints, whenever a renewal fell", func(t *testing.T) {
			h := armedHome(t)
			h.pass(time.Duration(seconds) * time.Second)
			h.grid(dip, 4500*ms)
			h.kill()
			h.grid(calm, revertTimeout)
			h.start()
			h.pass(5 * time.Second)
			if reports := h.now().reports; len(reports) != 1 || reports[0].Duration < 4*time.Second {
				t.Errorf("want the checkpoint at 4 s, got %+v", reports)
			}
		})
	}
	inBubble(t, "by a kill states as unmeasured the time for which its equipment may have stayed held", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 4500*ms)
		h.kill()
		h.grid(calm, revertTimeout)
		h.start()
		h.pass(5 * time.Second)
		if r := h.now().reports; len(r) != 1 || r[0].Notes.Unmeasured < revertTimeout || r[0].Notes.Unmeasured > revertTimeout+2*timerSlack {
			t.Errorf("want about a revert timer, got %+v", r)
		}
	})
	inBubble(t, "when asked hands back at once", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 30*time.Second)
		h.stop()
		h.grid(calm, 0)
		h.start()
		h.wantDelivering(0, "once stopped")
		h.pass(5 * time.Second)
		h.wantReport(share, 30*time.Second, 2*idlePollInterval)
	})
	inBubble(t, "at any instant loses no report that was due", func(t *testing.T) {
		h, dice := armedHome(t), rand.New(rand.NewPCG(1, 2))
		for round := range 100 {
			h.set(func(f *facts) { f.reports = f.reports[max(len(f.reports)-1, 0):] })
			before := len(h.now().reports)
			h.grid(dip, 1500*ms)
			h.grid(calm, time.Duration(round*15+dice.IntN(15))*ms) // through the release, the write, the report and the grant
			h.kill()
			h.start()
			h.pass(revertTimeout + 25*time.Second)
			if got := len(h.now().reports) - before; got != 1 {
				t.Fatalf("round %d: %d reports of one activation", round, got)
			}
		}
	})
}

func TestTheOfferIsWithdrawn(t *testing.T) {
	for _, c := range []struct {
		name   string
		fault  func(*facts)
		within time.Duration
		note   string
	}{
		{"by a dead sensor", func(f *facts) { f.sensorDead = true }, time.Second, "sensor: broken"},
		{"by a sensor that slows to 3 Hz", func(f *facts) { f.poll = 333 * ms }, time.Second, "late"},
		{"by a stuck sensor", func(f *facts) { f.sensorStuck = true }, 5*time.Minute + 2*time.Second, "stuck"},
		{"by silent equipment", func(f *facts) { f.mute = true }, idlePollInterval + commandTimeout + 50*ms, "equipment: "},
		{"by another controller", func(f *facts) { f.until = time.Now().Add(time.Hour) }, idlePollInterval + 50*ms, "something else"},
		{"at the owner's reserve", func(f *facts) { f.stored = 2000 * driver.WattHour }, idlePollInterval + 50*ms, "reserve"},
	} {
		inBubble(t, c.name, func(t *testing.T) {
			h := armedHome(t)
			sound := h.now()
			h.set(c.fault)
			h.pass(c.within)
			if offer := h.now().last.Offer; offer != 0 {
				t.Errorf("the cluster still has an offer of %d W", offer)
			}
			h.wantNote(c.note)

			h.set(func(f *facts) {
				f.sensorDead, f.sensorStuck, f.mute, f.poll, f.until, f.stored = false, false, false, sound.poll, sound.until, sound.stored
			})
			h.pass(lease / 2)
			if s := h.status(); s.Mode != Armed || len(s.Notes) > 0 || h.now().commands > 0 {
				t.Errorf("once mended: %+v, after %d commands", s, h.now().commands)
			}
		})
	}
}

func TestAResponseEndsEarly(t *testing.T) {
	for name, fault := range map[string]func(*facts){
		"at the owner's reserve":          func(f *facts) { f.stored = 2010 * driver.WattHour },
		"if the owner cancels it by hand": func(f *facts) { f.until = time.Time{} },
		"if the equipment shows no timer": func(f *facts) { f.hidesTimer = true },
	} {
		inBubble(t, name, func(t *testing.T) {
			h := armedHome(t)
			h.grid(dip, 5*time.Second)
			h.set(fault)
			h.pass(idlePollInterval + 50*ms)
			for range 300 {
				h.wantDelivering(0, "for the rest of the dip")
				h.pass(100 * ms)
			}
		})
	}
	inBubble(t, "but not for one lost answer", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, 5*time.Second)
		h.set(func(f *facts) { f.mute = true })
		h.pass(idlePollInterval)
		h.set(func(f *facts) { f.mute = false })
		h.pass(20 * time.Second)
		h.wantDelivering(share, "after a hiccup")
	})
}

func TestADisk(t *testing.T) {
	inBubble(t, "that fails leaves the device on its fallback", func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.diskDead = true })
		h.pass(3 * lease)
		h.wantNote("disk")
		h.grid(dip, 10*time.Second)
		h.wantDelivering(fallback, "with no disk")
		h.grid(calm, time.Minute)
		h.set(func(f *facts) { f.diskDead = false })
		h.pass(5 * time.Second)
		h.wantReport(fallback, 10*time.Second, time.Second)
	})
	inBubble(t, "that hangs for good costs no report", func(t *testing.T) {
		h, hung := armedHome(t), make(chan struct{})
		defer close(hung)
		h.set(func(f *facts) { f.diskHung = hung })
		h.grid(dip, 10*time.Second)
		h.grid(calm, 2*lease)
		h.wantReport(share, 11*time.Second, time.Second)
	})
	inBubble(t, "that hangs does not delay a response", func(t *testing.T) {
		h, hung := armedHome(t), make(chan struct{})
		defer close(hung)
		h.set(func(f *facts) { f.diskHung = hung })
		h.pass(lease / 2)
		h.grid(dip, 300*ms)
		h.wantDelivering(share, "with the disk hung")
	})
	inBubble(t, "is written once a renewal, and not at all in an outage", func(t *testing.T) {
		h := armedHome(t)
		before := h.now().writes
		h.pass(20 * time.Minute)
		h.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true })
		h.pass(20 * time.Minute)
		if n := h.now().writes - before; n < 59 || n > 60 {
			t.Errorf("%d writes for 60 renewals", n)
		}
	})
}

// The battery is still giving its share when the next dip begins, so its draw is no baseline.
func TestAHandBackThatIsSlowToReachTheEquipment(t *testing.T) {
	for after := time.Duration(0); after < 900*ms; after += 100 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := armedHome(t)
			h.set(func(f *facts) { f.linkDelay, f.releaseLag = 500*ms, f.lag })
			h.grid(dip, 3*time.Second)
			h.grid(calm, 1500*ms)
			h.pass(time.Until(h.status().Until) + after)
			h.grid(dip, 3*time.Second)
			h.wantDelivering(share, fmt.Sprintf("in a dip %v after the hand-back", after))
		})
	}
}

func TestAHomeWithARoundTripOf30Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.slowness = 30 * time.Second
		h.start()
		h.pass(4 * time.Minute)
		h.grid(dip, 10*time.Second)
		h.wantDelivering(share, "in the dip")
		h.grid(calm, 90*time.Second)
		h.wantReport(share, 11*time.Second, time.Second)
	})
}

func TestHTTPS(t *testing.T) {
	inBubble(t, "is not woken by an election", func(t *testing.T) {
		h := armedHome(t)
		for range 20 {
			h.set(func(f *facts) { f.noUDP = true })
			h.pass(3 * time.Second)
			h.set(func(f *facts) { f.noUDP = false })
			h.pass(8 * time.Second)
		}
		if n := h.now().posts; n > 0 {
			t.Errorf("%d posts", n)
		}
	})
	inBubble(t, "carries everything while UDP is blocked, and nothing after", func(t *testing.T) {
		h := newHome(t)
		h.noUDP = true
		h.start()
		h.pass(3 * lease)
		if s := h.status(); s.Mode != Armed || !s.HTTPS {
			t.Fatalf("status %+v", s)
		}
		h.grid(dip, 10*time.Second)
		h.grid(calm, 1300*ms)
		h.wantReport(share, 11200*ms, time.Second)

		h.set(func(f *facts) { f.noUDP = false })
		h.pass(lease)
		posts := h.now().posts
		h.pass(lease)
		if h.now().posts != posts || h.status().HTTPS {
			t.Error("still on HTTPS")
		}
	})
}
