// Package fault plays a scenario's faults against the nodes of a cluster, whether they are processes
// or goroutines in virtual time. Faults may overlap: a node is down, paused or cut off for as long as
// any of them says so.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

// A Node controls one node from outside. Its methods are called one at a time, but those of different
// nodes may be called concurrently.
type Node interface {
	// Kill returns once the node, which may be paused, has gone.
	Kill()
	Start() error
	// Upgrade stops the node cleanly, if it runs, and installs a build with the next format.
	Upgrade() error
	// Pause returns once the node has stopped running.
	Pause()
	Resume()
	// SetClock puts the wall clock ahead of the true time, across restarts.
	SetClock(ahead time.Duration) error

	// The node is down or paused while its disk is copied, and down while it
	// is replaced.
	CopyDisk(label int) error
	RestoreDisk(label int) error
	WipeDisk() error
}

// A Cluster is what the faults strike.
type Cluster struct {
	Nodes []Node
	// Leader says, without waiting, which node serves a region's first device.
	Leader func(region string) int
	// Sever sets whether what one node sends to another is lost.
	Sever func(from, to int, lost bool)
	// Crowd has other processes take a share of a node's cores. It is nil if
	// nodes have no cores of their own.
	Crowd func(node int, share float64) error
	// SetRate sets the packets a second that a node's link carries; zero is no limit.
	SetRate func(node, packetsPerS int) error
	// Report is called, from any goroutine, whenever a fault strikes a node or is undone.
	Report func(Blow)
}

// A Blow is one fault as it really struck one node.
type Blow struct {
	Fault scenario.Fault
	// Index is the fault's place in the scenario's list.
	Index int
	Node  int
	At    time.Time
	// Undone says that At is when the fault ended.
	Undone bool
}

// maxLead is the longest that time zero is delayed so that a rollback can copy a folder of the right
// age. A rollback to an earlier time gets the node's initial folder.
const maxLead = 30 * time.Second

// A Player plays one scenario once.
type Player struct {
	cluster Cluster
	layout  scenario.Cluster
	faults  []scenario.Fault
	rng     *rand.Rand
	steps   []step
	victims []*victim
	// struck holds the nodes of each fault that is in effect, by the fault's index.
	struck map[int][]int
}

type step struct {
	at    time.Duration
	phase phase
	fault int
}

type phase int

const (
	copying phase = iota
	striking
	undoing
	pausing
	resuming
)

// NewPlayer must be called before the nodes first start.
func NewPlayer(s *scenario.Scenario, cluster Cluster) (*Player, error) {
	p := &Player{cluster: cluster, layout: s.Cluster, faults: s.Faults, rng: rand.New(rand.NewPCG(s.Seed, 3)), struck: map[int][]int{}}
	for _, node := range cluster.Nodes {
		p.victims = append(p.victims, &victim{node: node})
	}
	for i, f := range s.Faults {
		if !f.Do.OnNodes() {
			continue
		}
		if f.Do == scenario.Rollback && f.At-f.Age >= -maxLead {
			p.steps = append(p.steps, step{f.At - f.Age, copying, i})
		} else if f.Do == scenario.Rollback {
			for _, n := range p.candidates(f) {
				if err := cluster.Nodes[n].CopyDisk(i); err != nil {
					return nil, fmt.Errorf("copy node %d's first folder: %w", n, err)
				}
			}
		}
		p.steps = append(p.steps, step{f.At, striking, i})
		if f.Do == scenario.Starve && cluster.Crowd == nil {
			p.steps = append(p.steps, stutterSteps(f, i, s.Duration)...)
		}
		if f.Until() <= s.Duration {
			p.steps = append(p.steps, step{f.Until(), undoing, i})
		}
	}
	slices.SortStableFunc(p.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return p, nil
}

// Lead returns how long before time zero Play must be called.
func (p *Player) Lead() time.Duration {
	if len(p.steps) == 0 {
		return 0
	}
	return max(0, -p.steps[0].at)
}

// Play returns after the last step, or when ctx ends.
func (p *Player) Play(ctx context.Context, zero time.Time) error {
	for _, s := range p.steps {
		if !clock.Sleep(ctx, time.Until(zero.Add(s.at))) {
			return errors.Join(ctx.Err(), p.wait())
		}
		switch s.phase {
		case copying:
			p.copy(s.fault)
		case striking:
			p.struck[s.fault] = p.resolve(p.faults[s.fault].Node)
			p.apply(s.fault, p.struck[s.fault], false)
		case undoing:
			p.undo(s.fault)
		case pausing:
			p.stutter(s.fault, (*victim).pause)
		case resuming:
			p.stutter(s.fault, (*victim).resume)
		}
	}
	return p.wait()
}

// Standing reports whether Play left any fault in place.
func (p *Player) Standing() bool { return len(p.struck) > 0 }

// Heal undoes the faults that Play left in place.
func (p *Player) Heal() error {
	for i := range p.faults {
		p.undo(i)
	}
	return p.wait()
}

func (p *Player) undo(i int) {
	nodes := p.struck[i]
	delete(p.struck, i)
	p.apply(i, nodes, true)
}

func (p *Player) apply(i int, nodes []int, undo bool) {
	f := p.faults[i]
	if f.Do == scenario.Isolate {
		p.sever()
	}
	if f.Do == scenario.Starve && p.cluster.Crowd != nil {
		p.crowd()
	}
	if f.Do == scenario.Throttle && len(nodes) > 0 {
		p.throttle()
	}
	for _, n := range nodes {
		v := p.victims[n]
		v.then(func() error {
			p.cluster.Report(Blow{Fault: f, Index: i, Node: n, At: time.Now(), Undone: undo})
			if undo {
				return v.undo(f)
			}
			return v.strike(f, i)
		})
	}
}

// copy copies the disks that a rollback may need. It stops one node at a time, so that preparing a
// fault is not itself an outage.
func (p *Player) copy(i int) {
	var turn chan struct{}
	for _, n := range p.candidates(p.faults[i]) {
		v, before := p.victims[n], turn
		turn = v.then(func() error {
			if before != nil {
				<-before
			}
			return v.copyDisk(i)
		})
	}
}

func (p *Player) wait() error {
	var errs []error
	for n, v := range p.victims {
		if v.idle != nil {
			<-v.idle
		}
		if v.err != nil {
			errs = append(errs, fmt.Errorf("node %d: %w", n, v.err))
		}
	}
	return errors.Join(errs...)
}

func (p *Player) sever() {
	for from := range p.victims {
		for to := range p.victims {
			lost := false
			for i, side := range p.struck {
				f := p.faults[i]
				sender, receiver := slices.Contains(side, from), slices.Contains(side, to)
				lost = lost || f.Do == scenario.Isolate && sender != receiver && (sender || !f.OneWay)
			}
			if from != to {
				p.cluster.Sever(from, to, lost)
			}
		}
	}
}

func (p *Player) everyNode() []int {
	nodes := make([]int, len(p.victims))
	for n := range nodes {
		nodes[n] = n
	}
	return nodes
}

// candidates returns the nodes that a fault could turn out to strike.
func (p *Player) candidates(f scenario.Fault) []int {
	for _, t := range f.Node {
		if _, ok := t.Number(); !ok {
			return p.everyNode()
		}
	}
	return p.resolve(f.Node)
}

func (p *Player) resolve(targets scenario.Targets) []int {
	var nodes []int
	for _, t := range targets {
		if n, ok := t.Number(); ok {
			nodes = append(nodes, n)
		} else if region, ok := t.Leader(); ok {
			nodes = append(nodes, p.cluster.Leader(region))
		} else if zone, ok := t.Zone(); ok {
			nodes = append(nodes, slices.DeleteFunc(p.everyNode(), func(n int) bool { return p.layout.Zone(n) != zone })...)
		} else if t == scenario.All {
			return p.everyNode()
		}
	}
	for _, t := range targets {
		if t == scenario.Any {
			nodes = append(nodes, p.another(nodes))
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// another draws a node that is not in taken. It prefers one that no fault has struck, since killing a
// dead node tests nothing.
func (p *Player) another(taken []int) int {
	trouble := make([]int, len(p.victims))
	for _, nodes := range p.struck {
		for _, n := range nodes {
			trouble[n] = 1
		}
	}
	for _, n := range taken {
		trouble[n] = 2
	}
	return slices.MinFunc(p.rng.Perm(len(trouble)), func(a, b int) int { return trouble[a] - trouble[b] })
}
