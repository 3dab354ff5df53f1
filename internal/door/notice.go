package door

import (
	"time"

	"prearm/internal/checkin"
	"prearm/internal/topology"
)

// A Notice is what a door adds to the shards' replies.
type Notice struct {
	// Generation is that of the keys that devices should be using.
	Generation checkin.Generation
	Resend     time.Duration
	Topology   topology.Topology

	// paced is how long the packet rate may hold a storm's packets.
	paced time.Duration
}

// An early resend rescues a device from a lost packet or a dead door. One that
// comes before a storm's queue has drained only lengthens it. journal/resends.md
// has the measurements.
const (
	leastResend = 300 * time.Millisecond
	mostResend  = 3 * time.Second
	// queueing is how long each of a node's devices keeps one core from the last.
	queueing = 24 * time.Microsecond
	// queuedPackets is as many of a device's four packets as are worth waiting
	// for, where a node's network is slower than its cores.
	queuedPackets = 3.5
)

// NewNotice returns the notice for a node with the given number of cores and,
// unless that is zero, limit on its packets a second.
func NewNotice(t topology.Topology, generation checkin.Generation, cores, packetRate int) *Notice {
	devices := 0
	for _, region := range t.Regions {
		devices += region.Devices
	}
	devices /= max(1, len(t.Members()))
	n := &Notice{Generation: generation, Topology: t}
	if packetRate > 0 {
		n.paced = min(time.Duration(queuedPackets*float64(devices)*float64(time.Second)/float64(packetRate)), mostResend)
	}
	queue := queueing * time.Duration(devices/min(cores, maxClerks))
	n.Resend = min(max(queue, n.paced, leastResend), mostResend)
	return n
}

// late is how long a packet may wait before the door counts as overloaded.
func (n *Notice) late() time.Duration { return max(n.paced, leastResend) }
