package apiserver_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
)

func dataOf(id topology.NodeID) string { return nodedir.DataPath(folder, fmt.Sprint("n", id)) }

// copyDisks stops some nodes, and copies their data folders under a label.
func (w *world) copyDisks(label string, ids ...topology.NodeID) {
	w.stop(ids...)
	for _, id := range ids {
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, dataOf(id), fmt.Sprint("/", label, id)))
	}
}

// startFrom starts nodes on the copies with a label, or on empty folders if there are none.
func (w *world) startFrom(label string, ids ...topology.NodeID) {
	for _, id := range ids {
		w.ok(w.bench.Disk.RemoveAll(dataOf(id)))
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, fmt.Sprint("/", label, id), dataOf(id)))
		w.start(id)
	}
}

// goOnFromEarly loses the disks of nodes 1 to 3, which are kept as "lost". The other two go back to their "early" copies.
func (w *world) goOnFromEarly() {
	w.copyDisks("lost", 1, 2, 3, 4, 5)
	w.startFrom("early", 1, 2, 3, 4, 5)
	time.Sleep(5 * time.Second)
	must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
	time.Sleep(10 * time.Second)
	w.confirm()
	w.awaitHealth()
}

func (w *world) copyEarly() {
	w.copyDisks("early", 4, 5)
	w.startFrom("early", 4, 5)
	w.awaitHealth()
}

// salvaged returns the devices and reports that a node has set aside.
func (w *world) salvaged(id topology.NodeID) (devices, reports string) {
	var d, r strings.Builder
	w.ok(bootstrap.EachSalvage(w.bench.Disk, dataOf(id), func(_ string, s bootstrap.Salvage) error {
		return errors.Join(s.WriteDevices(&d), s.WriteReports(&r))
	}))
	return d.String(), r.String()
}

func (w *world) addRegion(name string, id checkin.ShardID) {
	must(w.authority.AddRegions(w.ctx, api.NewRegions{Names: []string{name}, Shard: id}))
}

func heldBy(homes []*home) api.Applications {
	again := api.Applications{Held: map[string]api.Curve{}, HeldIDs: map[string]checkin.DeviceID{}}
	for _, h := range homes {
		again.Devices = append(again.Devices, h.Applicant)
		again.Held[h.Name], again.HeldIDs[h.Name] = h.Fallback, h.ID
	}
	return again
}

func (w *world) enrolHeld(homes ...*home) {
	_, err := w.authority.EnrollAgain(w.ctx, heldBy(homes), nil)
	w.ok(err)
}

// The forgotten shard has had more leaders than the new one, so its log would win an election (promise 6).
func TestLostDisksThatComeBackChangeNothingInAShardThatWasMadeAgain(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, back := range map[string][]topology.NodeID{"one": {1}, "a majority": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.copyEarly()
				w.addRegion("hill", 0)
				old := w.homes("hill", 2)
				for range 3 {
					w.restartAfter(time.Second, 0)
				}
				w.live(old, 20*time.Second)
				w.goOnFromEarly()
				w.addRegion("hill", old[0].ID.Shard())
				w.enrolHeld(old[0])
				w.ok(w.authority.Revoke(w.ctx, old[0].ID))

				w.copyDisks("new", 1, 2, 3, 4, 5)
				w.startFrom("lost", back...)
				w.startFrom("new", []topology.NodeID{1, 2, 3, 4, 5}[len(back):]...)
				w.await("nothing waits", func() bool {
					time.Sleep(10 * time.Second)
					cluster, err := w.authority.Cluster(w.ctx)
					if cluster.CanLose != 2 && len(back) > 2 {
						_, _ = w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true})
					}
					return err == nil && cluster.CanLose == 2
				})
				page := must(w.authority.Devices(w.ctx, client.DeviceFilter{Region: "hill"}))
				if len(page.Devices) != 1 || page.Devices[0].State != "revoked" {
					w.Errorf("one device was enrolled and revoked, and the shard has %+v", page.Devices)
				}
				if devices, _ := w.salvaged(1); !strings.Contains(devices, old[1].Name) {
					w.Errorf("of the forgotten shard, the disk has kept only:\n%s", devices)
				}
			})
		})
	}
}

func TestARecoveryTakesNoForgottenShardForTheOneThatWasMadeAgain(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		const hill = 4
		w.copyEarly()
		w.addRegion("hill", hill)
		for range 3 {
			w.restartAfter(time.Second, 0)
		}
		w.goOnFromEarly()
		w.addRegion("hill", hill)
		w.copyDisks("new", 1, 2, 3, 4, 5)
		var disaster bootstrap.Disaster
		for _, dir := range []string{"/lost1", "/new3", "/lost2"} {
			disaster.Survivors = append(disaster.Survivors, bootstrap.Survivor{Disk: w.bench.Disk, Dir: dir})
		}
		for id, g := range must(bootstrap.Recover(disaster, w.bench.Disk, w.loadAuthority(), "/recovered")).Groups {
			if g.Node != "n3" || g.Complete() {
				w.Errorf("group %d is from %s, the best of %d copies", id, g.Node, g.Copies)
			}
		}
	})
}

func TestADiskThatWasGivenUpKeepsTheReportsThatOnlyItHolds(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		h := w.homes("coast", 1)[0]
		w.copyEarly()
		w.checkIn(h, checkin.Report{Number: 1, Duration: time.Second})
		w.goOnFromEarly()
		w.stop(1)
		w.startFrom("lost", 1)
		w.awaitHealth()
		if _, reports := w.salvaged(1); !strings.Contains(reports, h.ID.String()) {
			w.Errorf("the disk has kept only:\n%s", reports)
		}
	})
}

// Neither home is ever heard again. The loss forgets one's shard, and only the entries of the other's.
func TestReportsThatWereSetAsideReachTheirStatement(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		homes := w.homes("coast", 1)
		w.copyEarly()
		w.addRegion("hill", 0)
		homes = append(homes, w.homes("hill", 1)...)
		trace := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 4), []float64{49.8}, steady(49.6, 4), steady(50, 15))...)
		w.live(homes, 25*time.Second)
		var delivered float64
		for _, h := range homes {
			report := h.wholeReport(1, trace[4].Time, 5*time.Second)
			delivered += report.Energy.Joules()
			w.checkIn(h, report)
		}
		w.goOnFromEarly()
		w.stop(1)
		w.startFrom("lost", 1)
		w.awaitHealth()

		resave := func(by bootstrap.Authority) (saved, unsaved int, _ error) {
			err := bootstrap.EachSalvage(w.bench.Disk, dataOf(1), func(_ string, s bootstrap.Salvage) error {
				result, err := s.Resave(w.ctx, w.authority, by, 0)
				saved, unsaved = saved+result.Saved, unsaved+len(result.Unsaved)
				return err
			})
			return saved, unsaved, err
		}
		_, _, err := resave(bootstrap.Authority{})
		w.refused(err, http.StatusUnprocessableEntity, "has not signed")
		for _, want := range []int{1, 2, 2} {
			if saved, unsaved, err := resave(w.loadAuthority()); saved != want || unsaved != 2-want {
				w.Errorf("%d reports are saved, and %d are not (%v); want %d saved", saved, unsaved, err, want)
			}
			w.addRegion("hill", homes[1].ID.Shard())
			w.enrolHeld(homes[1])
		}
		w.ok(w.ImportMeter(w.ctx, trace))
		if s := must(w.Settle(w.ctx, must(w.Events(w.ctx))[0].ID)); s.Energy != delivered {
			w.Errorf("%v J were delivered, and the statement has %+v", delivered, s.Totals)
		}
	})
}

func TestANewShardNeverTakesTheNumberOfAForgottenOne(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.addRegion("hill", 0)
		h := w.homes("hill", 1)[0]
		w.restore(backup.Bytes())
		w.addRegion("dale", 0)
		w.addRegion("hill", 0)
		w.enrolHeld(h)
		w.checkIn(w.homes("dale", 1)[0])
	})
}

func TestAHomeKeepsItsCredentialThoughASecondRestoreGivesItsShardsNumberAway(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.restore(backup.Bytes())
		w.addRegion("hill", 0)
		h := w.homes("hill", 1)[0]
		w.restore(backup.Bytes())
		w.addRegion("dale", 0)
		w.addRegion("hill", 0)
		w.enrolHeld(h)
	})
}

func TestARecoveryCountsNoDamagedDiskAsACopy(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		var disaster bootstrap.Disaster
		for id := range topology.NodeID(3) {
			disaster.Survivors = append(disaster.Survivors, bootstrap.Survivor{Disk: w.bench.Disk, Dir: dataOf(id + 1)})
		}
		for _, complete := range []bool{true, false} {
			g := must(bootstrap.Recover(disaster, w.bench.Disk, w.loadAuthority(), fmt.Sprint("/", complete))).Groups[topology.Fleet]
			if g.Complete() != complete {
				w.Errorf("it counts %d copies; all three are whole: %t", g.Copies, complete)
			}
			w.ok(w.bench.Disk.RemoveAll(dataOf(1) + "/raft/log"))
		}
	})
}

// One home brings back the report of a long dip, and the other stays silent (promises 3, 4 and 10).
func TestAShardThatIsMadeAgainHasTheForgottenTimeInItsPast(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		const length = 100
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.addRegion("hill", 0)
		homes := w.homes("hill", 2)
		h, silent := homes[0], homes[1]
		trace := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 4), steady(49.6, length), steady(50, 15))...)
		w.live(homes[:1], 125*time.Second)
		forgotten := h.plan.Version

		w.restore(backup.Bytes())
		w.addRegion("hill", h.ID.Shard())
		w.enrolHeld(homes...)
		*h = home{Credential: h.Credential, client: handshake.NewClient(h.Handshake(handshaketest.DeviceKey(h.Name)), handshake.Kept{}), number: h.number}
		w.checkIn(h, h.wholeReport(1, trace[4].Time, length*time.Second))
		if d := must(w.Device(w.ctx, h.ID)); d.Saved != 1 || len(must(w.Suspects(w.ctx))) > 0 {
			w.Errorf("the home that sent its report again is %+v", d)
		}
		if h.plan.Version <= forgotten {
			w.Errorf("it was granted version %d, and now %d", forgotten, h.plan.Version)
		}
		w.ok(w.ImportMeter(w.ctx, trace))
		event := must(w.Events(w.ctx))[0].ID
		must(w.Settle(w.ctx, event))
		if records := must(w.file(event, client.RecordsCSV)); !strings.Contains(records, h.Name) || !strings.Contains(records, silent.Name) || !strings.Contains(records, "membership_unknown") {
			w.Errorf("the records are\n%s", records)
		}
	})
}

func TestALossFromBeforeARestoreHasNoMovingSeatSetAside(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.homes("coast", 1)
		w.copyEarly()
		w.goOnFromEarly()
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		before := w.nodes[1].FleetConfig()
		w.restore(backup.Bytes())
		for _, id := range before.Topology.Shards() {
			g := topology.GroupID(id)
			own := must(nodedir.At(w.bench.Disk, dataOf(1)).Storage().Lineage(g))
			if wanted := w.nodes[1].FleetConfig().AcceptedLoss(g); own.Loss < wanted || before.AcceptedLoss(g) == 0 {
				w.Errorf("%v had loss %d; its restored seat knows of %d, and is held to %d", g, before.AcceptedLoss(g), own.Loss, wanted)
			}
		}
	})
}

// restoreAcrossLosses returns a home of a region that was added after the backup, and after some accepted losses.
func (w *world) restoreAcrossLosses(losses int) *home {
	var backup bytes.Buffer
	w.ok(w.Backup(w.ctx, &backup))
	for i := range losses {
		label := fmt.Sprint("loss", i)
		w.copyDisks(label, 4, 5)
		w.stop(1, 2, 3)
		w.startFrom(label, 1, 2, 3, 4, 5)
		time.Sleep(5 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(10 * time.Second)
		w.confirm()
		w.awaitHealth()
	}
	w.addRegion("hill", 0)
	h := w.homes("hill", 1)[0]
	w.restore(backup.Bytes())
	return h
}

func TestAShardComesBackThoughSeveralLossesLieBetweenItAndTheBackup(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		h := w.restoreAcrossLosses(2)
		w.addRegion("hill", h.ID.Shard())
		w.enrolHeld(h)
	})
}

func TestAHomeKeepsItsCredentialThoughARestoreRepeatsAForgottenLosssNumber(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		h := w.restoreAcrossLosses(1)
		w.addRegion("dale", 0)
		w.addRegion("hill", 0)
		w.enrolHeld(h)
	})
}

func TestNoReportOfAnotherFleetIsSavedAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		var foreign bootstrap.Salvage
		if _, err := foreign.Resave(w.ctx, w.authority, w.loadAuthority(), 0); err == nil || !strings.Contains(err.Error(), "another fleet") {
			w.Errorf("a folder with another authority gets %v", err)
		}
	})
}

// No wall clock is trusted. The copy that was set aside is dated by the forgotten shard's clock, and the home's by the new one's.
func TestAReportThatIsSavedAgainHidesNoBetterDateFromItsHome(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, c := range map[string]struct{ resaves, resends bool }{
		"resent": {false, true}, "saved again first": {true, true}, "saved again alone": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.copyEarly()
				w.addRegion("hill", 0)
				h := w.homes("hill", 1)[0]
				old := api.Trace{Boot: 1, Samples: recording(time.Now(), 50), Trips: w.ClockReader().Read(w.ctx, time.Now)}
				trace := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 4), []float64{49.8}, steady(49.6, 4), steady(50, 15))...)
				w.live([]*home{h}, 25*time.Second)
				report := h.wholeReport(1, trace[4].Time, 5*time.Second)
				w.checkIn(h, report)
				w.goOnFromEarly()
				w.stop(1)
				w.startFrom("lost", 1)
				w.awaitHealth()
				w.addRegion("hill", h.ID.Shard())
				w.enrolHeld(h)
				if !c.resends { // every node has rebooted, so only this says how the old clocks stood
					w.ok(w.PostLive(w.ctx, old))
				}
				w.postLive(recording(time.Now().Add(time.Second), steady(50, 10)...), 0, func(int) uint64 { return 1 })
				w.ok(bootstrap.EachSalvage(w.bench.Disk, dataOf(1), func(_ string, s bootstrap.Salvage) (err error) {
					if c.resaves {
						_, err = s.Resave(w.ctx, w.authority, w.loadAuthority(), 0)
					}
					return err
				}))
				if report.Dating.Era = w.exchange(h, checkin.Request{}).Era; c.resends {
					w.checkIn(h, report)
				}
				w.ok(w.ImportMeter(w.ctx, trace))
				if s := must(w.Settle(w.ctx, must(w.Events(w.ctx))[0].ID)); s.Energy != report.Energy.Joules() || s.Activations != 1 {
					w.Errorf("the statement has %+v", s.Totals)
				}
			})
		})
	}
}

func TestAListThatPutsAForgottenShardInTwoRegionsGivesItToNeither(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.addRegion("hill", 0)
		homes := w.homes("hill", 2)
		w.restore(backup.Bytes())
		w.addRegion("hill", 0)
		moved := heldBy(homes)
		moved.Devices[1].Region = "coast"
		_, err := w.authority.EnrollAgain(w.ctx, moved, nil)
		w.refused(err, http.StatusConflict, "none was enrolled")
		w.enrolHeld(homes...)
	})
}

// The first list has only a home that had moved, with its present region. The other home has a report from the forgotten time.
func TestHomesAreServedAndPaidInTheirRegionThoughTheirShardWasGivenToAnother(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		w.addRegion("hill", 0)
		homes := w.homes("hill", 2)
		mover, h := homes[0], homes[1]
		trace := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 4), []float64{49.8}, steady(49.6, 4), steady(50, 15))...)
		w.live(homes, 25*time.Second)
		w.restore(backup.Bytes())
		w.addRegion("hill", 0)
		mover.Region = "coast"
		w.enrolHeld(mover)
		_, err := w.EnrollAgain(w.ctx, heldBy(homes[1:]), nil)
		w.refused(err, http.StatusForbidden, "--authority")
		w.enrolHeld(h)
		w.enrolHeld(h)

		*h = home{Credential: h.Credential, client: handshake.NewClient(h.Handshake(handshaketest.DeviceKey(h.Name)), handshake.Kept{}), number: h.number}
		report := h.wholeReport(1, trace[4].Time, 5*time.Second)
		w.checkIn(h, report)
		w.ok(w.ImportMeter(w.ctx, trace))
		event := must(w.Events(w.ctx))[0].ID
		for _, region := range []string{"hill", "north", "coast"} {
			if region != "hill" {
				w.move(h, region)
			}
			listed := must(w.Devices(w.ctx, client.DeviceFilter{})).Devices
			if i := slices.IndexFunc(listed, func(d api.Device) bool { return d.ID == h.ID }); len(listed) != 2 || i < 0 || listed[i].Region != region {
				w.Errorf("with the home in %s, the list is %+v", region, listed)
			}
			s := must(w.Settle(w.ctx, event))
			if records := must(w.file(event, client.RecordsCSV)); strings.Count(records, ",hill-") != 2 || s.Energy != report.Energy.Joules() || !strings.Contains(records, h.Name+",hill") {
				w.Errorf("with the home in %s, the records are\n%s", region, records)
			}
		}
	})
}

// The old shard loses the entry that saved the report, and the new one is given the home's parcel again (promise 4).
func TestAMoversResentReportIsSavedIfItsOldShardHasLostIt(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for name, lost := range map[string]bool{"lost": true, "kept": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 9, func(w *world) {
				w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
				homes := w.homes("coast", 1)
				majority, outsider := w.coastsMajority()
				w.profile.Nodes = w.profile.Nodes[outsider-1:] // the home checks in at a node that stays up
				seats := w.nodes[1].FleetConfig().Topology.Seats(3)
				left := slices.DeleteFunc(seats[:], func(id topology.NodeID) bool { return slices.Contains(majority[:3], id) })
				trace := recording(time.Now().Add(time.Second), slices.Concat(steady(50, 4), []float64{49.8}, steady(49.6, 4), steady(50, 15))...)
				w.live(homes, 25*time.Second)
				report := homes[0].wholeReport(1, trace[4].Time, 5*time.Second)
				if !lost {
					w.checkIn(homes[0], report)
					time.Sleep(2 * time.Second)
				}
				w.stop(left...)
				time.Sleep(5 * time.Second)
				w.checkIn(homes[0], report)
				w.move(homes[0], "north")
				w.stop(majority[:3]...)
				w.startFrom("empty", majority[:3]...)
				for _, id := range left {
					w.start(id)
				}
				time.Sleep(10 * time.Second)
				must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
				w.live(homes, 90*time.Second)
				w.checkIn(homes[0], report)
				w.ok(w.ImportMeter(w.ctx, trace))
				if s := must(w.Settle(w.ctx, must(w.Events(w.ctx))[0].ID)); s.Energy != report.Energy.Joules() {
					w.Errorf("%v was delivered, and the statement has %+v", report.Energy, s.Totals)
				}
				if saved := must(w.Activations(w.ctx, homes[0].ID)); len(saved) != 1 {
					w.Errorf("the home's one activation is listed as %+v", saved)
				}
			})
		})
	}
}
