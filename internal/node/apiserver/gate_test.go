package apiserver

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/semaphore"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/balance"
	"prearm/internal/core/fleet"
)

func TestAGateBoundsWorkAndWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate("exports", 2, 3), time.Now()
		var callers sync.WaitGroup
		for range 9 {
			callers.Go(func() {
				if leave, err := g.enter(t.Context()); err == nil {
					defer leave()
					time.Sleep(time.Second)
				}
			})
		}
		callers.Wait()
		if took, refused := time.Since(began), g.turnedAway.Load(); took != 3*time.Second || refused != 4 {
			t.Errorf("took %v and turned away %d, want five in three rounds", took, refused)
		}
	})
}

func TestATokenThatFillsAGateKeepsNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate("exports", 2, 3), time.Now()
		var callers sync.WaitGroup
		var running, most atomic.Int32
		call := func(token string) {
			leave, err := g.enter(context.WithValue(t.Context(), callerKey{}, principal{Token: fleet.Token{Name: token}}))
			if token == "other" && (err != nil || time.Since(began) > 0) {
				t.Errorf("the other token got %v after %v", err, time.Since(began))
			}
			if err == nil {
				defer leave()
				most.Store(max(most.Load(), running.Add(1)))
				time.Sleep(time.Second)
				running.Add(-1)
			}
		}
		for _, token := range slices.Concat(slices.Repeat([]string{"greedy"}, 9), []string{"other", "third", "fourth"}) {
			callers.Go(func() { call(token) })
			synctest.Wait()
		}
		if callers.Wait(); most.Load() != 3 || len(g.lanes) > 0 {
			t.Errorf("%d ran at once, and %d lanes are left", most.Load(), len(g.lanes))
		}
	})
}

// S1153.
func TestNobodyWaitsForADraftInAnotherTokensLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate("exports", 1, 3), time.Now()
		as := func(token string) context.Context {
			return context.WithValue(t.Context(), callerKey{}, principal{Token: fleet.Token{Name: token}})
		}
		var m memo[int, int32]
		var drafts atomic.Int32
		draft := func(token string) {
			_, _ = m.getInTurn(as(token), g, 1, time.Hour, func(context.Context) (int32, error) { return drafts.Add(1), nil })
		}
		endDownload, _ := g.enter(as("slow"))
		time.AfterFunc(time.Minute, endDownload)
		var callers sync.WaitGroup
		callers.Go(func() { draft("slow") })
		synctest.Wait()
		if draft("other"); time.Since(began) > 0 {
			t.Errorf("the other token waited for %v", time.Since(began))
		}
		if callers.Wait(); drafts.Load() != 1 {
			t.Errorf("made %d drafts", drafts.Load())
		}
	})
}

func TestTenConsolesShareOneDraft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m memo[int, int]
		drafts := 0
		var consoles sync.WaitGroup
		for i := range 10 {
			consoles.Go(func() {
				time.Sleep(time.Duration(i) * 650 * time.Millisecond)
				_, _ = m.get(t.Context(), 1, draftCacheTimeout, func(context.Context) (int, error) {
					drafts++
					time.Sleep(time.Second)
					return drafts, nil
				})
			})
		}
		consoles.Wait()
		time.Sleep(draftCacheTimeout)
		if fresh, _ := m.get(t.Context(), 1, draftCacheTimeout, func(context.Context) (int, error) { return 7, nil }); drafts != 1 || fresh != 7 {
			t.Errorf("made %d drafts, and later got %d", drafts, fresh)
		}
	})
}

func TestAFloodOfReadinessChecksSharesOneSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var surveys atomic.Int64
		s := New(Config{
			FleetConfig: func() *fleet.Config { return new(fleet.Config) },
			CaughtUp:    func() (bool, []string) { return true, nil },
			Clocks:      func() mesh.Clocks { return mesh.Clocks{Cluster: 1} },
			HomePlan:    func() *balance.Plan { return new(balance.Plan) },
			SlowNodes:   func() []multiraft.SlowNode { return nil },
			Moved:       func() map[topology.NodeID]topology.Site { return nil },
			Survey:      func(context.Context) map[topology.NodeID]NodeStatus { surveys.Add(1); return nil },
		})
		for range 1000 {
			s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
			time.Sleep(time.Millisecond)
		}
		if n := surveys.Load(); n != 10 {
			t.Errorf("1,000 checks in a second made %d surveys of the nodes; want 10", n)
		}
	})
}

// S1034.
func TestLargeBodiesAreCheckedInTurnAndHoldUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := &Server{values: semaphore.NewWeighted(maxValues)}, time.Now()
		var callers sync.WaitGroup
		for i, values := range []int{600_000, 600_000, 600_000, 10} {
			callers.Go(func() {
				request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat(",", values)))
				s.withinMemory(humago.NewContext(nil, request, httptest.NewRecorder()), func(h huma.Context) {
					if body, _ := io.ReadAll(h.BodyReader()); len(body) != values || time.Since(began) != time.Duration(i%3)*time.Second {
						t.Errorf("body %d came after %v, with %d bytes", i, time.Since(began), len(body))
					}
					time.Sleep(time.Second)
				})
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}
