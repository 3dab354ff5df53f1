package apiserver_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// A lag is how long each sync of some of a node's files takes.
type lag struct{ atomic.Int64 }

func (l *lag) set(d time.Duration) { l.Store(int64(d)) }

// slowFiles gives the nodes that start from now on a lag in each sync of a file whose path has all the given parts.
func (w *world) slowFiles(parts ...string) *lag {
	l := new(lag)
	w.bench.View = errorfs.Wrap(w.bench.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if syncs && !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(op.Path, part) }) {
			time.Sleep(time.Duration(l.Load()))
		}
		return nil
	}))
	return l
}

// Slow disks cost only time, up to 2 s a sync.
func TestAMoveEndsOnSlowDisks(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "H503", "gave up waiting until the home has arrived") {
		return
	}
	inWorld(t, 5, func(w *world) {
		disks := w.slowFiles("/raft/log")
		w.skipTo(time.Now())
		h := w.homes("coast", 1)[0]
		disks.set(1800 * time.Millisecond)
		defer disks.set(0)
		w.await("the move is confirmed", func() bool { return w.authority.Move(w.ctx, []checkin.DeviceID{h.ID}, "north") == nil })
		w.await("the home has arrived", func() bool {
			moves, err := w.Moves(w.ctx)
			return err == nil && len(moves) == 0
		})
	})
}

// A link that is cut gets a detour.
func TestSlowLinksHideNoShardThatSoundLinksReach(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "N502", "answers lack a shard") {
		return
	}
	inWorld(t, 5, func(w *world) {
		for _, l := range [][2]topology.NodeID{{1, 2}, {3, 4}, {5, 1}} {
			w.bench.Net.SetDistance(l[0], l[1], 700*time.Millisecond)
			w.bench.Net.SetDistance(l[1], l[0], 700*time.Millisecond)
		}
		time.Sleep(lease)
		lacking := 0
		for i := range 60 {
			if c, err := w.At(i % 5).Capacity(w.ctx); err != nil || c.Fleet.Unknown > 0 {
				lacking++
			}
			time.Sleep(370 * time.Millisecond)
		}
		if lacking > 0 {
			w.Errorf("%d of 60 answers lack a shard", lacking)
		}
	})
}

// Two slow disks of five cost nothing.
func TestOneSlowDiskDelaysNoChange(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "N504", "making a token took") {
		return
	}
	inWorld(t, 5, func(w *world) {
		disk := w.slowFiles(dataOf(1), "fleet-config")
		w.skipTo(time.Now())
		time.Sleep(5 * time.Second)
		disk.set(2 * time.Second)
		w.Prefer(0)
		began := time.Now()
		if must(w.CreateToken(w.ctx, "fresh", "read")); time.Since(began) >= 2*time.Second {
			w.Errorf("making a token took %v", time.Since(began))
		}
	})
}

// Promise 9. The operator's profile still has the stolen node's address.
func TestAStolenNodeIsSentNoTokenOnceItIsReplaced(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "K36", "was sent the token") {
		return
	}
	inWorld(t, 5, func(w *world) {
		var sent atomic.Bool
		w.answerAsFirstNode(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			sent.Store(sent.Load() || strings.Contains(r.Header.Get("Authorization"), w.profile.Token))
			out.WriteHeader(http.StatusServiceUnavailable)
		}))
		must(w.loadAuthority().Admit(w.ctx, w.authority.At(1), api.JoinRequest{Site: siteOf("x"), Replaces: "n1", Stolen: true}, w.bench.Disk, folder))
		time.Sleep(2 * lease)
		if _ = w.whoami(w.with(w.profile.Token)); sent.Load() {
			w.Error("the replaced node was sent the token")
		}
	})
}

// Promise 6.
func TestACutOffNodeHonoursNoRevokedToken(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "N8", "the revoked token still reads") {
		return
	}
	inWorld(t, 5, func(w *world) {
		defer w.bench.Net.Heal()
		stolen := w.token("stolen", "read")
		leader, follower, rest := w.roles()
		w.isolate(follower, append(rest, leader)...)
		w.ok(w.At(int(leader-1)).RevokeToken(w.ctx, "stolen"))
		time.Sleep(lease)
		if _, err := stolen.At(int(follower - 1)).Contract(w.ctx); err == nil {
			w.Error("the revoked token still reads the contract")
		}
	})
}
