package refmeter

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/protocol/unit"
)

func TestADipSurvivesAnOutageAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		zero, state := time.Now(), t.TempDir()
		var reachable atomic.Bool
		var trace []api.Sample
		start := func() (stop func()) {
			m := &Meter{State: state, Log: slog.New(slog.DiscardHandler)}
			m.Read = func(context.Context) (unit.Millihertz, error) {
				time.Sleep(50 * time.Millisecond)
				switch at := time.Since(zero); {
				case at == 5*time.Second:
					return 48_860, nil // one wild reading
				case at >= 20*time.Second && at < 30*time.Second:
					return 49_600, nil
				}
				return 50_000, nil
			}
			m.Post = func(_ context.Context, samples []api.Sample) error {
				if !reachable.Load() {
					return errors.New("no node answered")
				}
				trace = append(trace, samples...)
				return nil
			}
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				if err := m.Run(ctx); err != nil {
					t.Error(err)
				}
			})
			return func() { cancel(); running.Wait() }
		}

		reachable.Store(true)
		stop := start()
		time.Sleep(10 * time.Second)
		reachable.Store(false)
		time.Sleep(time.Minute)
		stop()
		stop = start()
		time.Sleep(time.Minute)
		reachable.Store(true)
		time.Sleep(3 * time.Second)
		stop()

		low := func(s api.Sample) bool { return s.Hz < 49.9 }
		first := slices.IndexFunc(trace, low)
		if first < 1 || len(trace) < first+201 || slices.ContainsFunc(trace[first+200:], low) || !low(trace[first+199]) {
			t.Fatalf("want one dip of 200 samples, got %v", trace)
		}
		if before, at := trace[first-1].Time.Sub(zero), trace[first].Time.Sub(zero); before != 19950*time.Millisecond || at != 20*time.Second {
			t.Errorf("the dip begins between %v and %v", before, at)
		}
		if !slices.IsSortedFunc(trace, func(a, b api.Sample) int { return a.Time.Compare(b.Time) }) || len(trace) > 200+80 {
			t.Errorf("%d samples, or out of order", len(trace))
		}
	})
}

func TestAFullBacklogGivesUpCalmFirst(t *testing.T) {
	var b backlog
	for i := range maxSamples + 1 {
		s := sample{unit.UTC(1000 * (i + 1)), 50_000}
		if i == 10 {
			s.f = 49_700
		}
		b.keep(s)
	}
	if len(b.samples) != 4 || b.samples[1].f != 49_700 || b.dropped != maxSamples-3 {
		t.Errorf("kept %d, dropped %d", len(b.samples), b.dropped)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode([]sample{{1_767_225_600_000, 49_990}, {1_767_225_600_050, 49_700}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if samples, err := decode(b); err == nil && len(b) < 10_000 {
			if again, err := decode(encode(samples)); err != nil || !slices.Equal(again, samples) {
				t.Errorf("%v became %v, %v", samples, again, err)
			}
		}
	})
}
