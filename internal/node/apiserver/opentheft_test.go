package apiserver_test

import (
	"encoding/json"
	"strings"
	"testing"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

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
