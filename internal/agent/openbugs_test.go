package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
)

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
