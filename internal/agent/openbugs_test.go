package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
)

// wantPaidFor checks that the home's one report is within 2% of its share for a time.
func (h *home) wantPaidFor(d time.Duration) {
	h.t.Helper()
	switch paid, given := h.now().reports[0].Energy, share.For(d); {
	case paid > given*102/100:
		h.t.Errorf("too much is paid: %d for %d", paid, given)
	case paid < given*98/100:
		h.t.Errorf("too little is paid: %d for %d", paid, given)
	}
}

// A leaving load wants no power once the home is vacant, so its draw is no longer a response.
type leaving struct{ *home }

func (l leaving) Read(ctx context.Context) (driver.State, error) {
	s, err := l.home.Read(ctx)
	s.Idle = s.Vacant
	return s, err
}

// Promise 10. It leaves a short dip, at four moments between two readings.
func TestALoadIsPaidOnlyUntilItLeaves(t *testing.T) {
	if known.Bug(t, "K16", "too much is paid") {
		return
	}
	for stays := 2010 * ms; stays < 3*time.Second; stays += 250 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.startOn(leaving{h}, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, stays)
			given := time.Since(h.now().from) - h.now().lag
			h.set(func(f *facts) { f.vacant = true })
			h.pass(5 * time.Second)
			h.grid(calm, time.Minute)
			h.wantPaidFor(given)
		})
	}
}

// Promise 10. The link comes back only after the equipment's own timer has ended the response.
func TestDeliveryIsPaidInAGapThatNoReadingEnds(t *testing.T) {
	if known.Bug(t, "H55", "s are paid for") {
		return
	}
	if paid, _, given := longGap(t, 15*time.Second, func(*facts) {}); paid < 0.98*given {
		t.Errorf("%.1f s are paid for %.1f", paid, given)
	}
}

// A lateMeter shows a response only 1.2 s after the battery has given it.
type lateMeter struct{ *home }

func (m lateMeter) Read(ctx context.Context) (driver.State, error) {
	s, err := m.home.Read(ctx)
	seen := m.now()
	seen.lag += 1200 * ms
	s.Draw = -seen.delivering()
	return s, err
}

// Line 271 withdraws only equipment that was late. This meter has become late since the probe.
func TestALateMeterDoesNotTakeSoundEquipmentOffOffer(t *testing.T) {
	if known.Bug(t, "H90", "a sound battery offers") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.startOn(lateMeter{h}, 200*ms)
		h.pass(10 * time.Second)
		h.grid(dip, 5*time.Second)
		if h.grid(calm, time.Minute); h.status().Offer != rating {
			t.Errorf("a sound battery offers %d W: %q", h.status().Offer, h.status().Notes)
		}
	})
}
