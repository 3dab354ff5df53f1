package apiserver_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
)

// Three tokens suspend and resume the same homes through a series of faults, and one token is revoked meanwhile.
// They move on to other homes every second, so that no later order hides one that was lost.
func TestTheRosterFollowsTheAuditLogThroughFaults(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed := range depth.Choose[uint64](2, 2, 12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 9, func(w *world) {
				homes, random := append(w.homes("north", 200), w.homes("coast", 200)...), rand.New(rand.NewPCG(seed, 9))
				homes, spare := homes[:399], homes[399]
				random.Shuffle(len(homes), reflect.Swapper(homes))
				w.bench.Net.SetDelay(20 * time.Millisecond)
				ctx, stop := context.WithCancel(w.ctx)
				var operators sync.WaitGroup
				var confirmed [3][]string
				began := time.Now()
				for i := range uint64(3) {
					c := w.with(must(w.CreateToken(w.ctx, fmt.Sprint("op-", i), "operate")).Secret)
					operators.Go(func() { confirmed[i] = suspendAndResume(ctx, c, homes, began, rand.New(rand.NewPCG(seed, i))) })
				}
				for n, fault := range random.Perm(4) {
					time.Sleep(2 * time.Second)
					if n == 3 {
						operators.Go(func() { _ = w.RevokeToken(ctx, "op-0") }) // the audit log says what came of it
					}
					w.strike(fault, spare, random)
					w.awaitHealth()
				}
				stop()
				operators.Wait()
				time.Sleep(15 * time.Second)
				w.compareWithAudit(slices.Concat(confirmed[:]...))
			})
		})
	}
}

// suspendAndResume returns the names of the homes whose suspension was confirmed. It gives each request up after 2 s.
func suspendAndResume(ctx context.Context, c *client.Client, homes []*home, began time.Time, random *rand.Rand) (confirmed []string) {
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond) {
		c.Prefer(random.IntN(9))
		h := homes[(int(time.Since(began)/time.Second)+random.IntN(2))%len(homes)]
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		if random.IntN(3) == 0 {
			_ = c.Resume(brief, h.ID)
		} else if c.Suspend(brief, h.ID) == nil {
			confirmed = append(confirmed, h.Name)
		}
		cancel()
	}
	return confirmed
}

// strike pauses the fleet group's leader, cuts what it hears, stops a shard for longer than an order is tried, or takes that leader's disk back.
func (w *world) strike(fault int, spare *home, random *rand.Rand) {
	id, length := topology.NodeID(*must(w.Cluster(w.ctx)).Groups[0].Leader), time.Duration(1000+random.IntN(4000))*time.Millisecond
	switch fault {
	case 0:
		w.bench.Net.Pause(id)
	case 1:
		for other := range w.nodes {
			w.bench.Net.Cut(other, id)
		}
	case 2:
		majority, _ := w.coastsMajority()
		for _, node := range majority {
			for other := range w.nodes { // so that an order is still on its way when it is seen in the audit log
				w.bench.Net.SetDistance(other, node, 120*time.Millisecond)
			}
		}
		go w.Suspend(w.ctx, spare.ID) //nolint:errcheck // the audit log says what came of it
		for log := []api.AuditEntry(nil); !slices.ContainsFunc(log, func(e api.AuditEntry) bool { return strings.Contains(e.Action, `suspended device "`+spare.Name) }); {
			time.Sleep(5 * time.Millisecond)
			w.ok(w.At(int(id)-1).Call(w.ctx, http.MethodGet, "/v1/audit?newest=20", nil, &log))
		}
		w.stop(majority...)
		time.Sleep(12 * time.Second)
		for _, node := range majority {
			w.start(node)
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

func (w *world) compareWithAudit(confirmed []string) {
	audited, everSuspended, revoked := map[string]bool{}, map[string]bool{}, false
	for _, e := range must(w.Audit(w.ctx, 0)) {
		if revoked && e.Actor == "op-0" {
			w.Errorf("%+v follows its token's revocation", e)
		}
		switch words := strings.Fields(strings.ReplaceAll(e.Action, `"`, "")); words[0] {
		case "revoked":
			revoked = true
		case "suspended":
			audited[words[2]], everSuspended[words[2]] = true, true
		case "resumed":
			delete(audited, words[2])
		}
	}
	if len(confirmed) == 0 || slices.ContainsFunc(confirmed, func(name string) bool { return !everSuspended[name] }) {
		w.Errorf("the suspensions of %v were confirmed, and the audit log has %v", confirmed, everSuspended)
	}
	roster := map[string]bool{}
	for _, d := range must(w.Suspects(w.ctx)) {
		roster[d.Name] = true
	}
	if diff := cmp.Diff(audited, roster); diff != "" {
		w.Errorf("the suspended homes differ (-audit log +roster):\n%s", diff)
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
