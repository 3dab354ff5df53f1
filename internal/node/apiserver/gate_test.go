package apiserver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGateBoundsWorkAndWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate("exports", 2, 3), time.Now()
		var callers sync.WaitGroup
		for range 9 {
			callers.Go(func() {
				if g.enter(t.Context()) == nil {
					defer g.leave()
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
