package apiserver_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

// enrolNamed enrols batteries on the coast, each with its name as a tag.
func (w *world) enrolNamed(c *client.Client, names ...string) (homes []*home) {
	all := api.Applications{Tags: map[string][]string{}}
	for _, name := range names {
		all.Devices = append(all.Devices, api.Applicant{Name: name, Region: "coast", Rating: share, PublicKey: handshaketest.DeviceKey(name).Public()})
		all.Tags[name] = []string{"of:" + name}
	}
	for _, c := range must(c.EnrollAgain(w.ctx, all, nil)) {
		homes = append(homes, &home{Credential: c, follows: true, client: handshake.NewClient(c.Handshake(handshaketest.DeviceKey(c.Name)), handshake.Kept{})})
	}
	return homes
}

// wantCustomer takes a line for each device: its name, its region, whether it is removed, and its tags.
func (w *world) wantCustomer(id string, want ...string) {
	w.Helper()
	var got []string
	for _, d := range must(w.authority.Customer(w.ctx, id)).Devices {
		got = append(got, fmt.Sprint(d.Name, " ", d.Region, " ", d.State == "removed", " ", d.Tags))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		w.Errorf("%s has %q, want %q", id, got, want)
	}
}

func (w *world) awaitArrivals() {
	w.await("the homes have arrived", func() bool { return len(must(w.authority.Moves(w.ctx))) == 0 })
	time.Sleep(time.Second)
}

func TestATokenManagesACustomersWholeLife(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		office := w.token("office", "customers")
		homes := w.enrolNamed(office, "c-1/battery", "c-1/heater", "c-10")
		battery := homes[0]
		w.live(homes[:1], 6*time.Second)
		if battery.plan.Curve.Watts == 0 {
			w.Fatal("the customer's battery has no share")
		}

		w.ok(office.RemoveCustomer(w.ctx, "c-1"))
		w.wantCustomer("c-1", "c-1/battery coast true [of:c-1/battery]", "c-1/heater coast true [of:c-1/heater]")
		w.wantCustomer("c-10", "c-10 coast false [of:c-10]")
		battery.expires = time.Time{} // so that it says what fallback it can take
		w.live(homes[:1], 4*time.Second)
		if fallback := battery.fallback.Or(battery.Fallback.Plan()); battery.plan.Curve.Watts != 0 || fallback.Watts != 0 {
			w.Errorf("a removed home holds %v, and the fallback %v", battery.plan.Curve, fallback)
		}
		w.ok(w.ResumeAll(w.ctx)) // that is for suspensions
		w.live(homes[2:], 2*lease)
		if d := must(w.Capacity(w.ctx)).Fleet.Devices; d.Enrolled != 1 || d.Fallback != 0 || d.Suspended != 0 {
			w.Errorf("with two homes removed and unplugged, the fleet has %+v", d)
		}

		w.ok(office.MoveCustomer(w.ctx, "c-1", "north"))
		w.awaitArrivals()
		w.wantCustomer("c-1", "c-1/battery north true [of:c-1/battery]", "c-1/heater north true [of:c-1/heater]")
		w.ok(office.ReturnCustomer(w.ctx, "c-1/battery"))
		w.wantCustomer("c-1", "c-1/battery north false [of:c-1/battery]", "c-1/heater north true [of:c-1/heater]")
		if w.live(homes[:1], 20*time.Second); battery.plan.Curve.Watts == 0 {
			w.Error("a home that has returned, with its old credential, has no share")
		}

		w.ok(w.Suspend(w.ctx, battery.ID))
		w.ok(office.RemoveCustomer(w.ctx, "c-1"))
		w.ok(office.ReturnCustomer(w.ctx, "c-1"))
		if d := must(w.Device(w.ctx, battery.ID)); d.State != "suspended" {
			w.Errorf("leaving and returning has made a suspended home %s", d.State)
		}
		w.refused(office.Resume(w.ctx, battery.ID), 403, "operate")
		w.refused(office.Call(w.ctx, "POST", "/v1/devices/edits", api.DeviceEdit{Devices: []checkin.DeviceID{battery.ID}, Rating: share / 2}, nil), 403, "operate")
		w.refused(office.RemoveCustomer(w.ctx, "c"), 404, "no device is named")
		w.refused(office.MoveCustomer(w.ctx, "c-1", "moon"), 422, "cannot take devices")
		_, err := office.EnrollAgain(w.ctx, api.Applications{Devices: applicants("coast", 1), Tags: map[string][]string{"coast-0": {"=cmd"}}}, nil)
		w.refused(err, 422, "some tags are not valid")
	})
}

func TestAStolenCustomersTokenIsRationedAndUndone(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		office := w.token("office", "customers")
		names := []string{"gone", "moved", "kept", "mended"}
		for i := range 101 {
			names = append(names, fmt.Sprint("street/", i))
		}
		var street []checkin.DeviceID
		for _, h := range w.enrolNamed(office, names...)[4:] {
			street = append(street, h.ID)
		}
		w.ok(office.RemoveCustomer(w.ctx, "gone"))
		w.ok(office.MoveCustomer(w.ctx, "moved", "north"))
		w.awaitArrivals()
		w.refused(office.RemoveCustomer(w.ctx, "street"), 409, "100 at most")

		theft := time.Now()
		w.ok(office.ReturnCustomer(w.ctx, "gone"))
		w.ok(office.MoveCustomer(w.ctx, "moved", "coast"))
		w.ok(office.MoveCustomer(w.ctx, "kept", "north"))
		w.ok(office.RemoveCustomer(w.ctx, "kept"))
		w.ok(office.RemoveCustomer(w.ctx, "mended"))
		w.ok(office.At(1).SetRemoved(w.ctx, street[:46], true))
		w.refused(office.At(2).SetRemoved(w.ctx, street[46:47], true), 403, "50 devices a day, and have 0 left")
		w.refused(office.At(3).Move(w.ctx, street[:48], "north"), 403, "50 devices a day, and have 47 left")
		w.awaitArrivals()
		w.ok(w.RevokeToken(w.ctx, "office"))
		w.ok(w.authority.RemoveCustomer(w.ctx, "mended")) // it has left meanwhile

		for _, want := range []bootstrap.Mended{{Removed: 1, Returned: 47, Moved: 2}, {}} {
			if got := must(bootstrap.UndoCustomers(w.ctx, w.authority, []string{"office"}, theft)); fmt.Sprint(got) != fmt.Sprint(want) {
				w.Errorf("undid %+v, want %+v", got, want)
			}
		}
		w.awaitArrivals()
		w.wantCustomer("gone", "gone coast true [of:gone]")
		w.wantCustomer("moved", "moved north false [of:moved]")
		w.wantCustomer("kept", "kept coast false [of:kept]")
		w.wantCustomer("mended", "mended coast true [of:mended]")
		if _, err := bootstrap.UndoCustomers(w.ctx, w.authority, []string{"ofice"}, theft); err == nil || !strings.Contains(err.Error(), "no change by a token") {
			w.Errorf("a misspelt token: %v", err)
		}

		w.jump(time.Hour)
		w.ok(w.SetRemoved(w.ctx, street[:2], true))
		w.refused(w.SetRemoved(w.ctx, street[2:4], true), 403, "have 0 left")

		w.ok(w.authority.Revoke(w.ctx, street[0]))
		w.ok(w.authority.RemoveCustomer(w.ctx, "street"))
		if n := must(w.Devices(w.ctx, client.DeviceFilter{Search: "street/", State: "removed"})).Matches; n != 100 {
			w.Errorf("beside one that is revoked, %d of a customer's 100 devices were removed", n)
		}

		both := w.authorityProfile
		both.Token = w.profile.Token
		holder := must(client.NewWithDialer(both, w.bench.Dial))
		defer holder.Close()
		w.ok(holder.SetRemoved(w.ctx, street[1:], false))
		w.ok(holder.Move(w.ctx, street[1:], "north"))
	})
}

func TestCustomersSurviveARestore(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		office := w.token("office", "customers")
		w.enrolNamed(office, "early", "back", "late", "twice", "mover")
		w.ok(office.RemoveCustomer(w.ctx, "early"))
		w.ok(office.RemoveCustomer(w.ctx, "back"))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		time.Sleep(10 * time.Second)
		w.ok(office.ReturnCustomer(w.ctx, "back"))
		w.ok(office.RemoveCustomer(w.ctx, "late"))
		w.ok(office.RemoveCustomer(w.ctx, "twice"))
		w.ok(office.MoveCustomer(w.ctx, "mover", "north"))
		copied := must(w.Audit(w.ctx, 0)) // the move has yet to end
		time.Sleep(10 * time.Second)

		w.restore(backup.Bytes())
		time.Sleep(10 * time.Second)
		w.ok(w.ReturnCustomer(w.ctx, "twice")) // that is later than the copy
		for _, want := range []bootstrap.Mended{{Removed: 1, Returned: 1}, {}} {
			if got := must(bootstrap.RepeatRemovals(w.ctx, w.authority, copied)); fmt.Sprint(got) != fmt.Sprint(want) {
				w.Errorf("replayed %+v, want %+v", got, want)
			}
		}
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: bootstrap.MovesIn(copied), Roster: true}))
		w.awaitArrivals()
		w.wantCustomer("early", "early coast true [of:early]")
		w.wantCustomer("back", "back coast false [of:back]")
		w.wantCustomer("late", "late coast true [of:late]")
		w.wantCustomer("twice", "twice coast false [of:twice]")
		w.wantCustomer("mover", "mover north false [of:mover]")
	})
}

// O2100. Only the last home reports. The others would be most of the statement, which could then not be closed.
func TestNoReportIsExpectedOfAHomeThatWasOutOfService(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.enrolNamed(w.Client, "left", "moved", "moved-back", "back", "back-later", "just-left", "left-later", "plugged")
		for _, name := range []string{"left", "moved", "moved-back", "back", "back-later", "plugged"} {
			w.ok(w.RemoveCustomer(w.ctx, name))
		}
		w.ok(w.MoveCustomer(w.ctx, "moved", "north"))
		w.ok(w.MoveCustomer(w.ctx, "moved-back", "north"))
		w.awaitArrivals()
		w.live(homes[7:], 2*lease)
		w.ok(w.ReturnCustomer(w.ctx, "back"))
		w.ok(w.ReturnCustomer(w.ctx, "moved-back"))
		w.ok(w.RemoveCustomer(w.ctx, "just-left")) // its share could outlast the crossing
		crossing := w.dip()
		w.checkIn(homes[7], homes[7].report(1, crossing))
		w.ok(w.RemoveCustomer(w.ctx, "left-later"))
		w.ok(w.ReturnCustomer(w.ctx, "back-later"))

		got, file := w.records(1, "status")
		want := map[string]string{
			"left": "removed", "moved": "removed", "back-later": "removed", "plugged": "no_share",
			"back": "missing", "moved-back": "missing", "just-left": "missing", "left-later": "missing",
		}
		if st := must(w.Settle(w.ctx, 1)); !maps.Equal(got, want) || st.Records != 5 || st.Missing != 4 || st.Removed != 3 {
			w.Errorf("the records are %v, and their totals %+v", got, st.Totals)
		}

		w.ok(w.ReturnCustomer(w.ctx, "left"))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.restore(backup.Bytes())
		w.confirm()
		w.sameFile(1, 1, file)
	})
}
