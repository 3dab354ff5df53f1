package apiserver_test

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

func thisMonth() string { return time.Now().UTC().Format("2006-01") }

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
