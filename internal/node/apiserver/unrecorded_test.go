package apiserver_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
)

func TestAClusterThatWouldRecordNoEventIsNotHealthy(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		expect := func(when, want string) {
			w.Helper()
			if got := w.severityOf("meter_silent"); got != want {
				w.Errorf("%s, the warning is %q, want %q", when, got, want)
			}
		}
		expect("with no meter", api.Degraded)
		w.dip()
		time.Sleep(time.Second)
		expect("while the meter posts", "")
		time.Sleep(30 * time.Second)
		expect("once it has stopped", api.Degraded)
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		time.Sleep(time.Second)
		expect("once the operator has said that there is none", api.Notice)
	})
}

func TestARefusedDipRaisesAnAlarmUntilTheMeterIsRidOfIt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		meter := w.with(must(w.CreateToken(w.ctx, "meter", "meter")).Secret)
		for _, want := range []struct{ severity, gauge string }{{api.Degraded, "1"}, {"", "0"}} {
			w.ok(meter.PostLive(w.ctx, api.Trace{Boot: 1, Samples: recording(time.Now(), 50), HoldsRefused: want.gauge == "1"}))
			time.Sleep(2 * time.Second)
			w.ok(w.ImportMeter(w.ctx, recording(time.Now(), 50))) // which says nothing of the live meter
			time.Sleep(2 * time.Second)
			_, metrics := w.request(http.MethodGet, "/metrics", w.profile.Token, nil)
			if got := w.severityOf("meter_dip_refused"); got != want.severity || !strings.Contains(string(metrics), "\nprearm_meter_holds_refused "+want.gauge) {
				w.Errorf("the warning is %q, or the gauge is wrong; want %+v", got, want)
			}
		}
	})
}

func TestAStatementWithMostRecordsMissingIsClosedOnlyForAReason(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes := w.armedFleet()
		crossing := w.dip()
		for reported, h := range homes[:(len(homes)+1)/2] {
			_, err := w.Client.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision)
			w.refused(err, http.StatusConflict, fmt.Sprintf("%d of the %d records", len(homes)-reported, len(homes)))
			w.checkIn(h, h.report(1, crossing))
		}
		must(w.Client.CloseStatement(w.ctx, 1, must(w.Settle(w.ctx, 1)).Revision))

		w.live(homes, time.Minute)
		w.dip()
		must(w.CloseDespiteGap(w.ctx, 2, must(w.Settle(w.ctx, 2)).Revision, "the homes were dark"))
		var audit []api.AuditEntry
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/audit", nil, &audit))
		if last := audit[len(audit)-1].Action; !strings.HasSuffix(last, "records are missing (the homes were dark)") {
			w.Errorf("the audit log ends with %q", last)
		}
	})
}

// CloseStatement takes the place of the client's, since in many tests only a few homes report. It gives a
// reason only if their missing records are all that stands in the way.
func (w *world) CloseStatement(ctx context.Context, event uint64, revision int) (api.Statement, error) {
	return closeThoughFewReported(ctx, w.Client, event, revision)
}

func closeThoughFewReported(ctx context.Context, c *client.Client, event uint64, revision int) (api.Statement, error) {
	s, err := c.CloseStatement(ctx, event, revision)
	if err != nil && strings.Contains(err.Error(), "those homes would not be paid") {
		return c.CloseDespiteGap(ctx, event, revision, "few homes report in this test")
	}
	return s, err
}
