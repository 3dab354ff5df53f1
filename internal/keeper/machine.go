package keeper

import (
	"fmt"
	"sync"
	"sync/atomic"

	"prearm/internal/archive"
	"prearm/internal/checkin"
	"prearm/internal/shard"
)

// A machine is one replica of a shard, as Raft sees it.
type machine struct {
	shelf *archive.Shelf
	fatal func(error)
	// leads is the term in which this replica last proposed an entry. Entries
	// of other terms have nobody here waiting for their answers.
	leads atomic.Uint64

	mu     sync.Mutex
	state  *shard.Shard
	broken error
}

// A result is what applying an entry gives its proposer.
type result struct {
	shard.Outcome
	summary shard.Summary
	failed  error // the entry had no effect
}

func (m *machine) Apply(index, term uint64, data []byte) any {
	entry, err := decodeEntry(data)
	if err != nil {
		return m.fail(fmt.Errorf("log entry %d: %w; is this node older than the others?", index, err))
	}
	mine := term == m.leads.Load()
	r := m.apply(index, term, &entry, mine)
	if r.failed == nil && len(r.Saved.Data) > 0 {
		if err := m.shelf.Put(index, r.Saved.Data, r.Saved.Minutes); err != nil {
			return m.fail(fmt.Errorf("archiving log entry %d: %w", index, err))
		}
	}
	return r
}

func decodeEntry(data []byte) (shard.Entry, error) {
	plain, err := unpack(data)
	if err != nil {
		return shard.Entry{}, err
	}
	return shard.DecodeEntry(plain)
}

func (m *machine) apply(index, term uint64, entry *shard.Entry, mine bool) *result {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.broken != nil {
		return &result{failed: m.broken}
	}
	r := &result{Outcome: m.state.Apply(index, term, entry, mine)}
	if mine {
		r.summary = m.state.Summary()
	}
	return r
}

func (m *machine) fail(err error) *result {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.broken == nil {
		m.broken = err
		go m.fatal(err)
	}
	return &result{failed: err}
}

// Snapshot is empty for a broken replica, so that it can never pass for the
// state that the log led to.
func (m *machine) Snapshot() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.broken != nil {
		return nil
	}
	return m.state.Snapshot()
}

func (m *machine) Restore(snapshot []byte) error {
	state, err := shard.Restore(snapshot)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state = state
	return nil
}

// read runs f on the state as it is now.
func (m *machine) read(f func(*shard.Shard)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(m.state)
}

// ReportsIn visits every report that a shard's log entry carries. It is for
// inspecting the disk of a stopped node.
func ReportsIn(data []byte, visit func(checkin.DeviceID, checkin.ReportNumber)) error {
	entry, err := decodeEntry(data)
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
