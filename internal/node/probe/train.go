package probe

import (
	"net/netip"
	"time"

	"prearm/internal/core/storm"
	"prearm/protocol/unit"
)

const (
	// peersPerTrain is enough that they are faster together than any one machine.
	peersPerTrain = 6
	// firstWindow is the most packets that a train begins with. It is less than an interface queues.
	firstWindow = 192
	// leastRounds keeps the window small beside a short train. Echoes come a window at a time, which blurs the rate.
	leastRounds = 24
	// queueTarget is the delay that a train adds to other traffic. Below it, the train speeds up.
	// It is more than a busy machine's jitter, which would otherwise keep the train slow.
	queueTarget = 4 * time.Millisecond
	// trainTimeout ends a train whose echoes have stopped.
	trainTimeout = 250 * time.Millisecond
)

// A train is one measurement. As in TCP, each echo lets another packet go, and two while no queue has
// formed. So it fills the machine's link whatever the distance to the peers, and overflows no buffer.
type train struct {
	size, unsent int
	began        unit.Instant
	shortest     map[netip.AddrPort]time.Duration // round trip to each peer
	// carried counts round trips: the train's own, and those of peers' trains that are echoed meanwhile.
	carried int
	echoes  []echo
}

// An echo is when one came back, and how many round trips had been carried by then.
type echo struct {
	at      unit.Instant
	carried int
}

func newTrain(size int, now unit.Instant) *train {
	return &train{size: size, unsent: size, began: now, shortest: map[netip.AddrPort]time.Duration{}, echoes: make([]echo, 0, size)}
}

// open returns how many packets to send at first to one of so many peers.
func (t *train) open(peers int) int {
	return t.take(max(min(firstWindow, t.size/leastRounds)/peers, 1))
}

// echoed takes note of an echo, and returns how many more packets to send to its peer.
func (t *train) echoed(peer netip.AddrPort, sent, now unit.Instant) int {
	if sent < t.began || sent > now || len(t.echoes) == t.size {
		return 0
	}
	t.carried++
	t.echoes = append(t.echoes, echo{now, t.carried})
	roundTrip := now.Sub(sent)
	if shortest, known := t.shortest[peer]; !known || roundTrip < shortest {
		t.shortest[peer] = roundTrip
	}
	if roundTrip-t.shortest[peer] < queueTarget {
		return t.take(2)
	}
	return t.take(1)
}

func (t *train) take(packets int) int {
	packets = min(packets, t.unsent)
	t.unsent -= packets
	return packets
}

func (t *train) over(now unit.Instant) bool {
	last := t.began
	if len(t.echoes) > 0 {
		last = t.echoes[len(t.echoes)-1].at
	}
	return len(t.echoes) == t.size || now.Sub(last) >= trainTimeout
}

// rate returns the packets a second that were carried once the train was up to speed, and before it
// ran out. It returns zero if the train did not get that far, or took no time.
func (t *train) rate() storm.PacketRate {
	if len(t.echoes) <= t.size*3/4 {
		return 0
	}
	from, to := t.echoes[t.size/4], t.echoes[t.size*3/4]
	if to.at == from.at {
		return 0
	}
	return storm.PacketRate(2 * float64(to.carried-from.carried) / to.at.Sub(from.at).Seconds())
}
