package storm

import (
	"cmp"
	"time"
)

const (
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

// Spread returns the time over which the node's homes are to begin their reports. If those all came at once they would
// fill its link, and calls between nodes would wait behind them.
func (n Node) Spread() time.Duration { return max(n.wave(), n.longSpread()) }

// wave returns how long the reports need to pass the link. To spread them over so long delays none of
// them, and the first are committed while the rest come. See journal/reminders.md.
func (n Node) wave() time.Duration {
	wave := time.Duration(packetsPerReport * n.Homes * float64(time.Second) / float64(cmp.Or(n.Carried, n.Packets, usualRate)))
	if wave < shortWave {
		return 0
	}
	return min(wave, longestWave)
}

// longSpread leaves room for the rest of a long storm too. Otherwise little would be committed before
// the homes resent, and filled the link again. See journal/six-million.md.
func (n Node) longSpread() time.Duration {
	length := n.lengthAt(leastPerHome)
	return min(max(5*(length-longStorm), 0), length, maxSpread)
}

// spared returns how much of its time in the queue a report is sure to be spared by the spread. It
// would be nearly all of that, but a node may be slower than it measured, or gain a lost site's homes.
func (n Node) spared() time.Duration { return n.longSpread() / 3 }
