package apiserver_test

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

func thisMonth() string { return time.Now().UTC().Format("2006-01") }

func TestArmedTimeFromBeforeEveryNodeRebootedMovesWhenTheClocksAreSet(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "B302", "is still on the wrong day") {
		return
	}
	inWorld(t, 5, func(w *world) {
		w.restartWithClocksMoved(-day)
		homes := w.armedFleet()
		w.live(homes, lease)
		w.restartWithClocksMoved(0)
		w.live(homes, 10*time.Second)
		w.bench.Clock.Jump(day)
		w.live(homes, 20*time.Second)
		for _, h := range must(w.Availability(w.ctx, time.Now().Add(-2*day), time.Now().Add(-2*time.Hour))) {
			if h.Mean > 0 {
				w.Errorf("a mean of %d W is still on the wrong day", h.Mean)
			}
		}
	})
}

func TestRecordingAvailabilityLeavesAnIdleShardAtRest(t *testing.T) {
	if known.Bug(t, "N1305", "an idle shard committed") {
		return
	}
	inWorld(t, 5, func(w *world) {
		applied := func() uint64 { return must(w.Cluster(w.ctx)).Groups[1].Seats[0].Applied }
		time.Sleep(time.Minute)
		before := applied()
		time.Sleep(200 * time.Second)
		if made := applied() - before; made > 1 {
			w.Errorf("an idle shard committed %d entries in 200 s", made)
		}
	})
}
