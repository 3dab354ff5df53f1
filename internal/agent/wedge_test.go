package agent

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/checkin/checkintest"
)

// Whatever a stolen node has said, the agent can start from its state file. The true cluster then arms it
// and saves its reports, within two leases.
func FuzzNoReplySpoilsTheStateFile(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dir := folder(t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			h := newHome(t)
			steps, replies := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			h.lie = func(q *checkin.Request) checkin.Reply { return checkintest.HostileReply(replies, q) }
			h.start()
			for range 8 {
				h.grid(calm, time.Duration(1+steps.IntN(45))*time.Second)
				h.grid(dip, time.Duration(steps.IntN(3))*time.Second)
				if steps.IntN(2) == 0 {
					h.restartFrom(dir)
				}
			}
			h.set(func(f *facts) { f.lie = nil })
			h.grid(calm, 2*lease)
			if last := h.now().last; h.status().Mode != Armed || last.Curve.Watts != share || len(h.stateIn(dir).Reports) > 0 {
				t.Errorf("its status is %+v, and its last request %+v", h.status(), last)
			}
		})
	})
}

// restartFrom cuts the power, and starts the agent from what a real state file then gives.
func (h *home) restartFrom(dir folder) {
	h.kill()
	state := h.stateIn(dir)
	h.set(func(f *facts) { f.disk = state.Append(nil) })
	h.start()
}

// stateIn writes the agent's last state to a folder, and reads it as the next start would.
func (h *home) stateIn(dir folder) device.State {
	ring, _, err := dir.openState(enrolled.ID)
	if err != nil {
		h.t.Fatal(err)
	}
	if err := errors.Join(ring.Save(h.now().disk), ring.Close()); err != nil {
		h.t.Fatal(err)
	}
	ring, state, err := dir.openState(enrolled.ID)
	if err != nil {
		h.t.Fatal(err)
	}
	if err := ring.Close(); err != nil {
		h.t.Fatal(err)
	}
	return state
}
