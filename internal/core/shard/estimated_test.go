package shard_test

import (
	"testing"
	"time"

	"prearm/internal/core/availability"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// The home left ten minutes before it was disowned.
func TestDisowningAHomeThatMovedBeforeTheUpgradeIsSaidToBeEstimated(t *testing.T) {
	for _, old := range []bool{false, true} {
		w := armed(t, 1, static, 60)
		r, mover := w.regions[0], w.putFirst(func(h *home) bool { return h.plan.Curve.Watts > 0 })
		if w.release(r, 1); old {
			r.ForgetDepartures()
		}
		estimated := func() bool {
			floors := r.Availability(availability.Query{To: unit.LastUTC, Clocks: timeline.Evidence{TrustWall: true}})
			return availability.SumFloors(availability.Query{From: floors[0].From, To: floors[0].From}, nil, floors)[0].Estimated
		}
		w.run(10 * time.Minute)
		before := estimated()
		w.commit(r, shard.Entry{Order: &directive.Order{Former: []checkin.DeviceID{mover.ID}}})
		if before || estimated() != old {
			t.Errorf("with its departure forgotten (%v), the half hour is estimated before the disowning (%v), and after it (%v)", old, before, estimated())
		}
	}
}
