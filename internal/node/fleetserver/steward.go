// Package fleetserver is the shell round the fleet group. It takes commands and
// questions to the group's leader from any node, and where it leads, it moves
// the contract along and writes down what was armed.
package fleetserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// Itself is the actor of the changes that no operator asked for.
const Itself = fleet.ClusterActor

// Shards reads any shard's totals and roster.
type Shards interface {
	Summary(ctx context.Context, id shard.ID, patience time.Duration) (shard.Summary, error)
	LastKnown(id shard.ID) (shard.Summary, bool)
	Members(ctx context.Context, id shard.ID, after uint64, limit int) ([]shard.Device, error)
}

// Config is a Steward's world.
type Config struct {
	Host   *multiraft.Host
	Shards Shards
	// Shelf holds the audit log.
	Shelf *archive.Shelf
	// Charter returns the newest that this node holds, or nil.
	Charter func() *fleet.Charter
	// Adopt is given committed charters, in any order. It keeps the newest.
	Adopt func(*fleet.Charter)
	// Mesh tells the time.
	Mesh *mesh.Mesh
	Log  *slog.Logger
}

// A Steward runs on every node, whether or not it holds a seat of the fleet group.
type Steward struct {
	cfg  Config
	stop context.CancelFunc
	done sync.WaitGroup

	mu    sync.Mutex
	notes []fleet.Command // waiting for this node to lead
}

// New starts a steward that holds no seat yet.
func New(cfg Config) *Steward {
	ctx, stop := context.WithCancel(context.Background())
	s := &Steward{cfg: cfg, stop: stop}
	cfg.Host.HandleLeader(commandMethod, s.handleCommand)
	s.handleQuestions()
	s.done.Go(func() { s.whileLeading(ctx, governEvery, s.govern) })
	s.done.Go(func() { s.whileLeading(ctx, accountEvery, s.account) })
	s.done.Go(func() { s.whileLeading(ctx, governEvery, s.commitNotes) })
	s.done.Go(func() { s.whileLeading(ctx, governEvery, s.reclaimNames) })
	return s
}

// Open starts this node's seat of the fleet group.
func (s *Steward) Open() error {
	newMachine := func() multiraft.Machine { return &machine{adopt: s.cfg.Adopt, committed: s.dropNotes} }
	_, err := s.cfg.Host.Open(topology.Fleet, newMachine, s.cfg.Shelf)
	return err
}

// Release stops the seat. Its disk stays.
func (s *Steward) Release() { s.cfg.Host.Close(topology.Fleet) }

// Close stops the steward, and its seat if it has one.
func (s *Steward) Close() {
	s.stop()
	s.Release()
	s.done.Wait()
}

const (
	commandMethod = "fleet.command"

	// charterWait bounds the wait for a committed change to reach this node's
	// own charter. A node that has just been removed waits in vain.
	charterWait         = time.Second
	charterPollInterval = 2 * time.Millisecond
)

// A forwarded command carries its token's secret, as proof that an operator
// asked for it. The leader takes no peer's word for that.
type forwarded struct {
	Command fleet.Command
	Secret  string
}

// Do has a command committed. One with no token's Secret can be given only on
// the leader. An error that is a *fleet.Refusal means that nothing changed;
// after any other, the command may yet take effect.
func (s *Steward) Do(ctx context.Context, actor string, c fleet.Command) error {
	c.ID = rand.Uint64() | 1
	c.Actor = actor
	var out outcome
	var err error
	if c.Secret == "" {
		out, err = s.commit(c)
	} else {
		err = s.ask(ctx, commandMethod, forwarded{c, c.Secret}, &out)
	}
	if err != nil {
		return err
	}
	if c.Measure == nil {
		s.awaitCharter(ctx, out.Version)
	}
	if out.Refusal != nil {
		return out.Refusal
	}
	return nil
}

// awaitCharter lets this node's next answer show a change. The charter does not
// come with the outcome, which is the word of only one peer.
func (s *Steward) awaitCharter(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, charterWait)
	defer cancel()
	for {
		held := s.cfg.Charter()
		if held != nil && held.Version >= version || !clock.Sleep(ctx, charterPollInterval) {
			return
		}
	}
}

// Leader returns the node that leads the fleet group, or Nobody if none is within reach.
func (s *Steward) Leader() topology.NodeID {
	leader, _ := s.cfg.Host.Leader(topology.Fleet)
	return leader
}

func (s *Steward) ask(ctx context.Context, method string, question, answer any) error {
	req, err := json.Marshal(question)
	if err != nil {
		return err
	}
	reply, err := s.cfg.Host.AskLeader(ctx, topology.Fleet, method, req)
	if err != nil {
		return fmt.Errorf("the fleet group did not answer: %w", err)
	}
	return json.Unmarshal(reply, answer)
}

func (s *Steward) handleCommand(ctx context.Context, _ multiraft.GroupID, req []byte) ([]byte, error) {
	var f forwarded
	if err := json.Unmarshal(req, &f); err != nil {
		return nil, err
	}
	if f.Command.Claim != nil && multiraft.Asker(ctx) != s.Leader() {
		// Names are claimed for good, and only the leader's API bounds how many.
		return nil, errors.New("only the fleet group's leader may claim names")
	}
	f.Command.Bearer = fleet.HashSecret(f.Secret)
	out, err := s.commit(f.Command)
	if err != nil {
		return nil, err
	}
	return json.Marshal(out)
}

// commit proposes a command once the cluster has been founded, and its epoch has begun.
func (s *Steward) commit(c fleet.Command) (outcome, error) {
	ctx := context.Background()
	if s.unfounded() || s.unansweredLoss(ctx) != nil || c.Claim != nil && s.namesInDoubt(ctx) {
		return outcome{}, multiraft.ErrNotLeader // not yet: the asker tries again
	}
	return s.propose(c)
}

// propose commits a command, if this node leads.
func (s *Steward) propose(c fleet.Command) (outcome, error) {
	group := s.leading()
	clocks := s.cfg.Mesh.Clocks()
	c.Time = clocks.Cluster
	c.Clocks = fleet.Clocks{Process: s.cfg.Mesh.Incarnation(), At: clocks.At, Meter: clocks.Meter}
	if group == nil || c.Time == 0 {
		return outcome{}, multiraft.ErrNotLeader
	}
	entry, err := json.Marshal(c)
	if err != nil {
		return outcome{}, err
	}
	before := s.committed()
	out, err := group.Propose(entry).Wait()
	if err != nil {
		return outcome{}, fmt.Errorf("%w: %w", multiraft.ErrNotLeader, err)
	}
	if s.committed() != before {
		// Followers learn of a commit with the next entry, and other nodes wait
		// for three of them to offer the new charter. If this fails, it is only slower.
		_, _ = group.Propose(nil).Wait()
	}
	return out.(outcome), nil
}

// leading returns the group if this node leads it.
func (s *Steward) leading() *multiraft.Group {
	if group := s.cfg.Host.Group(topology.Fleet); group != nil {
		if _, ok := group.Leading(); ok {
			return group
		}
	}
	return nil
}

// committed returns the charter as of this node's seat, or nil if it has none that works.
func (s *Steward) committed() (charter *fleet.Charter) {
	_ = s.read(context.Background(), func(state *fleet.State) { charter = state.Charter })
	return charter
}

// unfounded reports whether the log has yet to take the charter that init, or a
// restore, put on this node's disk.
func (s *Steward) unfounded() bool {
	committed, held := s.committed(), s.cfg.Charter()
	return committed == nil || held != nil && held.Epoch > committed.Epoch
}
