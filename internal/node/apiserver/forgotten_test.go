package apiserver_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Two of the shard's seats are down during the changes, and its other three disks are then lost. The fleet group loses nothing.
func TestAShardsAcceptedLossUndoesNoChangeToItsDevices(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		homes, mover := w.homes("coast", 3), w.homes("north", 1)[0]
		w.ok(w.Suspend(w.ctx, homes[2].ID))
		lost, _ := w.coastsMajority()
		seats := w.nodes[1].FleetConfig().Topology.Seats(3)
		left := slices.DeleteFunc(seats[:], func(id topology.NodeID) bool { return slices.Contains(lost[:3], id) })
		time.Sleep(2 * time.Second)
		w.stop(left...)
		time.Sleep(5 * time.Second)
		added := w.homes("coast", 4)[3]
		w.ok(w.authority.Revoke(w.ctx, homes[0].ID))
		w.ok(w.Suspend(w.ctx, homes[1].ID))
		w.ok(w.Resume(w.ctx, homes[2].ID))
		w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{mover.ID}, "coast"))
		time.Sleep(10 * time.Second)
		w.ok(w.authority.Revoke(w.ctx, mover.ID))
		w.stop(lost[:3]...)
		w.startFrom("empty", lost[:3]...)
		for _, id := range left {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(15 * time.Second)

		for h, want := range map[*home]string{homes[0]: "revoked", homes[1]: "suspended", homes[2]: "new", added: "new", mover: "revoked"} {
			if d, err := w.Device(w.ctx, h.ID); d.State != want || d.Region != "coast" {
				w.Errorf("%s was %s, and is %q in %q (%v)", h.Name, want, d.State, d.Region, err)
			}
		}
	})
}

func TestADecisionReachesTheAuditLogThoughItsNodesRestartAtOnce(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.stop(1, 2, 3, 4, 5)
		for id := range topology.NodeID(3) {
			w.start(id + 1)
		}
		time.Sleep(5 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{Stopped: []string{"n4"}}))
		w.stop(1, 2, 3)
		for id := range topology.NodeID(5) {
			w.start(id + 1)
		}
		for range 2 {
			time.Sleep(10 * time.Second)
			if n := w.audited("stopped"); n != 1 {
				w.Fatalf("the audit log has the decision %d times", n)
			}
			w.restartAfter(time.Second, 0)
		}
	})
}

func (w *world) loadAuthority() bootstrap.Authority {
	return must(bootstrap.LoadAuthority(w.bench.Disk, bootstrap.AuthorityPath(folder)))
}

func TestAStolenNodeThatALossLetsBackInIsShutOutByTheAuditLog(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		w.copyEarly()
		replacement := api.JoinRequest{Site: topology.Site{Name: "n1"}, Replaces: "n1", Stolen: true}
		must(w.loadAuthority().Admit(w.ctx, w.authority, replacement, vfs.NewMem(), folder))
		thefts := bootstrap.TheftsIn(must(w.At(1).Audit(w.ctx, 0)))
		w.goOnFromEarly()

		for _, due := range []bool{true, false} {
			change := must(w.loadAuthority().RepeatTheft(w.ctx, w.authority, thefts[0]))
			config := w.nodes[2].FleetConfig()
			if stolen, _ := config.Topology.Node(1); stolen.State != topology.Removed || config.Keys.LastTheft == 0 || (change.Serial != 0) != due {
				w.Errorf("after the change %+v, the stolen node is %s, and the last theft is %d", change, stolen.State, config.Keys.LastTheft)
			}
		}
	})
}

// K93. The thief runs on, with an empty disk, and the decision takes the copy of the audit log.
func TestAStolenNodeIsNoMemberOnceALossIsAccepted(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.copyEarly()
		must(w.loadAuthority().Admit(w.ctx, w.authority, api.JoinRequest{Site: topology.Site{Name: "n1"}, Replaces: "n1", Stolen: true}, vfs.NewMem(), folder))
		thefts := bootstrap.TheftsIn(must(w.At(1).Audit(w.ctx, 0)))
		w.copyDisks("lost", 1, 2, 3, 4, 5)
		w.startFrom("early", 1, 2, 3, 4, 5)
		time.Sleep(5 * time.Second)
		honest := w.authority.At(3)
		stolen := w.loadAuthority().StolenAmong(must(honest.Cluster(w.ctx)).Nodes, thefts)
		must(honest.Decide(w.ctx, api.Decision{AcceptLoss: true, Stolen: stolen}))
		time.Sleep(10 * time.Second)
		if epoch := w.nodes[2].FleetConfig().Epoch; epoch < 2 || w.nodes[1].FleetConfig() != nil || must(honest.Cluster(w.ctx)).Nodes[0].Reachable {
			w.Errorf("in epoch %d, the stolen node has rejoined", epoch)
		}
		must(w.loadAuthority().RepeatTheft(w.ctx, honest, thefts[0]))
		if stolen, _ := w.nodes[2].FleetConfig().Topology.Node(1); stolen.State != topology.Removed {
			w.Errorf("the stolen node is %s", stolen.State)
		}
	})
}

func TestAMovedHomeThatARestoreRevokesAgainIsListedInItsNewRegion(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		h := w.homes("north", 1)[0]
		w.move(h, "coast")
		var file bytes.Buffer
		w.ok(w.Backup(w.ctx, &file))
		w.ok(w.authority.Revoke(w.ctx, h.ID))
		w.restore(file.Bytes(), must(w.Audit(w.ctx, 0))...)
		if listed := must(w.Devices(w.ctx, client.DeviceFilter{})).Devices; len(listed) != 1 || listed[0].Region != "coast" || listed[0].State != "revoked" {
			w.Errorf("the list is %+v", listed)
		}
	})
}

// Its old shard still has its parcel, and would hand that over again if the revocation found nobody.
func TestAShardsAcceptedLossRevivesNoMoverWhoseNameWasErased(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		mover := w.homes("north", 1)[0]
		lost, _ := w.coastsMajority()
		seats := w.nodes[1].FleetConfig().Topology.Seats(3)
		left := slices.DeleteFunc(seats[:], func(id topology.NodeID) bool { return slices.Contains(lost[:3], id) })
		w.stop(left...)
		time.Sleep(5 * time.Second)
		w.ok(w.authority.Move(w.ctx, []checkin.DeviceID{mover.ID}, "coast"))
		time.Sleep(10 * time.Second)
		w.ok(w.authority.Revoke(w.ctx, mover.ID))
		w.ok(w.authority.Forget(w.ctx, mover.ID))
		w.stop(lost[:3]...)
		w.startFrom("empty", lost[:3]...)
		for _, id := range left {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(15 * time.Second)
		if d, err := w.Device(w.ctx, mover.ID); d.State != "revoked" || d.Name != "" {
			w.Errorf("it is %q, and is named %q (%v)", d.State, d.Name, err)
		}
	})
}

// B1341. The second was revoked, says the authority, at a time that the cluster has not forgotten.
func TestARevocationThatIsMadeAgainKeepsItsDateIfThatWasForgotten(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		homes, known := w.homes("north", 2), time.Now()
		time.Sleep(10 * time.Second)
		var file bytes.Buffer
		w.ok(w.Backup(w.ctx, &file))
		time.Sleep(10 * time.Second)
		forgotten := time.Now()
		time.Sleep(10 * time.Second)
		w.restore(file.Bytes())
		now := time.Now()
		w.ok(w.authority.RevokeAgain(w.ctx, homes[0].ID, false, forgotten))
		w.ok(w.authority.RevokeAgain(w.ctx, homes[1].ID, false, known))
		for i, want := range []time.Time{forgotten, now} {
			if got := must(w.Device(w.ctx, homes[i].ID)).Revoked; got.Sub(want).Abs() > 5*time.Second {
				w.Errorf("%s was revoked at %v, want %v", homes[i].Name, got, want)
			}
		}
	})
}

// B1345. It has been rated lower since it was given its credential.
func TestAHomeThatIsEnrolledAgainKeepsItsCredentialsRatingAsItsHighest(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		in := api.Applications{Devices: applicants("north", 1)}
		a := in.Devices[0]
		in.Held = map[string]api.Curve{a.Name: api.CurveOf(plan.Curve{Watts: 10, Shape: plan.Line})}
		in.HeldRatings = map[string]unit.Watts{a.Name: 2 * a.Rating}
		must(w.EnrollAgain(w.ctx, in, nil))
		id := must(w.EnrollAgain(w.ctx, in, nil))[0].ID
		if d := must(w.Device(w.ctx, id)); d.Rating != a.Rating {
			w.Errorf("it is rated %d W, want %d", d.Rating, a.Rating)
		}
		w.ok(w.Rerate(w.ctx, id, 2*a.Rating)) // no token may pass the highest
	})
}

// B1003. The shard loses the revocation, and the fleet group is away, so nothing repeats it.
func TestAHomeWhoseRevocationWasLostGetsNoPlan(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		homes := w.homes("coast", 2)
		for _, h := range homes {
			w.checkIn(h)
		}
		lost, _ := w.coastsMajority()
		layout := w.nodes[1].FleetConfig().Topology
		seats, fleets := layout.Seats(3), layout.Seats(topology.Fleet)
		left := slices.DeleteFunc(slices.Clone(seats[:]), func(id topology.NodeID) bool { return slices.Contains(lost[:3], id) })
		away := slices.DeleteFunc(fleets[:], seats.Has)[:3]
		time.Sleep(2 * time.Second)
		w.stop(left...)
		time.Sleep(5 * time.Second)
		w.ok(w.authority.Revoke(w.ctx, homes[0].ID))
		time.Sleep(2 * time.Second)
		w.stop(lost[:3]...)
		w.startFrom("empty", lost[:3]...)
		for _, id := range left {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		w.stop(away...)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(15 * time.Second)

		granted := func(h *home) bool {
			reply, _ := handshaketest.CheckIn(h.client, checkin.Request{Number: 99, Offer: h.Rating, Version: h.plan.Version}, func(message []byte) []byte {
				resp, err := w.web.Post("https://"+w.profile.Nodes[lost[0]-1]+"/c", "", bytes.NewReader(message))
				w.ok(err)
				defer resp.Body.Close()
				return must(io.ReadAll(resp.Body))
			})
			return reply.Plan.Version != 0
		}
		if revoked, other := granted(homes[0]), granted(homes[1]); revoked || !other {
			w.Errorf("that the revoked home was granted a plan is %v, and that the other was is %v", revoked, other)
		}
	})
}
