// Package laggard tells a node that it is far slower than the others, by what it sees of them under the same load.
//
// The others then treat it as they would a dead one: it serves no homes, leads no group and is asked last for anything. It still
// copies the logs and votes. Each node judges only itself, so all agree on who is slow, and none can have another passed over.
// There is no clock here. Time is counted in ticks, so a pause of any length is one tick. See journal/slow-nodes.md.
package laggard

import (
	"slices"
	"time"

	"prearm/protocol/wire"
)

// Tick is the time between two readings.
const Tick = 100 * time.Millisecond

const (
	// An answer is late if it took lateRatio times as long as the peer's own calls to the others then did, and lateMargin more.
	// In a storm every link has a queue, and distance alone may account for 200 ms.
	lateRatio, lateMargin = 2, 700 * time.Millisecond
	// An answer's verdict counts for freshTicks. A peer that is silent for heardTicks is dead, and says nothing of this node's delay.
	freshTicks, heardTicks = 30, 100
	peakTicks              = 10
	// For unevenTicks after a dead node returns, the others still have its homes, and send it what it missed.
	unevenTicks = 400

	// A node is starved if its ticks, averaged over about Smoothing, run minStrain late, and strainRatio times later than most nodes' do, for StarvedTicks.
	Smoothing    = 16
	minStrain    = 20 * time.Millisecond
	strainRatio  = 4
	StarvedTicks = 50

	// A node with no work shows nothing, so after HoldTicks it is tried again. If it is slow again within
	// longestHold, it is held relapseFactor times as long. A wrong verdict thus costs little, and a right one few storms.
	HoldTicks     = 600
	relapseFactor = 4
	longestHold   = 9600
)

// A Cause is why a node is slow.
type Cause uint8

// The causes.
const (
	None    Cause = iota
	Lagging       // its calls take far longer than its peers' do
	Starved       // it waits far longer for a processor
)

func (c Cause) String() string { return [...]string{"", "network", "processor"}[c] }

// A Pace is what a node tells its peers of itself.
type Pace struct {
	// Delay is the longest that most of its calls have taken, at any of the last peakTicks.
	Delay time.Duration
	// Strain is how long its work has lately waited for a processor.
	Strain time.Duration
	Slow   Cause
}

// A Peer is what a node has seen of another, which it calls again and again, one call at a time.
type Peer struct {
	// Pace is as of its last answer.
	Pace
	answeredAt uint64 // a tick, or zero
	evenAt     uint64 // the tick by which it has its work back
	waiting    bool
	since      uint64 // the tick of the first call after that answer
	took       time.Duration
	late       bool
}

// Asked notes that a call to the peer begins.
func (g *Gauge) Asked(p *Peer) {
	if !p.waiting {
		p.waiting, p.since = true, g.now
	}
}

// Answered notes the answer to a call that took so long. It judges the call before: when every link fills
// at once, a peer's word on its own delay is out of date by the time that it arrives.
func (g *Gauge) Answered(p *Peer, took time.Duration, theirs Pace) {
	p.late = p.took > lateRatio*theirs.Delay+lateMargin
	if p.answeredAt != 0 && g.now-p.answeredAt >= heardTicks {
		p.late, p.evenAt = false, g.now+unevenTicks
	}
	p.took = min(took, g.waited(p)+Tick)
	p.Pace, p.answeredAt, p.waiting = theirs, max(g.now, 1), false
}

func (g *Gauge) waited(p *Peer) time.Duration {
	if !p.waiting {
		return 0
	}
	return time.Duration(g.now-p.since) * Tick
}

// A Gauge is one node's judge of itself. The zero value has seen nothing.
type Gauge struct {
	now        uint64
	strain     time.Duration
	starvedFor int
	delays     [peakTicks]time.Duration

	cause       Cause
	hold, until uint64
}

// Note takes one tick's readings: how late the tick itself was, and the peers. It reports whether the node has just become slow.
func (g *Gauge) Note(tick uint64, lateness time.Duration, peers []*Peer) (became bool) {
	g.now = tick
	cause := g.evidence(lateness, peers)
	if cause == None {
		return false
	}
	if became = g.slow() == None; became {
		g.cause = cause
		if g.hold == 0 || g.now-g.until > longestHold {
			g.hold = HoldTicks
		} else {
			g.hold = min(relapseFactor*g.hold, longestHold)
		}
	}
	g.until = g.now + g.hold
	return became
}

func (g *Gauge) evidence(lateness time.Duration, peers []*Peer) Cause {
	g.strain += (min(lateness, Tick) - g.strain) / Smoothing
	strains, delays := []time.Duration{g.strain}, []time.Duration{0}
	var fresh, late, returned int
	for _, p := range peers {
		age := g.now - p.answeredAt
		if p.answeredAt == 0 || age >= heardTicks {
			continue
		}
		if g.now < p.evenAt {
			returned++
		}
		delays = append(delays, max(p.took, g.waited(p)))
		if age < freshTicks {
			strains, fresh = append(strains, p.Strain), fresh+1
			if p.late {
				late++
			}
		}
	}
	g.delays[g.now%peakTicks] = median(delays)
	if g.starvedFor++; g.strain < max(minStrain, strainRatio*median(strains)) {
		g.starvedFor = 0
	}
	switch {
	case g.starvedFor >= StarvedTicks:
		return Starved
	case returned > 0 && 2*returned <= len(peers): // if most have, it is this node that was not heard
		return None
	case late > 1 && 2*late > fresh: // one bad link has two ends
		return Lagging
	}
	return None
}

func median(all []time.Duration) time.Duration {
	slices.Sort(all)
	return all[len(all)/2]
}

func (g *Gauge) slow() Cause {
	if g.now >= g.until {
		return None
	}
	return g.cause
}

// Pace returns the node's own.
func (g *Gauge) Pace() Pace {
	return Pace{Delay: slices.Max(g.delays[:]), Strain: max(g.strain, 0), Slow: g.slow()}
}

// Append appends the encoded pace to b.
func (p Pace) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, p.Delay), p.Strain), p.Slow)
}

// ReadPace reads what [Pace.Append] wrote.
func ReadPace(r *wire.Reader) Pace {
	return Pace{Delay: time.Duration(r.UpTo(uint64(time.Hour))), Strain: time.Duration(r.UpTo(uint64(Tick))), Slow: Cause(r.UpTo(uint64(Starved)))}
}

// Spared returns how many of the nodes that are present may be passed over at once. The rest get their
// work, and so may come to seem slow in turn.
func Spared(present int) int { return 2 * present / 5 }
