package apiserver_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/known"
)

// Line 590.
func TestAnUndoLeavesTheWorkOfANewTokenWithTheStolenOnesName(t *testing.T) {
	if known.Bug(t, "S3950", `left has ["left coast false`) {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.enrolNamed(w.Client, "victim", "left")
		theft := time.Now()
		w.ok(w.token("office", "customers").RemoveCustomer(w.ctx, "victim"))
		w.ok(w.RevokeToken(w.ctx, "office"))
		w.ok(w.token("office", "customers").RemoveCustomer(w.ctx, "left"))
		must(bootstrap.UndoCustomers(w.ctx, w.authority, []string{"office"}, theft))
		w.wantCustomer("left", "left coast true [of:left]")
	})
}

// Line 590. The second theft is found first.
func TestASecondUndoMendsWhatTheFirstLeft(t *testing.T) {
	if known.Bug(t, "S3962", `victim has ["victim coast true`) {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.enrolNamed(w.Client, "victim")
		theft := time.Now()
		w.ok(w.token("first", "customers").RemoveCustomer(w.ctx, "victim"))
		w.ok(w.token("second", "customers").ReturnCustomer(w.ctx, "victim"))
		must(bootstrap.UndoCustomers(w.ctx, w.authority, []string{"second"}, theft))
		must(bootstrap.UndoCustomers(w.ctx, w.authority, []string{"first", "second"}, theft))
		w.wantCustomer("victim", "victim coast false [of:victim]")
	})
}

// Line 591.
func TestTheFeedTellsOnceThatAllWereResumed(t *testing.T) {
	if known.Bug(t, "O3206", "times that all were resumed") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.ok(w.Suspend(w.ctx, w.homes("coast", 1)[0].ID))
		w.ok(w.ResumeAll(w.ctx))
		time.Sleep(10 * time.Second)
		items, _ := w.feedAfter("")
		if told := typesOf(items, "devices.all_resumed"); len(told) > 1 {
			w.Errorf("the feed tells %d times that all were resumed", len(told))
		}
	})
}

// Line 308.
func TestAnUnknownPathGetsAProblem(t *testing.T) {
	if known.Bug(t, "S3960", "is answered in text/plain") {
		return
	}
	inWorld(t, 5, func(w *world) {
		answer, _ := w.request(http.MethodGet, "/v1/nothing", w.profile.Token, nil)
		if kind := answer.Header.Get("Content-Type"); !strings.Contains(kind, "problem+json") {
			w.Errorf("an unknown path is answered in %s", kind)
		}
	})
}

// Line 580. The copy of the audit log is given to the restore, and to the confirmation.
func TestARestoreThatHasTheAuditLogKeepsALoweredRating(t *testing.T) {
	if known.Bug(t, "K3018", "is rated at 10000 W again") {
		return
	}
	inWorld(t, 5, func(w *world) {
		id := w.homes("coast", 1)[0].ID
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		time.Sleep(10 * time.Second)
		w.ok(w.Rerate(w.ctx, id, share/2))
		copied := must(w.Audit(w.ctx, 0))
		w.restore(backup.Bytes(), copied...)
		time.Sleep(10 * time.Second)
		must(bootstrap.RepeatRemovals(w.ctx, w.authority, copied))
		w.confirm()
		if d := must(w.Device(w.ctx, id)); d.Rating != share/2 {
			w.Errorf("the home is rated at %d W again", d.Rating)
		}
	})
}

// Line 102. The home holds a share and is silent, so its move cannot end before its lease does.
func TestNoMoveOfATokenIsUnderWayOnceItIsRevoked(t *testing.T) {
	if known.Bug(t, "S3958", "is still under way") {
		return
	}
	inWorld(t, 5, func(w *world) {
		office, homes := w.token("office", "customers"), w.enrolNamed(w.Client, "victim")
		w.live(homes, 6*time.Second)
		w.ok(office.MoveCustomer(w.ctx, "victim", "north"))
		w.ok(w.RevokeToken(w.ctx, "office"))
		if moves := must(w.authority.Moves(w.ctx)); len(moves) > 0 {
			w.Errorf("the revoked token's move is still under way: %+v", moves)
		}
	})
}
