package storm

import (
	"cmp"
	"time"

	"prearm/protocol/unit"
)

const (
	// packetsPerArrival is what a home's packet is taken to cost the link: itself, its reply, and what nodes say of it, on a link of half the measured rate.
	packetsPerArrival = 8
	// maxSlack bounds what a crowd adds to the time in which a silent leader is replaced.
	maxSlack = 4 * time.Second
	// slowRate stands in for a rate that is not known, as when a new fleet joins before its nodes could measure theirs.
	// To guess too low costs little, since the round trips to other nodes bound the slack too.
	slowRate PacketRate = 1000
)

// LinkClear returns when the machine's link will have dealt with some packets from homes that have just come, given when it
// would have been clear without them. Calls between nodes may be held up until then. Nodes that took that for a death
// would hold elections, and send their batches again, when they can least afford to. See journal/lost-site.md.
func (n Node) LinkClear(before unit.Instant, arrivals int, now unit.Instant) unit.Instant {
	cost := time.Duration(arrivals) * packetsPerArrival * time.Second / time.Duration(cmp.Or(n.Carried, n.Packets, slowRate))
	return min(max(before, now).Add(cost), now.Add(maxSlack))
}

// Onset returns how long the first reports of a storm will hold up a link that an earlier one filled. They come
// all at once, so that a request for slack which is sent after them comes too late.
func (n Node) Onset() time.Duration {
	if n.Carried == 0 {
		return 0
	}
	return min(time.Duration(n.Homes*float64(time.Second)/float64(n.Carried)), maxSlack)
}
