package storm

import (
	"time"

	"prearm/protocol/unit"
)

const (
	// A link is full while most peers take fullRoundTrip to answer. Distance alone may account for 200 ms.
	fullRoundTrip = 300 * time.Millisecond
	// A rate is taken from a packet for every other home, since the first reports pass before the link is seen to be full,
	// and from leastPackets at least. A silence of longestGap is an outage, and is left out.
	leastPackets = 500
	longestGap   = time.Second
	// rateMemory is how long it is believed.
	rateMemory = 10 * time.Minute
)

// A Throughput is how many of the homes' packets a link carried while it was full. That may be far fewer than
// nodes measure among themselves in calm, and homes that are paced for more resend until little else gets through.
// See journal/congestion.md.
type Throughput struct {
	// These are of the present storm.
	packets       int
	full          time.Duration
	noted, fullAt unit.Instant

	rate     PacketRate
	measured unit.Instant
}

// Note counts packets that have just come from homes or gone to them, given how long most peers now take to answer.
func (t *Throughput) Note(n *Node, packets int, roundTrip time.Duration, now unit.Instant) {
	since := now.Sub(t.noted)
	t.noted = max(t.noted, now)
	if roundTrip < fullRoundTrip || since > longestGap {
		return
	}
	if now.Sub(t.fullAt) > MinSpan {
		t.packets, t.full = 0, 0
	}
	t.packets, t.full, t.fullAt = t.packets+packets, t.full+max(since, 0), now
	if t.packets >= max(int(n.Homes)/2, leastPackets) && t.full >= rateWindow {
		t.rate, t.measured = PacketRate(float64(t.packets)/t.full.Seconds()), now
	}
}

// Rate returns the last that was measured, or zero if none is remembered.
func (t *Throughput) Rate(now unit.Instant) PacketRate {
	if now.Sub(t.measured) > rateMemory {
		return 0
	}
	return t.rate
}
