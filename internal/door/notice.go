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
	mostResend  = 2 * time.Second
	// queueing is how long each of a node's devices keeps one core from the last.
	queueing = 24 * time.Microsecond
)

// NewNotice returns the notice for a node with the given number of cores.
func NewNotice(t topology.Topology, generation checkin.Generation, cores int) *Notice {
	devices := 0
	for _, region := range t.Regions {
		devices += region.Devices
	}
	queue := queueing * time.Duration(devices/max(1, len(t.Members()))/min(cores, maxClerks))
	return &Notice{Generation: generation, Resend: min(max(queue, leastResend), mostResend), Topology: t}
}
