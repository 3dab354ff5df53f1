package multiraft

import (
	"slices"
	"testing"
	"time"
)

// snapshotTimes returns when a seat takes snapshots in five minutes, if so many bytes come before each check.
func snapshotTimes(seat int, bytes func(now time.Duration) int) (times []time.Duration) {
	var g logGrowth
	for now := time.Duration(0); now < 5*time.Minute; now += snapshotCheckInterval {
		if g.add(bytes(now)); g.due(roomy, seat, false) {
			times = append(times, now)
			g.reset()
		}
	}
	return times
}

// calmBytes is about what a full shard logs between two checks, which have two or three of its entries.
func calmBytes(now time.Duration) int { return 15_000 * int(2+now/snapshotCheckInterval%2) }

func TestEachSeatTakesASnapshotSoonAfterAStormAtATimeOfItsOwn(t *testing.T) {
	const begins, ends = 10 * time.Second, 12 * time.Second
	var firsts []time.Duration
	for seat := range 5 {
		first := snapshotTimes(seat, func(now time.Duration) int {
			if begins <= now && now < ends {
				return 1 << 20
			}
			return calmBytes(now)
		})[0]
		if first < ends+2*time.Second || first > ends+10*time.Second || slices.Contains(firsts, first) {
			t.Errorf("seat %d took its first at %v, and the earlier seats at %v", seat, first, firsts)
		}
		firsts = append(firsts, first)
	}
}

func TestASteadyLogGetsNoEarlySnapshot(t *testing.T) {
	if times := snapshotTimes(0, calmBytes); len(times) != 2 || times[0] < 110*time.Second {
		t.Errorf("snapshots at %v, want one for each 8 MiB", times)
	}
}
