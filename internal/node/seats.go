package node

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
)

// followFleetConfig opens and drops seats, so that this node has just those that the fleet config
// gives it. Nothing else opens or drops one.
func (n *Node) followFleetConfig() {
	for {
		var err error
		select {
		case <-n.ctx.Done():
			return
		case <-n.seatsChanged:
			err = n.takeSeats(n.fleetConfig.Load())
		case g := <-n.toRefill:
			err = n.refill(g)
		}
		if err != nil {
			n.diskFault(err)
			return
		}
	}
}

// seatsAtOnce bounds the snapshots that are in memory while seats are opened.
const seatsAtOnce = 16

func (n *Node) takeSeats(c *fleet.Config) error {
	if c.Version == 0 {
		return nil
	}
	for _, g := range n.folder.Storage().Groups() {
		if err := n.setAsideIfForgotten(c, g); err != nil {
			return fmt.Errorf("%v: %w", g, err)
		}
	}
	before := n.seated.Load()
	var taking errgroup.Group
	taking.SetLimit(seatsAtOnce)
	for g := range topology.GroupID(len(c.Topology.Groups)) {
		if before.Topology.Births[g] != c.Topology.Births[g] {
			n.shardServer.DropNews(shard.ID(g))
		}
		if c.Topology.Made(g) && n.seatChanges(before, c, g) {
			taking.Go(func() error { return n.changeSeat(before, c, g) })
		}
	}
	if err := taking.Wait(); err != nil {
		return err
	}
	n.seated.Store(c)
	if self, _ := c.Topology.Node(n.self.ID); self.State == topology.Removed {
		n.removed()
	}
	return nil
}

func (n *Node) seatChanges(before, c *fleet.Config, g topology.GroupID) bool {
	was, is := &before.Topology, &c.Topology
	return before.Version == 0 || was.SeatOf(g, n.self.ID) != is.SeatOf(g, n.self.ID) || was.Births[g] != is.Births[g]
}

func (n *Node) changeSeat(before, c *fleet.Config, g topology.GroupID) (err error) {
	had, has := before.Topology.SeatOf(g, n.self.ID) >= 0, c.Topology.SeatOf(g, n.self.ID) >= 0
	if had || !has || c.Topology.Births[g] != 0 && !n.folder.Storage().Begun(g) { // a crash may have left some of a seat that has moved, or of a forgotten group
		err = n.dropSeat(g)
	}
	if err == nil && has {
		err = n.seedSpare(c, g)
	}
	if err == nil && has {
		err = n.openSeat(g)
	}
	// A seat cannot be opened once a newer fleet config has taken it away.
	if err != nil && (!has || n.topology().SeatOf(g, n.self.ID) >= 0) {
		return fmt.Errorf("%v: %w", g, err)
	}
	return nil
}

// setAsideIfForgotten looks at a seat that a fleet config would have this node drop or open. It sets that aside if an
// accepted loss has forgotten its group, or if it has moved away without hearing of its group's loss.
func (n *Node) setAsideIfForgotten(c *fleet.Config, g topology.GroupID) error {
	before, t := n.seated.Load(), c.Topology
	if t.Made(g) && !n.seatChanges(before, c, g) {
		return nil
	}
	own, err := n.folder.Storage().Lineage(g)
	leaves := t.SeatOf(g, n.self.ID) < 0 || before.Version != 0
	if err == nil && (!t.Made(g) || own.Birth != t.Births[g] || leaves && own.Loss < c.AcceptedLoss(g)) {
		return n.setAside(g)
	}
	return err
}

// setAside drops a seat that may hold the only copy of some reports, once it has kept those.
func (n *Node) setAside(g topology.GroupID) error {
	if g != topology.Fleet {
		n.shardServer.Release(shard.ID(g))
		path, err := n.folder.KeepForgotten(g, func(w io.Writer) error { return n.host.Salvage(g, n.archive.Shelf(g), w) })
		if err != nil {
			return fmt.Errorf("keeping a copy of what an accepted loss has forgotten: %w; make room on the disk, or move the data folder aside", err)
		}
		if path != "" {
			n.log.Warn("set aside a seat with entries that an accepted loss has forgotten: see prearm salvage", "group", g, "file", path)
		}
	}
	return n.dropSeat(g)
}

func (n *Node) requestRefill(g topology.GroupID) {
	select {
	case n.toRefill <- g:
	case <-n.ctx.Done():
	}
}

// refill wipes a seat that stopped because its state differed from the majority's, and opens it again
// for its peers to fill.
func (n *Node) refill(g topology.GroupID) error {
	seat, drop := n.host.Replica(g), n.dropSeat
	if seat == nil || seat.Status().Phase != multiraft.Stopped {
		return nil // it has moved meanwhile
	}
	if seat.GivenUp() {
		drop = n.setAside
	}
	if err := drop(g); err != nil {
		return err
	}
	if err := n.openSeat(g); err != nil && n.topology().SeatOf(g, n.self.ID) >= 0 {
		return fmt.Errorf("%v: %w", g, err)
	}
	return nil
}

func (n *Node) openSeat(g topology.GroupID) error {
	if g == topology.Fleet {
		return n.fleetServer.Open()
	}
	return n.shardServer.Open(shard.ID(g))
}

func (n *Node) dropSeat(g topology.GroupID) error {
	if g == topology.Fleet {
		n.fleetServer.Release()
	} else {
		n.shardServer.Release(shard.ID(g))
	}
	// Delete the log first. After a crash, an archive without a log is harmless, but a log without its
	// archive is not.
	if err := n.host.Drop(g); err != nil {
		return err
	}
	return n.archive.Shelf(g).Cut(0)
}

const (
	moveInterval = 500 * time.Millisecond
	moveTimeout  = 5 * time.Second
)

// moveSeats takes the topology's next steps, while this node leads the fleet
// group. It remembers nothing, so the next leader carries on where it stops.
func (n *Node) moveSeats() {
	var atRest *fleet.Config
	for range clock.Ticks(n.ctx, moveInterval) {
		c := n.fleetConfig.Load()
		if leader, _ := n.host.Leader(topology.Fleet); leader != n.self.ID || c == atRest {
			continue
		}
		if c.ProposalIsFresh(n.mesh.Time()) {
			continue // each step would make that change of contract start again
		}
		if c.Topology.AtRest() {
			atRest = c
		} else if err := n.step(c); err != nil && n.ctx.Err() == nil {
			n.log.Warn("could not move seats, and will try again", "why", err)
		}
	}
}

// surveySeats asks the nodes that have taken a fleet config's seats which of those have caught up.
func (n *Node) surveySeats(ctx context.Context, c *fleet.Config) topology.Survey {
	survey := make(topology.Survey)
	for id, r := range n.statuses(ctx) {
		if r.Seated.Before(c.Edition()) {
			continue
		}
		survey[id] = nil
		for _, seat := range r.Seats {
			if seat.CaughtUp || seat.ReadyFor != 0 && seat.ReadyFor == c.Topology.SeatMove(seat.Group).ID {
				survey[id] = append(survey[id], seat.Group)
			}
		}
	}
	return survey
}

func (n *Node) step(c *fleet.Config) error {
	ctx, cancel := context.WithTimeout(n.ctx, moveTimeout)
	defer cancel()
	steps := c.Topology.Steps(n.surveySeats(ctx, c))
	next, err := c.Topology.Take(steps...)
	if err != nil || len(steps) == 0 {
		return err
	}
	why := describe(c.Topology, steps)
	n.log.Info("moving seats", "steps", why)
	return n.fleetServer.Do(ctx, fleetserver.Itself, fleet.Command{Change: fleet.NewReshape(c.Topology, next, why)})
}

func describe(t topology.Topology, steps []topology.Step) string {
	var words []string
	for _, s := range steps {
		from, _ := t.Node(s.From)
		to, _ := t.Node(s.To)
		switch {
		case s.Stage == topology.Begin:
			words = append(words, fmt.Sprintf("began to move seat %d of %v from %s to %s", s.Seat, s.Group, from.Name, to.Name))
		case s.Stage == topology.End:
			words = append(words, fmt.Sprintf("ended the move of seat %d of %v", s.Seat, s.Group))
		case s.To != topology.Nobody:
			words = append(words, fmt.Sprintf("gave seat %d of %v to %s", s.Seat, s.Group, to.Name))
		default:
			words = append(words, fmt.Sprintf("took seat %d of %v from %s", s.Seat, s.Group, from.Name))
		}
	}
	return strings.Join(words, ", ")
}
