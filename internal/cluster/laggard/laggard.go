// Package laggard finds a node that is far slower than the others are at the same moment.
//
// Each node compares its peers with each other, and tells them which it doubts. A node is slow if most say so. So no one node can have
// another passed over, nor can one bad link, and a load that all bear alike accuses nobody. There is no clock here. Time is
// counted in ticks, so a pause of any length is one tick. See journal/slow-nodes.md.
package laggard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"prearm/api/topology"
)

// Tick is the time between two readings.
const Tick = 100 * time.Millisecond

// A Cause is why a node is slow.
type Cause uint8

// The causes. Where several hold, the first counts.
const (
	None Cause = iota
	Processor
	Network
	Late // it is behind with its answers or short of a processor, but that may pass, or it may be dead
	Disk
	causes
)

func (c Cause) String() string { return [causes]string{"", "processor", "network", "late", "disk"}[c] }

// A peer is doubted once so many readings in a row have had it wait beyond its [limits], which allow the
// margin. The doubt lasts for so many ticks after the last.
var rules = [causes]struct {
	margin   time.Duration
	readings int
	lasts    uint64
}{
	Processor: {300 * time.Millisecond, 15, 100},
	Network:   {700 * time.Millisecond, 3, 100}, // of answers that come together the last is read, and after a pause that one is prompt
	Late:      {400 * time.Millisecond, 1, 10},
	Disk:      {200 * time.Millisecond, 50, 100}, // one stall is no slow disk
}

const (
	farRatio = 2
	// Once a load has filled most links, sound ones take turns to have a queue. So a link is compared with the most that
	// was usual in the last peakTicks. To be late it is enough to be beyond that, since little follows from it.
	peakTicks = 60
	// A short storm is over before a queue can grow by the usual margins, so in a storm a link has this one.
	stormMargin = 250 * time.Millisecond
	// A node that was passed over for its processor is taken back once it is this far within the limit.
	recoveryMargin = 150 * time.Millisecond
	// A node that is late hears little, so it goes on believing that for lateTicks.
	lateTicks = 30
	// A peer's word counts for freshTicks.
	freshTicks = 10
	// A node's wait for its processor is a mean of few naps at first, so it shows what is usual only once it has been heard for warmTicks.
	warmTicks = 7
	// For unevenTicks after a dead node returns, the others still have its homes, and send it what it missed.
	unevenTicks = 400

	// A link with no work shows nothing, so after holdTicks it is tried again. If it is slow again within
	// longestHold, it is held relapseFactor times as long. A wrong verdict thus costs little, and a right one few storms.
	holdTicks     = 600
	relapseFactor = 4
	longestHold   = 9600
)

// A Verdict says that a node is slow.
type Verdict struct {
	ID    topology.NodeID
	Cause Cause
}

// A Link is what a node sees of its way to a peer.
type Link struct {
	// Heard says that the peer is connected, and has not been silent for longer than a full link can explain.
	Heard bool
	// Answers counts its answers. The last one Took so long, and the next has been Owed for so long.
	Answers    uint64
	Took, Owed time.Duration
}

type peer struct {
	Link
	Word
	saidAt   uint64 // a tick
	evenAt   uint64 // the tick by which it has its work back
	heardFor int    // ticks in a row
	distance time.Duration

	waits  [causes]time.Duration
	news   [causes]int // readings since the last tick
	streak [causes]int
	until  [causes]uint64
}

// A Gauge is one node's judge of all. The zero value has seen nothing.
type Gauge struct {
	now   uint64
	peers map[topology.NodeID]*peer
	// What has been usual on the links, and of the waits for a processor.
	peaks, strains [peakTicks]time.Duration
	own            Word

	hold, until, lateUntil uint64
}

// Hear takes a peer's word.
func (g *Gauge) Hear(id topology.NodeID, w Word) {
	if p := g.peers[id]; p != nil {
		p.Word, p.saidAt = w, g.now
		p.waits[Processor], p.waits[Disk] = w.Processor, w.Disk
		p.news[Processor], p.news[Disk] = 1, 1
	}
}

// Word returns what the node has to tell its peers.
func (g *Gauge) Word() Word { return g.own }

// Readings are what a node sees in one tick.
type Readings struct {
	Self topology.NodeID
	// Processor and Disk are its own waits, as in a [Word].
	Processor, Disk time.Duration
	Links           map[topology.NodeID]Link
	// Storm says that the homes load every link in proportion. At other times one node may be given far more to carry.
	Storm bool
	// Needed says that the fleet is so large that its storms last longer for each node that is passed over.
	Needed bool
}

// Note takes a tick's readings, and returns the nodes that are slow, by cause and then by id.
func (g *Gauge) Note(tick uint64, r Readings) []Verdict {
	g.now = tick
	g.follow(r.Links)
	g.own = Word{Processor: r.Processor, Disk: r.Disk, Doubts: g.doubts(r)}
	return g.verdicts(r.Self)
}

func (g *Gauge) follow(links map[topology.NodeID]Link) {
	if g.peers == nil {
		g.peers = map[topology.NodeID]*peer{}
	}
	maps.DeleteFunc(g.peers, func(id topology.NodeID, _ *peer) bool { _, member := links[id]; return !member })
	for id, link := range links {
		p := g.peers[id]
		if p == nil {
			p = new(peer)
			g.peers[id] = p
		}
		if !link.Heard {
			*p = peer{Link: link}
			if link.Answers > 0 {
				p.evenAt = g.now + unevenTicks
			}
			continue
		}
		if p.news[Network] = int(link.Answers - p.Answers); p.distance == 0 || link.Took < p.distance {
			p.distance = link.Took
		}
		p.Link, p.news[Late], p.heardFor = link, 1, p.heardFor+1
		p.waits[Network], p.waits[Late] = link.Took-p.distance, max(link.Took, link.Owed)-p.distance
	}
}

// limits are the most that a sound node waits for each thing.
type limits struct {
	of [causes]time.Duration
	// A wait for a processor of over starved makes a node late at once. One that has been found slow stays so until it is under recovered.
	starved, recovered time.Duration
	// One of over strained may hold up its answers, so a needed node is not held for its link.
	strained time.Duration
}

// limits goes by what the median node waits.
func (g *Gauge) limits(r Readings) (l limits) {
	var usual [causes]time.Duration
	waits := [causes][]time.Duration{Processor: {r.Processor}, Disk: {r.Disk}}
	for _, p := range g.peers {
		if p.Heard {
			waits[Late], waits[Disk] = append(waits[Late], p.waits[Late]), append(waits[Disk], p.waits[Disk])
		}
		if p.heardFor >= warmTicks {
			waits[Processor] = append(waits[Processor], p.waits[Processor])
		}
	}
	for cause, all := range waits {
		if slices.Sort(all); len(all) > 0 {
			usual[cause] = all[(len(all)-1)/2]
		}
	}
	g.peaks[g.now%peakTicks] = usual[Late]
	usual[Network] = slices.Max(g.peaks[:])
	usual[Late] = max(usual[Late], usual[Network]/farRatio)
	for cause, rule := range rules {
		l.of[cause] = farRatio*usual[cause] + rule.margin
	}
	if r.Storm {
		// The longer all queues have been, the more they differ, and the longer an election would take.
		l.of[Late] = max(farRatio*usual[Late]+stormMargin, farRatio*usual[Network]-stormMargin)
		l.of[Network] = max(farRatio*usual[Network]+stormMargin, rules[Late].margin)
	}
	// A wait for a processor is a part of a second, so twice the usual may be more than any node can wait. Where
	// the median swings, sound nodes take turns to be far above it for a moment.
	margin := rules[Processor].margin
	l.strained = time.Second
	switch {
	case len(waits[Processor]) == 1: // it may be this node that has just started
		margin = time.Second
	case r.Needed: // a node is worth more than none while it keeps half of what the median node keeps
		margin, l.strained = max(margin, (time.Second-usual[Processor])/2), usual[Processor]+recoveryMargin
	}
	g.strains[g.now%peakTicks] = usual[Processor]
	l.of[Processor], l.recovered = usual[Processor]+margin, usual[Processor]+margin-recoveryMargin
	l.starved = l.of[Processor] + slices.Max(g.strains[:])
	return l
}

// doubts judges each peer beside the others.
func (g *Gauge) doubts(r Readings) (doubts []Verdict) {
	limits, returned := g.limits(r), g.returned()
	for id, p := range g.peers {
		var first Cause
		most := limits.of
		if g.now < p.until[Processor] {
			most[Processor] = limits.recovered
		}
		explained := p.waits[Processor] > limits.strained || slices.ContainsFunc(returned, func(other *peer) bool { return other != p })
		for cause := causes - 1; cause > None; cause-- {
			rule := rules[cause]
			switch {
			case p.news[cause] == 0:
			case p.waits[cause] <= most[cause] && (cause != Late || p.waits[Processor] <= limits.starved), cause == Network && explained:
				p.streak[cause] = 0
			default:
				if p.streak[cause] += p.news[cause]; p.streak[cause] >= rule.readings {
					p.until[cause] = g.now + rule.lasts
				}
			}
			if p.news[cause] = 0; g.now < p.until[cause] {
				first = cause
			}
		}
		if first != None {
			doubts = append(doubts, Verdict{id, first})
		}
	}
	return sorted(doubts)
}

// returned lists the peers that have lately come back. If most have, it is this node that was away, and it lists none.
func (g *Gauge) returned() (back []*peer) {
	for _, p := range g.peers {
		if p.Heard && g.now < p.evenAt {
			back = append(back, p)
		}
	}
	if 2*len(back) > len(g.peers) {
		return nil
	}
	return back
}

// verdicts counts the doubts of this node and of those that it has lately heard. A node keeps
// the verdict on its own link, so that all agree on when it is to be tried again.
func (g *Gauge) verdicts(self topology.NodeID) (slow []Verdict) {
	voters, doubts := map[topology.NodeID]bool{}, map[topology.NodeID][]Cause{}
	count := func(voter topology.NodeID, w Word) {
		voters[voter] = true
		for _, d := range w.Doubts {
			doubts[d.ID] = append(doubts[d.ID], d.Cause)
		}
	}
	count(self, g.own)
	for id, p := range g.peers {
		if p.saidAt != 0 && g.now-p.saidAt < freshTicks {
			count(id, p.Word)
		}
	}
	judge := func(id topology.NodeID) Cause {
		others := len(voters)
		if voters[id] {
			others--
		}
		if majority := max(others/2+1, 2); len(doubts[id]) >= majority { // one bad link has two ends
			return slices.Sorted(slices.Values(doubts[id]))[majority-1]
		}
		return None
	}
	add := func(id topology.NodeID, cause Cause, held bool) {
		if held && cause != Processor {
			cause = Network
		}
		if cause != None {
			slow = append(slow, Verdict{id, cause})
		}
	}
	own := judge(self)
	if own == Late {
		g.lateUntil = g.now + lateTicks
	} else if own == None && g.now < g.lateUntil {
		own = Late
	}
	g.own.Held = g.keep(own == Network)
	add(self, own, g.own.Held)
	for id, p := range g.peers {
		if p.Heard {
			add(id, judge(id), p.Held)
		}
	}
	return sorted(slow)
}

// keep reports whether the node is still held for its link.
func (g *Gauge) keep(accused bool) bool {
	switch {
	case !accused:
		return g.now < g.until
	case g.hold == 0 || g.now > g.until+longestHold:
		g.hold = holdTicks
	case g.now >= g.until:
		g.hold = min(relapseFactor*g.hold, longestHold)
	}
	g.until = g.now + g.hold
	return true
}

func sorted(all []Verdict) []Verdict {
	slices.SortFunc(all, func(a, b Verdict) int { return cmp.Or(cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.ID, b.ID)) })
	return all
}

// PassedOver returns those of the verdicts whose nodes leave their homes and their leading to the others. A slow disk holds up
// neither, since a commit needs any three. Two nodes in five are the most: the rest get their work, and so may come to seem slow in turn.
func PassedOver(slow []Verdict, present int) []Verdict {
	passed := slices.DeleteFunc(slices.Clone(slow), func(v Verdict) bool { return v.Cause == Disk })
	return passed[:min(len(passed), 2*present/5)]
}
