// Package storm is the cluster's whole policy for a crowd of check-ins: when a
// gateway forwards, when a leader commits, how long a device waits for a reply, and
// which resends a gateway serves. The device's half is in device/retry.go.
//
// No setting says how fast a node is. Homes are paced by what the reports of the last storm took, and by how far this one has got: see
// [Pace] and [Progress]. What a node measures of its Machine in calm sets the least and the most of that, and lets package balance
// divide the homes. The reports go first, and acknowledgements wait for them at the gateway, unless their curves have changed.
//
// Batches grow when a disk or a link is slow. When CPU is the bottleneck, batches shrink and take the newest
// requests, so that homes which are already late wait least. A resend that comes too soon costs little: the
// gateway that has the request merges it, and the others defer to that gateway. journal/uneven-machines.md,
// journal/resends.md and journal/newest-first.md have the measurements.
package storm

import (
	"cmp"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A PacketRate is packets a second, in and out together.
type PacketRate int64

// A Machine is what a node has measured of the machine that it runs on.
type Machine struct {
	// Packets is how many it can carry, or zero if that is not known.
	Packets PacketRate
	// Slowest and Fastest are the range of its recent measurements of that, or zero while those are too few to show one.
	Slowest, Fastest PacketRate
	// Cores is how many cores other programs leave to the node.
	Cores float64
}

// A storm costs a node packets and work for each home that prefers it. Replicating the shards costs
// every node alike: as much as replicationPart of the mean node's homes do.
const (
	packetsPerHome  = 5 // one of them between nodes
	workPerHome     = 18 * time.Microsecond
	replicationPart = 0.25
	// workPerSeat is what a replica of a shard costs over a whole storm, however few homes it has.
	workPerSeat = 5 * time.Millisecond
	// usualRate stands in for a rate that is not known.
	usualRate PacketRate = 600_000
)

// cores assumes that the node gets at least one, however busy the machine is.
func (m Machine) cores() float64 { return max(m.Cores, 1) }

// HomeCost returns how much longer a storm keeps the machine busy for each home that it serves.
func (m Machine) HomeCost() time.Duration {
	return time.Duration(packetsPerHome*float64(time.Second)/float64(cmp.Or(m.Packets, usualRate)) + float64(workPerHome)/m.cores())
}

// HomeCostAt is HomeCost if the machine carried packets at another rate.
func (m Machine) HomeCostAt(rate PacketRate) time.Duration {
	m.Packets = rate
	return m.HomeCost()
}

// Length returns how long a storm keeps a node busy, given its cost for each home, its homes, and the mean node's.
func Length(cost time.Duration, homes, mean float64) time.Duration {
	return time.Duration(float64(cost) * (homes + replicationPart*mean))
}

// HomesWithin is the inverse of Length. It may be negative.
func HomesWithin(length, cost time.Duration, mean float64) float64 {
	return float64(length)/float64(cost) - replicationPart*mean
}

// A Node is what a gateway knows of its own machine and load.
type Node struct {
	Machine
	// Homes is how many prefer it, and Mean how many prefer the mean node.
	Homes, Mean float64
	// Seats is how many shards with homes the mean node holds.
	Seats float64
	// Carried, unless zero, is its [Throughput].
	Carried PacketRate
	// PerReport, unless zero, is as [Progress.PerReport] returns it.
	PerReport time.Duration
	// Usual is the median node's pace, or zero if that is not known.
	Usual Pace
}

// Gateways forward at the same moments of cluster time, so that one entry serves them all. Each entry
// costs the five replicas some 2 ms of CPU, however little it holds.
const (
	// UrgentInterval is the time between those moments in a storm. In calm it is the shards' commit interval.
	UrgentInterval = 40 * time.Millisecond
	// A beat costs CPU for each seat, and packets for each peer. A node takes one more UrgentInterval, up to mostIntervals, for each
	// seatsPerInterval on a core, and two at least for manyHomes. The work that this spares outweighs the delay: journal/storm-beat.md.
	seatsPerInterval, manyHomes = 16, 100_000
	mostIntervals               = 4
	// MinSpan is the least time that a storm lasts after its surge.
	MinSpan = 2 * time.Second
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
	more := max(n.Seats/n.cores()/seatsPerInterval, min(n.Mean/manyHomes, 1))
	return time.Duration(min(1+more, mostIntervals)) * UrgentInterval
}

// Span returns how long a storm lasts after its [Surge]: until the acknowledgements are in.
func (n Node) Span() time.Duration { return max(MinSpan, n.ResendDelay(0)*3/2) }

// ForwardDelay returns how much longer a gateway holds a batch that it has held for age: until the
// next multiple of the interval, or zero if one has passed meanwhile.
func ForwardDelay(now unit.UTC, age, interval time.Duration) time.Duration {
	sinceBeat := now.Sub(0) % interval
	if age > sinceBeat {
		return 0
	}
	return interval - sinceBeat
}

// BatchLimit returns the most requests for a gateway's next batch, given how many of its calls
// have replies to send. Together they then hold about MaxBatch, and the rest of a storm stays in the
// queue, where a newer request can overtake it.
func BatchLimit(replying int) int {
	return max(MaxBatch/(1+replying), MinBatch)
}

// A Round is a moment at which a node's leaders all begin their entries.
type Round struct {
	// Last is when the one before began.
	Last unit.UTC
	// Beat is the time between the gateways' calls, and Farthest how long the slowest of those takes to arrive.
	Beat, Farthest time.Duration
	Storm          bool
}

// Delay returns how long a round is put off, once a leader wants one: until the calls of this beat are all in.
// Gateways that are short of CPU miss the beat, and each would get entries of its own. So in a storm a crowded node has one round a beat.
func (r Round) Delay(now unit.UTC) time.Duration {
	sinceBeat := now.Sub(0) % r.Beat
	untilAllIn := min(r.Farthest, UrgentInterval/2) - sinceBeat
	if since := now.Sub(r.Last); r.Storm && r.Beat > UrgentInterval && since >= 0 && since <= sinceBeat {
		untilAllIn += r.Beat
	}
	return max(untilAllIn, 0) + GatherWait
}

// CommitDelay returns how long a leader pauses after a commit, given how long the commit took. Entries are at
// least 20 ms apart. After a slow commit it pauses for an eighth as long, up to 200 ms, so that the gateways
// just answered can join the next entry. A batch that missed it would wait for two commits.
func CommitDelay(took time.Duration) time.Duration {
	return max(UrgentInterval/2-took, min(took/8, shard.CommitInterval))
}

// length returns how long a storm should keep the node busy.
func (n Node) length() time.Duration { return n.lengthAt(packetsPerHome) }

// lengthAt returns what calm foretells, or the time for so many packets a home at the rate that was carried, if that is longer.
func (n Node) lengthAt(packets float64) time.Duration {
	calm := Length(n.HomeCost(), n.Homes, n.Mean) + time.Duration(float64(workPerSeat)*n.Seats/n.cores())
	if n.Carried == 0 {
		return calm
	}
	return max(calm, time.Duration(packets*n.Homes*float64(time.Second)/float64(n.Carried)))
}

// RequestLife returns how long the node's homes may wait for one request's reply in a storm.
func (n Node) RequestLife() time.Duration { return plan.StormRequestLife(n.ResendDelay(0)) }

const (
	// lateWait is the wait at a gateway beyond which a resend is more likely due to a queue than to a
	// loss, or half of the resend delay if that is longer. Gateways are loaded alike,
	// so each takes its own wait as an estimate of the others'.
	lateWait = 250 * time.Millisecond
	// lastDeferred is the last attempt that is deferred. A gateway may seem well to
	// its peers, and yet not serve a device.
	lastDeferred = 6
	// CrossingWait is how long after a reply a copy of its request is taken to have crossed it on the way.
	CrossingWait = 250 * time.Millisecond
)

// Defers reports whether a gateway leaves a resend to the gateway that was asked first, provided that is
// another gateway and is up. waited is how long this gateway's own oldest urgent request has waited.
// For a report it is zero unless those requests are reports, so no report waits for acknowledgements.
func (n Node) Defers(attempt uint8, waited time.Duration) bool {
	return attempt > 0 && attempt <= lastDeferred && waited > max(lateWait, n.ResendDelay(0)/2)
}
