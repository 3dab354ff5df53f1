package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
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

// A leaving load draws the home's share unless it is held. It wants no power once the home is vacant, so its draw is no longer a response.
type leaving struct{ *home }

func (l leaving) Read(ctx context.Context) (driver.State, error) {
	s, err := l.home.Read(ctx)
	s.Draw, s.Idle, s.Stored, s.Capacity = share, s.Vacant, 0, 0
	if f := l.now(); s.Vacant || s.Held && time.Since(f.from) >= f.lag {
		s.Draw = 0
	}
	return s, err
}

// Promise 10. It leaves a short dip, at four moments between two readings. No reading shows when, so what is paid for it is in assumed_j.
func TestWhatALoadIsPaidAfterItLeavesIsSaidToBeAssumed(t *testing.T) {
	for stays := 2010 * ms; stays < 3*time.Second; stays += 250 * ms {
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			h.startAs(checkin.EVCharger, leaving{h}, 200*ms)
			h.pass(10 * time.Second)
			h.grid(dip, stays)
			given := share.For(time.Since(h.now().from) - h.now().lag)
			h.set(func(f *facts) { f.vacant = true })
			h.pass(5 * time.Second)
			h.grid(calm, time.Minute)
			r := h.now().reports[0]
			if over := r.Energy - given; r.Energy < given*98/100 || over > share.For(heldPollInterval) || r.Notes.Assumed < r.Energy*999/1000 {
				t.Errorf("for %d it is paid %d, of which %d is said to be assumed", given, r.Energy, r.Notes.Assumed)
			}
		})
	}
}

// Promise 10. The link comes back only after the equipment's own timer has ended the response. One that was taken
// back gives the same readings, so what is not paid is in unmeasured_ms.
func TestDeliveryThatIsUnpaidInAGapIsSaidToBeUnmeasured(t *testing.T) {
	for name, meanwhile := range map[string]func(*facts){"it stays held": func(*facts) {}, "the owner cancels": func(f *facts) { f.until = time.Time{} }} {
		if paid, unmeasured, given := longGap(t, 15*time.Second, meanwhile); paid > given || paid+unmeasured < 0.98*given {
			t.Errorf("%s: %.1f s are paid and %.1f s unmeasured, for %.1f", name, paid, unmeasured, given)
		}
	}
}

// Promise 10.
func TestAReportSaysHowOldItsBaselineIsAndThatTheSunMovesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.meterLag = 300 * ms
		var read time.Time
		battery := &glitchy{home: h, spoil: func(s *driver.State) {
			if s.Solar = true; !s.Held {
				h.set(func(*facts) { read = time.Now() })
			}
		}}
		battery.left.Store(1 << 30)
		h.startOn(battery, 200*ms)
		h.pass(10*time.Second + 500*ms)
		h.grid(dip, 5*time.Second)
		var want time.Duration
		h.set(func(f *facts) { want = f.from.Sub(read) + f.meterLag })
		h.grid(calm, time.Minute)
		if n := h.now().reports[0].Notes; !n.Solar || n.BaselineAge != want {
			t.Errorf("its baseline is %v old, and its notes are %+v", want, n)
		}
	})
}
