package agent

import (
	"testing"
	"time"

	"prearm/protocol/checkin"
)

func TestTheClusterIsToldWhyNothingIsOffered(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*facts)
		want    checkin.Reason
	}{
		"no trouble":         {func(*facts) {}, 0},
		"an empty battery":   {func(f *facts) { f.stored = 0 }, checkin.Empty},
		"a mute inverter":    {func(f *facts) { f.mute = true }, checkin.EquipmentFault},
		"another controller": {func(f *facts) { f.until = time.Now().Add(time.Hour) }, checkin.Controlled},
		"a dead sensor":      {func(f *facts) { f.sensorDead = true }, checkin.NoReadings},
	} {
		inBubble(t, name, func(t *testing.T) {
			h := armedHome(t)
			h.set(c.trouble)
			h.pass(time.Minute)
			if q := h.now().last; q.Status.Reason != c.want || (q.Offer == 0) != (c.want != 0) {
				t.Errorf("it offers %d W, with the reason %d", q.Offer, q.Status.Reason)
			}
		})
	}
}

func TestEquipmentThatHasJustBeenProbedIsNotCalledFaulty(t *testing.T) {
	inBubble(t, "probed", func(t *testing.T) {
		h := newHome(t)
		h.handedBack = time.Now()
		for h.start(); h.now().last.Number == 0; {
			h.pass(10 * ms)
		}
		if q := h.now().last; q.Status.Reason != checkin.Settling {
			t.Errorf("it offers %d W, with the reason %d", q.Offer, q.Status.Reason)
		}
	})
}
