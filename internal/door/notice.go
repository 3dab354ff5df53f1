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
	each := queueing / time.Duration(min(cores, maxClerks))
	if packetRate > 0 {
		each = max(each, time.Duration(queuedPackets*float64(time.Second))/time.Duration(packetRate))
	}
	queue := each * time.Duration(devices/max(1, len(t.Members())))
	return &Notice{Generation: generation, Resend: min(max(queue, leastResend), mostResend), Topology: t}
}
