package storm

import (
	"time"

	"prearm/protocol/unit"
)

const (
	// A link is full while most peers take fullRoundTrip to answer. Distance alone may account for 200 ms.
	fullRoundTrip = 300 * time.Millisecond
	// A rate is taken from a packet for each home, and leastPackets at least. A silence of longestGap is an outage, and is left out.
	leastPackets = 1000
	longestGap   = time.Second
	// rateMemory is how long it is believed.
	rateMemory = 10 * time.Minute
)

// A Throughput is how many of the homes' packets a link carried while it was full. That may be far fewer than
// nodes measure among themselves in calm, and homes that are paced for more resend until little else gets through.
// See journal/congestion.md.
type Throughput struct {
	// These are of the present storm.
	packets, needed int
	full            time.Duration
	noted, fullAt   unit.Instant

	latest measurement
}

type measurement struct {
	rate PacketRate
	at   unit.Instant
}

// Note counts packets that have just come from homes or gone to them, given how long most peers now take to answer.
func (t *Throughput) Note(n *Node, packets int, roundTrip time.Duration, now unit.Instant) {
	since := now.Sub(t.noted)
	t.noted = max(t.noted, now)
	if roundTrip < fullRoundTrip || since > longestGap {
		return
	}
	if now.Sub(t.fullAt) > MinSpan {
		t.latest = t.settled(now)
		t.packets, t.full = 0, 0
	}
	t.packets, t.full, t.fullAt = t.packets+packets, t.full+max(since, 0), now
	t.needed = max(int(n.Homes), leastPackets)
	t.latest = t.from(t.needed)
}

// from returns the present storm's rate if it rests on enough packets, and otherwise the last.
func (t *Throughput) from(packets int) measurement {
	if t.packets < packets || t.full < rateWindow {
		return t.latest
	}
	return measurement{PacketRate(float64(t.packets) / t.full.Seconds()), t.fullAt}
}

// settled makes do with half of the packets once the link has cleared. Much of a short storm passes before the link is seen to be full.
func (t *Throughput) settled(now unit.Instant) measurement {
	if now.Sub(t.fullAt) <= MinSpan {
		return t.latest
	}
	return t.from(t.needed / 2)
}

// Rate returns the last that was measured, or zero if none is remembered.
func (t *Throughput) Rate(now unit.Instant) PacketRate {
	if m := t.settled(now); now.Sub(m.at) <= rateMemory {
		return m.rate
	}
	return 0
}
