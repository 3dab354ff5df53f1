package threads

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// intervalsUntil returns how many intervals of a load it takes for the gauge to read busy, or to stop.
func intervalsUntil(busy bool, g *gauge, cores float64) (n int) {
	for ; g.busy != busy && n < 1000; n++ {
		g.note(time.Duration(cores*float64(checkInterval)), false)
	}
	return n
}

func TestTheGaugeFollowsTheLoad(t *testing.T) {
	for _, c := range []struct {
		name  string
		from  gauge
		cores float64
		want  int
	}{
		{"a thread is fully busy", gauge{}, 1, 1},
		{"it has only a quarter of a core", gauge{}, 0.25, 10},
		{"calm never needs more threads", gauge{}, 0.15, 1000},
		{"calm returns", gauge{excess: maxExcess, busy: true}, 0.1, 20},
		{"a steady load keeps its threads", gauge{excess: busyExcess, busy: true}, 0.2, 1000},
	} {
		if got := intervalsUntil(!c.from.busy, &c.from, c.cores); got != c.want {
			t.Errorf("%s: it took %d intervals, want %d", c.name, got, c.want)
		}
	}
}

func TestLongWorkIsSoonForgotten(t *testing.T) {
	var g gauge
	for range 1000 {
		g.note(4*checkInterval, false)
	}
	if got := intervalsUntil(false, &g, 0); got != 10 {
		t.Errorf("it took %d intervals, want 10", got)
	}
}

func TestThreadsAreGivenBackForExpectedLoadAndAtTheEnd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var expected atomic.Bool
		go FollowLoad(ctx, expected.Load)
		want := func(after time.Duration, threads int) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			if got := runtime.GOMAXPROCS(0); got != threads {
				t.Errorf("%d threads, want %d", got, threads)
			}
		}
		want(time.Second, 3)
		want(time.Minute, 1) // a virtual minute takes almost no CPU
		expected.Store(true)
		want(checkInterval, 3)
		expected.Store(false)
		want(time.Minute, 1)
		cancel()
		want(0, 3)
	})
}
