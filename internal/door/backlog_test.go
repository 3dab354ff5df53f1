package door

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/unit"
)

func fullBatch(of int) []int { return slices.Repeat([]int{of}, batchSize) }

func TestABacklogServesTheNewestOnlyOnceTheOldestIsLate(t *testing.T) {
	b := newBacklog[int]()
	for second := 1; second <= 4; second++ {
		b.put(fullBatch(second), unit.Instant(0).Add(time.Duration(second)*time.Second))
	}
	for i, want := range []struct {
		at    time.Duration
		batch int
	}{{4 * time.Second, 1}, {6 * time.Second, 4}, {6 * time.Second, 3}, {6 * time.Second, 2}} {
		<-b.ready
		if got := b.take(unit.Instant(0).Add(want.at), 3*time.Second)[0]; got != want.batch {
			t.Errorf("take %d gave batch %d, want %d", i, got, want.batch)
		}
	}
}

func TestAFullBacklogDropsItsOldest(t *testing.T) {
	b := newBacklog[int]()
	dropped := b.put([]int{1, 2, 3}, 0)
	for range backlogBatches {
		dropped = append(dropped, b.put(fullBatch(0), 0)...)
	}
	if !slices.Equal(dropped, []int{1, 2, 3}) || len(b.ready) != backlogBatches || len(b.batches) != backlogBatches {
		t.Errorf("dropped %v, and has %d tokens for %d batches", dropped, len(b.ready), len(b.batches))
	}
}

func TestATrickleTakesNoMoreRoomThanABurst(t *testing.T) {
	b := newBacklog[int]()
	for i := range 2 * batchSize {
		b.put([]int{i}, 0)
	}
	if len(b.ready) != 2 || b.take(0, 0)[batchSize-1] != batchSize-1 {
		t.Errorf("it has %d tokens, and is left with %v", len(b.ready), b.batches)
	}
}
