package door

import (
	"sync"
	"time"

	"prearm/internal/udp"
	"prearm/internal/unit"
)

// inboxBatches bounds the packets that are read but not yet opened. It takes a
// whole storm: the kernel's buffer is far smaller, and a packet dropped there
// costs its device a resend.
const inboxBatches = 4096

// An inbox is a queue that turns into a stack under overload. Served in order,
// a long queue yields only replies that come too late: each device has by then
// sent copies, and at last a new request. Served newest first, a device that is
// answered gets its next request through too, and the old packets have whatever
// time is left. journal/overload.md has the measurements.
type inbox struct {
	// ready holds a token for each batch.
	ready chan struct{}

	mu      sync.Mutex
	batches []arrival
}

type arrival struct {
	packets []udp.Packet
	at      unit.Instant
}

func newInbox() *inbox { return &inbox{ready: make(chan struct{}, inboxBatches)} }

// put adds a batch. A full inbox drops its oldest, and says how many packets that had.
func (in *inbox) put(packets []udp.Packet, now unit.Instant) (dropped int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.batches = append(in.batches, arrival{packets, now})
	if len(in.batches) > inboxBatches {
		return len(in.takeOldest())
	}
	in.ready <- struct{}{} // there are never more tokens than batches
	return 0
}

// take returns the oldest batch or, if that has waited too long, the newest.
// The caller must have had a token.
func (in *inbox) take(now unit.Instant, tooLong time.Duration) (packets []udp.Packet) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if now.Sub(in.batches[0].at) <= tooLong {
		return in.takeOldest()
	}
	last := len(in.batches) - 1
	packets, in.batches[last] = in.batches[last].packets, arrival{}
	in.batches = in.batches[:last]
	return packets
}

func (in *inbox) takeOldest() (packets []udp.Packet) {
	packets, in.batches[0] = in.batches[0].packets, arrival{}
	in.batches = in.batches[1:]
	return packets
}
