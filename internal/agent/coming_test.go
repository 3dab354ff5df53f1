package agent

import (
	"strings"
	"testing"
	"time"
)

func TestAComingSale(t *testing.T) {
	inBubble(t, "has a battery that its schedule has emptied charge in time", func(t *testing.T) {
		h := newSharedHome(t, 20).start()
		h.wish(-rating, 24*time.Hour)
		h.pass(20 * time.Minute)
		if s := h.status(); s.Mode == Armed {
			t.Fatalf("it is armed with %.0f%%", h.plant.percent())
		}
		h.set(func(f *facts) { f.sale = time.Now().Add(45 * time.Minute) })
		h.pass(10 * time.Minute)
		if draw := h.plant.draw(); draw <= 0 || draw > share {
			t.Errorf("it gets ready at %d W", draw)
		}
		if notes := h.status().Sharing.Notes; len(notes) != 1 || !strings.Contains(notes[0], "charging beyond your wish") {
			t.Errorf("the owner is told %q", notes)
		}
		h.pass(35 * time.Minute)
		if s := h.status(); s.Mode != Armed {
			t.Errorf("with %.0f%% it is not armed: %+v", h.plant.percent(), s)
		}
		h.wish(rating/2, time.Hour)
		if h.pass(time.Second); len(h.status().Sharing.Notes) != 0 {
			t.Errorf("an owner who wishes to charge is told %q", h.status().Sharing.Notes)
		}
	})
}
