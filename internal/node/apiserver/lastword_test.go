package apiserver_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

// A replay writes entries of its own, which must not pass for a later word than another copy's.
func TestCopiesOfTheAuditLogMayBeReplayedInAnyOrder(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.enrolNamed(w.Client, "back", "gone")
		w.ok(w.RemoveCustomer(w.ctx, "gone"))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		copyAfter := func(leaves, returns string) []api.AuditEntry {
			time.Sleep(10 * time.Second)
			w.ok(w.RemoveCustomer(w.ctx, leaves))
			w.ok(w.ReturnCustomer(w.ctx, returns))
			return must(w.Audit(w.ctx, 0))
		}
		older, newer := copyAfter("back", "gone"), copyAfter("gone", "back")
		for _, copies := range [][][]api.AuditEntry{{older, newer}, {newer, older}, {older, newer, older}} {
			w.restore(backup.Bytes())
			time.Sleep(10 * time.Second)
			for _, copied := range copies {
				must(bootstrap.RepeatRemovals(w.ctx, w.authority, copied))
			}
			w.wantCustomer("back", "back coast false [of:back]")
			w.wantCustomer("gone", "gone coast true [of:gone]")
		}
		id := must(w.Customer(w.ctx, "back")).Devices[0].ID
		w.refused(w.SetRemovedAsOf(w.ctx, []checkin.DeviceID{id}, true, time.Now().Add(time.Hour)), 403, "only the authority")
	})
}

// The forgotten moves are to the coast, before a dip or after it, and then to the hill. The operator's comes before or during their replay.
func TestTheOperatorsMoveOutlastsTheReplayOfForgottenOnes(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, goal := range []string{"north", "coast", "hill", "lake"} {
		for _, when := range []string{"before", "during"} {
			t.Run(goal+" "+when, func(t *testing.T) {
				inWorld(t, 5, func(w *world) { w.moveBesideAReplay(goal, when == "before") })
			})
		}
	}
}

func (w *world) moveBesideAReplay(goal string, first bool) {
	homes := w.armedFleet()[:2]
	w.addRegion("hill", 0)
	w.addRegion("lake", 0)
	w.homes("hill", 1)
	w.homes("lake", 1)
	f := w.backUpBeforeADip()
	w.move(homes[0], "coast")
	w.move(homes[1], "coast")
	w.move(homes[1], "hill")
	f.strike(homes)
	w.move(homes[0], "hill")
	moves := bootstrap.MovesIn(must(w.Audit(w.ctx, 0)))

	event := f.goBack()
	for _, h := range homes {
		w.checkIn(h, f.reports[h])
	}
	arrive := func() {
		time.Sleep(2 * lease) // in which they lose their shares
		w.await("the homes have arrived", func() bool { return len(must(w.Moves(w.ctx))) == 0 })
		time.Sleep(time.Second)
	}
	move := func() { w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{homes[0].ID, homes[1].ID}, goal)) }
	if first {
		move()
		arrive()
	}
	moved := w.audited("took in")
	if w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Moves: moves})); !first {
		move()
	}
	arrive()
	if again := w.audited("took in"); first && goal != "north" && again != moved {
		w.Errorf("the replay has moved homes that had reached %s", goal)
	}
	records, _ := w.records(event, "region", "caveats")
	for i, was := range []string{"coast", "hill"} {
		if d := must(w.Device(w.ctx, homes[i].ID)); d.Region != goal {
			w.Errorf("%s ends in %s", d.Name, d.Region)
		}
		if got := records[homes[i].Name]; got != was && !strings.Contains(got, "region_unknown") {
			w.Errorf("%s was in %s, and its record says %q", homes[i].Name, was, got)
		}
	}
}
