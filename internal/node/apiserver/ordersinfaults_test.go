package apiserver_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
)

// Three tokens suspend and resume the same homes, while nodes are cut off, paused, and restarted on old disks. One token is revoked meanwhile.
func TestTheRosterFollowsTheAuditLogThroughFaults(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed := range depth.Choose[uint64](1, 1, 12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 7, func(w *world) {
				w.bench.Net.SetDelay(20 * time.Millisecond)
				homes := append(w.homes("north", 4), w.homes("coast", 2)...)
				for round := range uint64(3) {
					tallies := w.orderThroughFaults(homes, seed*10+round)
					w.awaitHealth()
					time.Sleep(15 * time.Second)
					w.compareWithAudit(homes, tallies)
				}
			})
		})
	}
}

// A resumeTally counts a token's requests to resume all devices, which are audited even if they change nothing.
type resumeTally struct{ asked, confirmed, audited int }

func (w *world) orderThroughFaults(homes []*home, seed uint64) map[string]*resumeTally {
	ctx, stop := context.WithCancel(w.ctx)
	var operators sync.WaitGroup
	tallies := map[string]*resumeTally{}
	for i := range uint64(3) {
		name, tally, random := fmt.Sprintf("op-%d-%d", seed, i), new(resumeTally), rand.New(rand.NewPCG(seed, i))
		tallies[name] = tally
		c := w.with(must(w.CreateToken(w.ctx, name, "operate")).Secret)
		operators.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond) {
				c.Prefer(random.IntN(7))
				switch id, choice := homes[random.IntN(len(homes))].ID, random.IntN(8); {
				case choice < 5:
					_ = c.Suspend(ctx, id) // the audit log says what came of it
				case choice < 7:
					_ = c.Resume(ctx, id)
				default:
					if tally.asked++; c.ResumeAll(ctx) == nil {
						tally.confirmed++
					}
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 9))
	for fault := range 3 {
		w.awaitHealth()
		time.Sleep(2 * time.Second) // so that orders flow again
		group := must(w.Cluster(w.ctx)).Groups[random.IntN(2)*random.IntN(4)]
		switch fault {
		case 1:
			operators.Go(func() { _ = w.RevokeToken(ctx, fmt.Sprintf("op-%d-0", seed)) })
		case 2:
			time.AfterFunc(500*time.Millisecond, stop) // so that no later order hides one that is lost
		}
		if group.Leader != nil {
			w.strike(topology.NodeID(*group.Leader), random)
		}
	}
	stop()
	operators.Wait()
	return tallies
}

// strike pauses a node, cuts what it hears, or stops it and takes its disk back by a restart.
func (w *world) strike(id topology.NodeID, random *rand.Rand) {
	length := time.Duration(1000+random.IntN(4000)) * time.Millisecond
	switch random.IntN(3) {
	case 0:
		w.bench.Net.Pause(id)
	case 1:
		for other := range w.nodes {
			w.bench.Net.Cut(other, id)
		}
	default:
		data := nodedir.DataPath(folder, fmt.Sprint("n", id))
		w.stop(id)
		w.ok(w.bench.Disk.RemoveAll("/old"))
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, data, "/old"))
		w.start(id)
		time.Sleep(length)
		w.stop(id)
		w.ok(w.bench.Disk.RemoveAll(data))
		must(vfs.Clone(w.bench.Disk, w.bench.Disk, "/old", data))
		w.start(id)
	}
	time.Sleep(length)
	w.bench.Net.Heal()
}

func (w *world) compareWithAudit(homes []*home, tallies map[string]*resumeTally) {
	suspended, revoked := map[string]bool{}, map[string]bool{}
	orders := 0
	for _, e := range must(w.Audit(w.ctx, 0)) {
		words := strings.Fields(strings.ReplaceAll(e.Action, `"`, ""))
		if words[0] == "revoked" {
			revoked[words[2]] = true
		}
		if tallies[e.Actor] == nil {
			continue
		}
		if orders++; revoked[e.Actor] {
			w.Errorf("%+v follows its token's revocation", e)
		}
		if words[1] == "every" {
			tallies[e.Actor].audited++
			clear(suspended)
		} else {
			suspended[words[2]] = words[0] == "suspended"
		}
	}
	if orders < 5 {
		w.Errorf("only %d orders were audited", orders)
	}
	for name, n := range tallies {
		if n.audited < n.confirmed || n.audited > n.asked {
			w.Errorf("%s's resumptions of all devices are %+v", name, *n)
		}
	}
	for _, h := range homes {
		if d := must(w.Device(w.ctx, h.ID)); (d.State == "suspended") != suspended[h.Name] {
			w.Errorf("%s is %s, and by the audit log it is suspended: %t", h.Name, d.State, suspended[h.Name])
		}
	}
}

// A device's revocation reaches three of its shard's disks, which are then lost. The fleet group loses nothing.
func TestAShardsAcceptedLossUndoesNoRevocationInSilence(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 9, func(w *world) {
		stolen := w.homes("coast", 1)[0]
		lost, _ := w.coastsMajority()
		var left []topology.NodeID
		for _, seat := range must(w.Cluster(w.ctx)).Groups[3].Seats {
			if id := topology.NodeID(seat.Node); !slices.Contains(lost[:3], id) {
				left = append(left, id)
			}
		}
		time.Sleep(2 * time.Second)
		w.stop(left...)
		time.Sleep(5 * time.Second)
		w.ok(w.authority.Revoke(w.ctx, stolen.ID))
		w.stop(lost[:3]...)
		for _, id := range lost[:3] {
			w.ok(w.bench.Disk.RemoveAll(nodedir.DataPath(folder, fmt.Sprint("n", id))))
		}
		for _, id := range slices.Concat(left, lost[:3]) {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		must(w.authority.Decide(w.ctx, api.Decision{AcceptLoss: true}))
		time.Sleep(15 * time.Second)

		warned := func() bool { return slices.Contains(codes(must(w.Cluster(w.ctx)).Warnings), "roster_unconfirmed") }
		if d := must(w.Device(w.ctx, stolen.ID)); d.State != "revoked" && !warned() {
			w.Fatalf("the revoked device is %s again, and nothing warns of that", d.State)
		}
		w.ok(w.authority.Revoke(w.ctx, stolen.ID))
		w.ok(w.authority.Confirm(w.ctx, api.Confirmation{Roster: true}))
		time.Sleep(2 * time.Second)
		if d := must(w.Device(w.ctx, stolen.ID)); d.State != "revoked" || warned() {
			w.Errorf("once the roster is confirmed the device is %s, and the warning stays: %t", d.State, warned())
		}
	})
}
