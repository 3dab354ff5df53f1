package storm

import "time"

const (
	// longStorm is the longest storm in which all homes report at once. A queue keeps a node busier than any guess at its rate would.
	longStorm = 9 * time.Second
	// No storm ends before its spread does, so that goes by the fewest packets that a home can need. See journal/congestion.md.
	leastPerHome = 4
	// maxSpread bounds what a wrong measurement can cost. By then most homes have been due to renew in any case.
	maxSpread = 12 * time.Second
)

// Spread returns the time over which the node's homes are to begin their reports. If those of a long storm all came
// at once they would fill its link for seconds. Calls between nodes would wait behind them, so that little was
// committed before the homes resent, and filled it again. See journal/six-million.md.
func (n Node) Spread() time.Duration {
	length := n.lengthAt(leastPerHome)
	return min(max(5*(length-longStorm), 0), length, maxSpread)
}

// spared returns how much of its time in the queue a report is sure to be spared by the spread. It
// would be nearly all of that, but a node may be slower than it measured, or gain a lost site's homes.
func (n Node) spared() time.Duration { return n.Spread() / 3 }
