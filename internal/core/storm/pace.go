package storm

import (
	"cmp"
	"time"
)

// A Pace is what homes must be told before a storm, since each reports before it has heard a word of that storm. All gateways name
// the median node's. So homes leave a slow gateway when the others would have answered, and do not wait for it. See journal/closed-loop.md.
type Pace struct {
	// Resend is how long a home waits for the reply to its report, and Spread the time over which homes begin their reports.
	Resend, Spread time.Duration
}

// A shorter wait finds a dead gateway or a lost report sooner. But even a merged copy costs a packet,
// so the wait is as long as the node needs to answer every report.
const (
	MinResendDelay = 300 * time.Millisecond
	maxResendDelay = 6 * time.Second
	// resendLead brings the resend forward. A short storm is over before copies can pile up, and a lost report would wait.
	resendLead = 450 * time.Millisecond
	// The reports are taken to need at least reportsPercent of what calm foretells for the whole.
	reportsPercent = 70
	// Nothing that a node has seen counts for over mostDoubt times what it expected. One outage does not predict the next wait.
	mostDoubt = 3

	// packetsPerReport is a report, the copies that some homes send of it, and its way to the shard.
	packetsPerReport = 1.4
	// Reports that pass the link within shortWave hold up little, and a slow link shows sooner if they come at once.
	// Devices take a spread of over longestWave for a long storm's.
	shortWave, longestWave = 800 * time.Millisecond, 3 * time.Second

	// In a storm of up to longStorm the acknowledgements may queue. That keeps a node busier than any guess at its rate would.
	longStorm = 9 * time.Second
	// No storm ends before its spread does, so that goes by the fewest packets that a home can need. See journal/congestion.md.
	leastPerHome = 4
	// maxSpread bounds what a wrong measurement can cost. By then most homes have been due to renew in any case.
	maxSpread = 12 * time.Second
)

// OwnPace returns the pace that would suit this node. A quick storm does not shorten it, since the next may lose a site.
func (n Node) OwnPace() Pace {
	own := n.firstPace()
	if n.PerReport > 0 {
		n.Carried = 0 // that has come from the same storm, and would count twice
		own.Resend = max(own.Resend, min(time.Duration(float64(n.PerReport)*n.Homes)-resendLead, mostDoubt*n.firstPace().Resend))
	}
	return own
}

// firstPace goes by the node's rate alone. A long storm is spread over most of its length: otherwise little would be committed before the homes resent, and filled the
// link again (journal/six-million.md). That is sure to spare a report a third of the spread, even if the node gains a lost site's homes.
func (n Node) firstPace() Pace {
	length := n.lengthAt(leastPerHome)
	spread := min(max(5*(length-longStorm), 0), length, maxSpread)
	return Pace{Resend: max(n.length()*reportsPercent/100-resendLead-spread/3, MinResendDelay), Spread: max(spread, n.wave())}
}

// wave returns how long the reports need to pass the link. To spread them over so long delays none of
// them, and the first are committed while the rest come. See journal/reminders.md.
func (n Node) wave() time.Duration {
	wave := time.Duration(packetsPerReport * n.Homes * float64(time.Second) / float64(cmp.Or(n.Carried, n.Packets, usualRate)))
	if wave < shortWave {
		return 0
	}
	return min(wave, longestWave)
}

// Pace returns the one that the node names.
func (n Node) Pace() Pace {
	if n.Usual.Resend > 0 {
		return n.Usual
	}
	return n.OwnPace()
}

// ResendDelay returns the wait that a reply tells its device to use. took is the time spent committing
// and sending that reply. If it is longer than the pace, this node or a peer is slower than
// expected, and took is used instead.
func (n Node) ResendDelay(took time.Duration) time.Duration {
	expected := n.Pace().Resend
	return min(max(expected, took), mostDoubt*expected, maxResendDelay)
}

// sendsPerLease lets a device try each gateway twice, with time to spare.
const sendsPerLease = 12

// WithinLease cuts a resend delay that a hold-up has stretched, in this storm or the last, so that it cannot use up a short lease. A lease
// of zero is unknown. It leaves what a storm always needs, since earlier resends would only lengthen that.
func (n Node) WithinLease(delay, lease time.Duration) time.Duration {
	if lease == 0 || delay <= lease/sendsPerLease {
		return delay
	}
	return min(delay, max(lease/sendsPerLease, min(n.ResendDelay(0), n.firstPace().Resend)))
}
