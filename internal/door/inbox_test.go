package door

import (
	"testing"
	"time"

	"prearm/internal/udp"
	"prearm/internal/unit"
)

func TestAnInboxServesTheNewestOnlyOnceTheOldestIsLate(t *testing.T) {
	in := newInbox()
	for size := 1; size <= 4; size++ {
		in.put(make([]udp.Packet, size), unit.Instant(0).Add(time.Duration(size)*time.Second))
	}
	for i, want := range []struct {
		at   time.Duration
		size int
	}{{4 * time.Second, 1}, {6 * time.Second, 4}, {6 * time.Second, 3}, {6 * time.Second, 2}} {
		<-in.ready
		if got := len(in.take(unit.Instant(0).Add(want.at), 3*time.Second)); got != want.size {
			t.Errorf("take %d gave batch %d, want %d", i, got, want.size)
		}
	}
}

func TestAFullInboxDropsItsOldest(t *testing.T) {
	in := newInbox()
	dropped := in.put(make([]udp.Packet, 7), 0)
	for range inboxBatches {
		dropped += in.put(make([]udp.Packet, 1), 0)
	}
	if dropped != 7 || len(in.ready) != inboxBatches || len(in.batches) != inboxBatches {
		t.Errorf("dropped %d packets, and has %d tokens for %d batches", dropped, len(in.ready), len(in.batches))
	}
}
