package shardserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

// A machine is one replica of a shard, as Raft sees it.
type machine struct {
	state *shard.Shard
	// leads is the term in which this replica last proposed an entry. Entries
	// of other terms have nobody here waiting for their answers.
	leads *atomic.Uint64

	unpacked []byte // scratch
}

// NewMachine returns an empty shard, for replaying the log of a stopped node.
func NewMachine(id shard.ID) multiraft.Machine {
	return &machine{state: shard.New(id), leads: new(atomic.Uint64)}
}

// A result is what applying an entry gives its proposer.
type result struct {
	shard.Outcome
	summary shard.Summary
	failed  error // the entry had no effect
}

func (m *machine) Apply(index, term uint64, data []byte) (multiraft.Applied, error) {
	entry, err := decodeEntry(data, &m.unpacked)
	if err != nil {
		return multiraft.Applied{}, fmt.Errorf("%w; is this node older than the others?", err)
	}
	mine := term == m.leads.Load()
	r := &result{Outcome: m.state.Apply(index, term, &entry, mine)}
	if mine {
		r.summary = m.state.Summary()
	}
	return multiraft.Applied{Block: r.Saved.Data, Minutes: r.Saved.Minutes, Work: r.Work, Result: r}, nil
}

// decodeEntry returns an entry whose check-ins point into data or scratch.
func decodeEntry(data []byte, scratch *[]byte) (shard.Entry, error) {
	plain, err := unpackInto(scratch, data)
	if err != nil {
		return shard.Entry{}, err
	}
	return shard.DecodeEntry(plain)
}

// Interval implements [multiraft.Steady].
func (*machine) Interval() time.Duration { return idle }

func (m *machine) NoteLoss(number uint64) { m.state.NoteLoss(number) }

func (m *machine) Snapshot() []byte { return m.state.Snapshot() }

func (m *machine) Restore(snapshot []byte) (err error) {
	m.state, err = shard.Restore(snapshot)
	return err
}

// read runs f on the state as it is now, which f must not keep. It fails with
// [multiraft.ErrNotLeader] if the seat has halted.
func (s *proposer) read(ctx context.Context, f func(*shard.Shard)) error {
	return multiraft.Read(ctx, s.group, func(m *machine) { f(m.state) })
}

// ReportsIn visits every report that a shard's log entry carries. It is for
// inspecting the disk of a stopped node.
func ReportsIn(data []byte, visit func(checkin.DeviceID, checkin.ReportNumber)) error {
	entry, err := decodeEntry(data, new([]byte))
	if err != nil {
		return err
	}
	var q checkin.Request
	for id, body := range entry.CheckIns.Bodies {
		if q.Decode(body) == nil {
			for i := range q.Reports {
				visit(id, q.Reports[i].Number)
			}
		}
	}
	return nil
}
