package fleetserver

import (
	"context"
	"encoding/json"
	"fmt"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
)

// A machine is one replica of the fleet group's state, as Raft sees it.
type machine struct {
	state fleet.State
	adopt func(*fleet.Config)
	// committed is told of the latest commands.
	committed func([]fleet.Outcome)
}

// NewMachine returns an empty state, for replaying the log of a stopped node.
// Each fleet config that it meets is given to adopt.
func NewMachine(adopt func(*fleet.Config)) multiraft.Machine {
	return &machine{adopt: adopt, committed: func([]fleet.Outcome) {}}
}

// An outcome is a command's, with the version of the fleet config as it stood afterwards.
type outcome struct {
	Refusal *fleet.Refusal `json:",omitempty"`
	Version uint64
}

func (m *machine) Apply(_, _ uint64, entry []byte) (applied multiraft.Applied, err error) {
	before := m.state.Config
	auditedBefore := m.state.LastAudit.Number
	out := outcome{Refusal: m.state.Apply(entry)}
	if out.Refusal != nil && out.Refusal.Ground == fleet.Unreadable {
		// Its peers may have carried the command out, so this seat halts.
		return applied, fmt.Errorf("%w; is this node older than the others?", out.Refusal)
	}
	after := m.state.Config
	if after != nil {
		out.Version = after.Version
	}
	if audited := m.state.LastAudit; audited.Number != auditedBefore {
		applied.Block, err = json.Marshal(audited)
		applied.Minutes = []int64{int64(audited.Number)}
	}
	applied.Result = out
	applied.Publish = func() {
		m.committed(m.state.Outcomes)
		if after != before {
			m.adopt(after)
		}
	}
	return applied, err
}

func (m *machine) NoteLoss(number uint64) { m.state.NoteLoss(number) }

func (m *machine) Snapshot() []byte { return m.state.Snapshot() }

// Uncompressed implements [multiraft.Compressed].
func (m *machine) Uncompressed() []byte { return m.state.JSON() }

func (m *machine) Restore(snapshot []byte) error {
	err := m.state.Restore(snapshot)
	if m.state.Config != nil {
		m.adopt(m.state.Config)
	}
	return err
}

// read runs f on this node's copy of the state, which f must not keep. It fails
// with [multiraft.ErrNotLeader] if the node has no seat, or the seat has halted.
func (s *Server) read(ctx context.Context, f func(*fleet.State)) error {
	group := s.cfg.Host.Replica(topology.Fleet)
	if group == nil {
		return multiraft.ErrNotLeader
	}
	return multiraft.Read(ctx, group, func(m *machine) { f(&m.state) })
}
