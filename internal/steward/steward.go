// Package steward is the shell round the fleet group. It takes commands and
// questions to the group's leader from any node, and where it leads, it moves
// the contract along and writes down what was armed.
package steward

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"prearm/internal/fleet"
	"prearm/internal/replica"
	"prearm/internal/shard"
	"prearm/internal/topology"
	"prearm/internal/unit"
)

// Itself is the actor of the changes that no operator asked for.
const Itself = "prearm"

// Shards reads any shard's totals.
type Shards interface {
	Summary(ctx context.Context, id shard.ID, patience time.Duration) (shard.Summary, error)
	LastKnown(id shard.ID) (shard.Summary, bool)
}

// Config is a Steward's world.
type Config struct {
	Host   *replica.Host
	Shards Shards
	// Charter returns the newest that this node holds, or nil.
	Charter func() *fleet.Charter
	// Adopt is given committed charters, in any order. It keeps the newest.
	Adopt func(*fleet.Charter)
	// Time is the cluster's, or zero while that is unknown.
	Time func() unit.UTC
	Log  *slog.Logger
}

// A Steward runs on every node, whether or not it holds a seat of the fleet group.
type Steward struct {
	cfg  Config
	stop context.CancelFunc
	done sync.WaitGroup

	mu     sync.Mutex
	state  fleet.State
	seated bool
}

// New starts a steward that holds no seat yet.
func New(cfg Config) *Steward {
	ctx, stop := context.WithCancel(context.Background())
	s := &Steward{cfg: cfg, stop: stop}
	cfg.Host.HandleLeader(commandMethod, s.handleCommand)
	s.handleQuestions()
	s.done.Go(func() { s.whileLeading(ctx, governEvery, s.govern) })
	s.done.Go(func() { s.whileLeading(ctx, accountEvery, s.account) })
	return s
}

// Open starts this node's seat of the fleet group.
func (s *Steward) Open() error {
	s.reset(true)
	_, err := s.cfg.Host.Open(topology.Fleet, machine{s}, nil)
	return err
}

// Release stops the seat. Its disk stays.
func (s *Steward) Release() {
	s.cfg.Host.Close(topology.Fleet)
	s.reset(false)
}

// Close stops the steward, and its seat if it has one.
func (s *Steward) Close() {
	s.stop()
	s.Release()
	s.done.Wait()
}

func (s *Steward) reset(seated bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state, s.seated = fleet.State{}, seated
}

// An outcome is a command's, with the charter as it stood afterwards.
type outcome struct {
	Refusal *fleet.Refusal `json:",omitempty"`
	Charter *fleet.Charter `json:",omitempty"`
}

type machine struct{ *Steward }

func (m machine) Apply(_, _ uint64, entry []byte) any {
	m.mu.Lock()
	before := m.state.Charter
	out := outcome{Refusal: m.state.Apply(entry), Charter: m.state.Charter}
	m.mu.Unlock()
	if out.Charter != before {
		m.cfg.Adopt(out.Charter)
	}
	return out
}

func (m machine) Snapshot() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state.Snapshot()
}

func (m machine) Restore(snapshot []byte) error {
	m.mu.Lock()
	err := m.state.Restore(snapshot)
	charter := m.state.Charter
	m.mu.Unlock()
	if charter != nil {
		m.cfg.Adopt(charter)
	}
	return err
}

const commandMethod = "fleet.command"

// Do has a command committed. An error that is a *fleet.Refusal means that
// nothing changed; after any other, the command may yet take effect.
func (s *Steward) Do(ctx context.Context, actor string, c fleet.Command) error {
	c.ID, c.Actor = rand.Uint64()|1, actor
	var out outcome
	if err := s.ask(ctx, commandMethod, c, &out); err != nil {
		return err
	}
	if out.Charter != nil {
		s.cfg.Adopt(out.Charter) // so that this node's next answer shows the change
	}
	if out.Refusal != nil {
		return out.Refusal
	}
	return nil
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

func (s *Steward) handleCommand(_ context.Context, _ replica.GroupID, req []byte) ([]byte, error) {
	var c fleet.Command
	if err := json.Unmarshal(req, &c); err != nil {
		return nil, err
	}
	if s.unfounded() {
		return nil, replica.ErrNotLeader // not yet: the asker tries again
	}
	out, err := s.propose(c)
	if err != nil {
		return nil, err
	}
	if c.Measure != nil || c.Note != "" {
		out.Charter = nil // these are frequent, and cannot have changed it
	}
	return json.Marshal(out)
}

// propose commits a command, if this node leads.
func (s *Steward) propose(c fleet.Command) (outcome, error) {
	group := s.leading()
	if c.Time = s.cfg.Time(); group == nil || c.Time == 0 {
		return outcome{}, replica.ErrNotLeader
	}
	entry, err := json.Marshal(c)
	if err != nil {
		return outcome{}, err
	}
	out, err := group.Propose(entry).Wait()
	if err != nil {
		return outcome{}, fmt.Errorf("%w: %w", replica.ErrNotLeader, err)
	}
	return out.(outcome), nil
}

// leading returns the group if this node leads it.
func (s *Steward) leading() *replica.Group {
	if group := s.cfg.Host.Group(topology.Fleet); group != nil {
		if _, ok := group.Leading(); ok {
			return group
		}
	}
	return nil
}

func (s *Steward) committed() *fleet.Charter {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Charter
}

// unfounded reports whether the log has yet to take the charter that init, or a
// restore, put on this node's disk.
func (s *Steward) unfounded() bool {
	committed, held := s.committed(), s.cfg.Charter()
	return committed == nil || held != nil && held.Epoch > committed.Epoch
}
