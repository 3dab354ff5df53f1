// Package storm is the cluster's whole policy for a crowd of check-ins: when a
// gateway forwards, when a leader commits, how long a device waits for a reply, and
// which resends a gateway serves. The device's half is in device/retry.go.
//
// Nobody tells it how fast a node is. Batches grow when a disk or a link is slow.
// When the cores are what is short, batches shrink and take the newest requests, so
// that homes which are already late wait least. And a resend that comes too soon costs
// little: the gateway that has the request merges it, and the others defer to that
// gateway. journal/resends.md and journal/newest-first.md have the measurements.
package storm

import (
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// A Node is what a gateway can see of its own machine and load.
type Node struct {
	Devices int
	// Cores is how many cores other programs leave to the node.
	Cores     float64
	Tunnelled bool
}

// devicesPerCore takes the node to get one core, however busy the machine is.
func (n Node) devicesPerCore() int { return int(float64(n.Devices) / max(n.Cores, 1)) }

// Gateways forward at the same moments of cluster time, so that one entry serves them
// all: each costs the five replicas some 2 ms of CPU, however little it holds.
const (
	// UrgentInterval is the time between those moments in a storm. In calm it is the shards' beat.
	UrgentInterval = 40 * time.Millisecond
	// crowdedCore is the number of devices to a core beyond which a node skips every second of
	// those moments. That spares it a tenth of its work, and so more time than it costs.
	crowdedCore = 32_000
	// Span is how long a storm lasts after its latest report.
	Span = 2 * time.Second
	// GatherWait is how long a leader waits for the other gateways' batches.
	GatherWait = 3 * time.Millisecond

	// MinBatch is the smallest limit on a batch.
	MinBatch = 256
	// MaxBatch is the most requests in one call to a shard, and MaxEntry the size in
	// bytes at which an entry takes no more batches. A slow disk costs the same for any size.
	MaxBatch = 8192
	MaxEntry = 4 << 20
)

// ForwardInterval returns the time between the moments at which the node forwards in a storm.
func (n Node) ForwardInterval() time.Duration {
	if n.devicesPerCore() > crowdedCore {
		return 2 * UrgentInterval
	}
	return UrgentInterval
}

// ForwardDelay returns how much longer a gateway holds a batch, which it began to hold age ago.
func ForwardDelay(now unit.UTC, age, interval time.Duration) time.Duration {
	sinceBeat := now.Sub(0) % interval
	if age > sinceBeat {
		return 0
	}
	return interval - sinceBeat
}

// BatchLimit returns the most requests for a gateway's next batch, while so many of
// its other batches have replies to send. Together they then hold about MaxBatch, and
// the rest of a storm stays in the queue, where a newer request can overtake it.
func BatchLimit(replying int) int {
	return max(MaxBatch/(1+replying), MinBatch)
}

// CommitDelay returns how long a leader rests after a commit that took so long.
// After a slow one, the gateways just answered are worth waiting for: a batch that
// missed the next entry would wait out two.
func CommitDelay(took time.Duration) time.Duration {
	return max(UrgentInterval/2-took, min(took/8, shard.CommitInterval))
}

// A device's first wait for a reply. A shorter one finds a dead gateway or a lost packet
// sooner. But even a merged copy is a packet, so the wait grows with a node's crowd:
// by the time for a device's four packets, and by work that the cores share.
const (
	MinResendDelay = 300 * time.Millisecond
	maxResendDelay = 4 * time.Second

	packetsDelay = 4 * time.Microsecond
	workDelay    = 10 * time.Microsecond
	// tunnelSlowing is how much longer packets take through a TUN or TAP interface.
	// They then queue before the gateway, where it cannot time them.
	tunnelSlowing = 3
)

// ResendDelay returns the wait that a reply names. If committing and sending that
// reply took longer still, the node is slower than it looks, or a peer is.
func (n Node) ResendDelay(took time.Duration) time.Duration {
	packets := packetsDelay
	if n.Tunnelled {
		packets *= tunnelSlowing
	}
	expected := max(packets*time.Duration(n.Devices)+workDelay*time.Duration(n.devicesPerCore()), MinResendDelay)
	measured := min(took, 3*expected) // an election says little of the next wait
	return min(max(expected, measured), maxResendDelay)
}

const (
	// lateWait is the wait at a gateway beyond which a resend is more likely due to a
	// queue than to a loss. Gateways are alike, so each judges the others by itself.
	lateWait = 250 * time.Millisecond
	// lastDeferred is the last attempt that is deferred. A gateway may seem well to
	// its peers, and yet not serve a device.
	lastDeferred = 6
	// CrossingWait is how long after a reply a copy of its request is taken to have crossed it on the way.
	CrossingWait = 250 * time.Millisecond
)

// Defers reports whether a gateway leaves a request to the gateway that was asked first,
// if that is another and is up. The gateway's own oldest request has waited so long.
func Defers(attempt uint8, waited time.Duration) bool {
	return attempt > 0 && attempt <= lastDeferred && waited > lateWait
}
