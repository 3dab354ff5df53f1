package apiserver_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// Line 24. Every home checks in throughout, and none has seen a dip.
func TestAStolenMeterTokenInventsNoEvent(t *testing.T) {
	if known.Bug(t, "S10", "the invented dip is an event") {
		return
	}
	inWorld(t, 5, func(w *world) {
		homes, thief := w.armedFleet(), w.token("stolen", "meter")
		from := time.Now()
		w.live(homes, 30*time.Second)
		_ = thief.PostMeter(w.ctx, recording(from, slices.Concat(steady(50, 5), steady(49.5, 5), steady(50, 15))...)) // it may be refused
		w.live(homes, 30*time.Second)
		if events := must(w.Events(w.ctx)); len(events) > 0 {
			w.Errorf("the invented dip is an event: %+v", events)
		}
	})
}

// Line 66: no token can do what cannot be undone.
func TestTagsThatAStolenTokenReplacedCanBeFoundAgain(t *testing.T) {
	if known.Bug(t, "K39", "neither the home nor the audit log") {
		return
	}
	inWorld(t, 5, func(w *world) {
		const tag = "high-street-7"
		id := w.homes("north", 1)[0].ID
		w.ok(w.Tag(w.ctx, []checkin.DeviceID{id}, []string{tag}))
		isShown := func() bool { return strings.Contains(string(must(json.Marshal(must(w.Device(w.ctx, id))))), tag) }
		if !isShown() {
			w.Fatal("the home was never tagged")
		}
		w.ok(w.token("stolen", "administer").Tag(w.ctx, []checkin.DeviceID{id}, []string{"junk"}))
		if !isShown() && w.audited(tag) == 0 {
			w.Error("neither the home nor the audit log has the old tag")
		}
	})
}

// Line 328.
func TestAForgottenHomesNameIsNotServedFromTheAuditLog(t *testing.T) {
	if known.Bug(t, "K43", "still have the forgotten name") {
		return
	}
	inWorld(t, 5, func(w *world) {
		leaver := w.homes("north", 1)[0]
		w.ok(w.authority.Revoke(w.ctx, leaver.ID))
		w.ok(w.authority.Forget(w.ctx, leaver.ID))
		if n := w.audited(leaver.Name); n > 0 {
			w.Errorf("%d entries still have the forgotten name", n)
		}
	})
}
