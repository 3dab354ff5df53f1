package storm

import (
	"slices"
	"time"

	"prearm/protocol/unit"
)

const (
	// A storm is timed from when paceFrom of a gateway's homes have reported, until paceTo have. That leaves out the way
	// to the gateway, and the homes on slow lines. Answers would not do: they come in lumps, and wait for other nodes.
	paceFrom, paceTo = 0.1, 0.5
	// The timing counts only if leastTurnout of them report, or it might be of stragglers: homes are slow to come to a
	// node that has returned. And a silence of longestGap is an outage, which says nothing of the next storm.
	leastTurnout = 0.75
	longestGap   = time.Second
	// leastTimedHomes is how many it takes for the time to say more of the node than of chance.
	leastTimedHomes = 1000
	// The last stormsKept count, so that one odd storm in a run of them changes nothing. After stormMemory with none, they are forgotten.
	stormsKept  = 3
	stormMemory = 10 * time.Minute
)

// A Pace is how fast a gateway took in the reports of its last storms. A machine that keeps up
// in calm may not in a storm: a virtual one loses its processor only when it asks for it.
type Pace struct {
	timing timing
	costs  []time.Duration // oldest first
	timed  unit.Instant
}

// A timing is one that is under way, or zero.
type timing struct {
	node         Node
	from, latest unit.Instant
	ended        bool
}

// Note takes the count of the present storm's reports, as each is queued.
func (p *Pace) Note(n *Node, queued int, now unit.Instant) {
	switch t := &p.timing; {
	case queued == 1, t.from != 0 && !t.ended && now.Sub(t.latest) > longestGap:
		*t = timing{}
	case t.from == 0:
		if queued == int(paceFrom*n.Homes) && n.Mean >= leastTimedHomes {
			*t = timing{node: *n, from: now, latest: now}
		}
	case !t.ended:
		t.latest, t.ended = now, queued >= int(paceTo*t.node.Homes)
	case queued >= int(leastTurnout*t.node.Homes):
		// Reports that came as fast as their spread let them say nothing of the node. One with few homes would seem slow, and lose more.
		if length := float64(t.latest.Sub(t.from)) / (paceTo - paceFrom); length >= float64(t.node.Spread()) {
			p.add(time.Duration(length/(t.node.Homes+replicationPart*t.node.Mean)), now)
		}
		*t = timing{}
	}
}

func (p *Pace) add(cost time.Duration, now unit.Instant) {
	if now.Sub(p.timed) > stormMemory {
		p.costs = nil
	}
	p.costs, p.timed = append(p.costs[max(len(p.costs)+1-stormsKept, 0):], max(cost, 1)), now
}

// Cost returns what a home's report took of the node in the median storm, or zero if none is remembered.
func (p *Pace) Cost(now unit.Instant) time.Duration {
	if len(p.costs) == 0 || now.Sub(p.timed) > stormMemory {
		return 0
	}
	return slices.Sorted(slices.Values(p.costs))[(len(p.costs)-1)/2]
}
