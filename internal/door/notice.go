package door

import (
	"time"

	"prearm/internal/topology"
)

// A Notice is what a door adds to the shards' replies.
type Notice struct {
	// Resend must outlast a storm's queue. AckResend is for the acknowledgement
	// that follows a report, whose reply passes that queue.
	Resend, AckResend time.Duration
	Topology          topology.Topology
}

// An early resend rescues a device from a lost packet or a dead door. One that
// comes before a storm's queue has drained only lengthens it. journal/resends.md
// has the measurements.
const (
	leastResend = 300 * time.Millisecond
	mostResend  = 4 * time.Second
	// queueing is how long each of a node's devices keeps one core from the last.
	queueing = 24 * time.Microsecond
	// stormPackets is what a device costs a node's network in a storm: its own
	// four, and its part of the copies and renewals.
	stormPackets = 4.4
)

// NewNotice returns the notice for a node with the given number of cores and,
// unless that is zero, limit on its packets a second.
func NewNotice(t topology.Topology, cores, packetRate int) *Notice {
	devices := 0
	for _, region := range t.Regions {
		devices += region.Devices
	}
	devices /= max(1, len(t.Members()))
	opening := queueing * time.Duration(devices/min(cores, maxClerks))
	var sending time.Duration
	if packetRate > 0 {
		sending = time.Duration(stormPackets * float64(devices) * float64(time.Second) / float64(packetRate))
	}
	bound := func(d time.Duration) time.Duration { return min(max(d, opening, leastResend), mostResend) }
	// An acknowledgement still meets the reports on their way in, which are a third of the packets.
	return &Notice{Resend: bound(sending), AckResend: bound(sending / 3), Topology: t}
}
