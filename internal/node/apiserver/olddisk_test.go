package apiserver_test

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

// The routes come from the API's description, so a new one is tried too.
func TestNoReadOfAnOldDiskIsAnsweredButWhyItWaits(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		var spec struct{ Paths map[string]map[string]any }
		w.ok(w.Call(w.ctx, http.MethodGet, "/v1/openapi.json", nil, &spec))
		w.loseARevocation()
		w.start(1)
		w.start(2)
		time.Sleep(10 * time.Second)
		open := []string{"/v1/cluster", "/v1/clock", "/metrics", "/healthz"}
		toAuthority := append([]string{"/v1/capacity", "/v1/capacity/stream", "/v1/whoami"}, open...)
		var asking sync.WaitGroup
		for pattern, methods := range spec.Paths {
			if methods["get"] == nil || slices.Contains(open, pattern) {
				continue
			}
			path := regexp.MustCompile(`{\w+}`).ReplaceAllString(pattern, "1")
			waits := func(who string, err error) {
				if p, ok := errors.AsType[*api.Problem](err); !ok || p.Status != http.StatusServiceUnavailable && p.Status != http.StatusForbidden {
					w.Errorf("%s asks for %s, and gets the error %v", who, path, err)
				}
			}
			asking.Go(func() {
				waits("a token", w.At(0).Call(w.ctx, http.MethodGet, path, nil, nil))
				if !slices.Contains(toAuthority, pattern) {
					waits("the authority", w.authority.At(0).Call(w.ctx, http.MethodGet, path, nil, nil))
				}
			})
		}
		asking.Wait()
	})
}

// After a blackout, the only disk that has a revocation comes back last, on slow links. The token is tried at every other node all the while.
func TestARevokedTokenIsNotHonouredAtTheMomentOfCatchingUp(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 5, func(w *world) {
		stolen := w.with(w.loseARevocation())
		w.stop(4, 5)
		w.bench.View = errorfs.Wrap(w.bench.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && strings.Contains(op.Path, "fleet-config.json") {
				time.Sleep(300 * time.Millisecond) // so a node knows of the newer config before it holds it
			}
			return nil
		}))
		others := []topology.NodeID{1, 2, 4, 5}
		for _, id := range others {
			w.bench.Net.SetDistance(3, id, time.Duration(id)*30*time.Millisecond)
			w.start(id)
		}
		w.isolate(3, 1) // so one has only the others' word
		var asking sync.WaitGroup
		for _, id := range others {
			asking.Go(func() {
				for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					if _, err := stolen.At(int(id) - 1).Whoami(w.ctx); err == nil {
						w.Errorf("node %d honours the revoked token", id)
						return
					} else if isFinal(err) {
						return
					}
				}
				w.Errorf("node %d never caught up", id)
			})
		}
		time.Sleep(3 * time.Second)
		w.start(3)
		time.Sleep(10 * time.Second)
		w.bench.Net.Heal()
		asking.Wait()
	})
}
