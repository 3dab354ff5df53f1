package apiserver_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/protocol/checkin"
)

func TestASuspectIsNamedSuspendedAndBroughtBack(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.homes("north", 2)
		liar := homes[0]
		w.live(homes, 4*time.Second)
		w.checkIn(liar, checkin.Report{Number: 1, Duration: time.Second, Energy: 1 << 40})

		warnings := must(w.Capacity(w.ctx)).Warnings
		named := slices.ContainsFunc(warnings, func(warning api.Warning) bool {
			return warning.Code == "suspect_devices" && strings.Contains(warning.Message, "north-0 (over_rating).")
		})
		if suspects := must(w.Suspects(w.ctx)); !named || len(suspects) != 1 || suspects[0].ID != liar.ID {
			t.Errorf("the suspects are %+v, and the warnings %+v", suspects, warnings)
		}

		for _, resume := range []func() error{
			func() error { return w.Resume(w.ctx, liar.ID) },
			func() error { return w.ResumeAll(w.ctx) },
		} {
			w.ok(w.Suspend(w.ctx, liar.ID))
			w.ok(w.Suspend(w.ctx, liar.ID))
			w.live(homes, 4*time.Second)
			c := must(w.Capacity(w.ctx))
			if liar.plan.Curve.Watts != 0 || c.Fleet.Devices.Suspended != 1 || c.Fleet.Devices.Suspect != 0 || !slices.Contains(codes(c.Warnings), "suspended_devices") {
				t.Errorf("suspended, it holds %v; the fleet has %+v, and warnings %v", liar.plan.Curve, c.Fleet.Devices, codes(c.Warnings))
			}
			w.ok(resume())
			w.live(homes, 4*time.Second)
			if d := must(w.Device(w.ctx, liar.ID)); d.State != "armed" {
				t.Errorf("brought back, it is %+v", d)
			}
		}

		var log []string
		for _, entry := range must(w.Audit(w.ctx, 0)) {
			if verb, _, _ := strings.Cut(entry.Action, " "); verb == "suspended" || verb == "resumed" {
				log = append(log, verb)
			}
		}
		if want := []string{"suspended", "resumed", "suspended", "resumed"}; !slices.Equal(log, want) {
			t.Errorf("the audit log says %v", log)
		}
		w.ok(w.authority.Revoke(w.ctx, liar.ID))
		w.refused(w.Suspend(w.ctx, liar.ID), 422, "revoked for good")
	})
}

// The second operator reads the device before the first one's order has reached its shard.
func TestTheAuditLogsLastWordOnASuspensionIsTrue(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		other := w.with(must(w.CreateToken(w.ctx, "other", "operate")).Secret)
		homes := w.homes("coast", 10)
		w.bench.Net.SetDelay(5 * time.Millisecond)
		for i, h := range homes {
			var both errgroup.Group
			both.Go(func() error { return w.Suspend(w.ctx, h.ID) })
			time.Sleep(time.Duration(i) * 5 * time.Millisecond)
			both.Go(func() error { return other.Resume(w.ctx, h.ID) })
			w.ok(both.Wait())
			last := "nothing"
			for _, entry := range must(w.Audit(w.ctx, 0)) {
				if strings.Contains(entry.Action, h.ID.String()) {
					last, _, _ = strings.Cut(entry.Action, " ")
				}
			}
			if state := must(w.Device(w.ctx, h.ID)).State; (state == "suspended") != (last == "suspended") {
				w.Errorf("device %d is %s, and the audit log last says %s", i, state, last)
			}
		}
	})
}
