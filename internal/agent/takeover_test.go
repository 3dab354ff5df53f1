package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"prearm/internal/agent/driver"
)

// A switched plant has a switch by which its owner has it charge, with no timer. Its driver can tell that command from ours.
type switched struct {
	mortal
	on *atomic.Bool
}

func (s switched) Read(ctx context.Context) (driver.State, error) {
	state, err := s.mortal.Read(ctx)
	if s.on.Load() {
		state.Draw, state.Held, state.Replaced, state.RevertIn = 4000, true, true, 0
	}
	return state, err
}

func (s switched) Release(ctx context.Context) error {
	s.on.Store(false)
	return s.mortal.Release(ctx)
}

// H3113.
func TestTheOwnersOwnCommandIsLeftAndPausesTheSchedule(t *testing.T) {
	inBubble(t, "with no timer", func(t *testing.T) {
		h := newSharedHome(t, 60)
		battery := switched{mortal{h.plant, h.home}, new(atomic.Bool)}
		h.startOn(battery, 200*ms)
		h.wish(-1000, time.Hour)
		h.pass(time.Minute + 300*ms)
		battery.on.Store(true)
		if h.pass(time.Minute); !battery.on.Load() {
			t.Fatal("the owner's command was cancelled")
		}
		battery.on.Store(false)
		h.pass(time.Minute)
		h.wantDraw(0, "once the owner has ended it")
		h.wantPage("GET", "/schedule", "left alone for 10 minutes")
		h.pass(9 * time.Minute)
		h.wantDraw(-1000, "later")
	})
}
