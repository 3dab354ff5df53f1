package agent

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/internal/sys/known"
)

// A deaf plant draws nothing under a command of less than 200 W.
type deaf struct{ *plant }

func (d deaf) Read(ctx context.Context) (driver.State, error) {
	s, err := d.plant.Read(ctx)
	if abs(s.Draw) < 200 {
		s.Draw = 0
	}
	return s, err
}

func TestACommandTooSmallToFollowEndsTheOfferOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSharedHome(t, 60)
		h.startOn(deaf{h.plant}, 200*ms)
		h.pass(10 * time.Second)
		h.wish(-180, time.Hour)
		h.pass(time.Minute)
		h.wish(-600, time.Hour)
		if h.pass(2 * time.Minute); h.status().Offer < share {
			t.Errorf("two minutes after it followed again it offers %d W", h.status().Offer)
		}
	})
}

func TestAWishThatWaitsIsNotPutDownToASale(t *testing.T) {
	if known.Bug(t, "H5503", "with nothing booked, the owner is told") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		h := newSharedHome(t, 60).start()
		h.wish(1000, time.Hour)
		h.pass(time.Minute)
		h.grid(dip, 2*time.Second)
		h.wish(-1000, time.Hour)
		h.pass(2 * time.Second)
		if notes := strings.Join(h.status().Sharing.Notes, "; "); strings.Contains(notes, "has sold") {
			t.Errorf("with nothing booked, the owner is told: %s", notes)
		}
	})
}
