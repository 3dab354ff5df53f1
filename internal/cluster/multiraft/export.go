package multiraft

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"prearm/protocol/wire"
)

// A backup fetches a snapshot from the leader in parts. Two leaders' snapshots may differ
// in their bytes, so the leader keeps its own under a ticket, and a change of leader starts it again.

const (
	methodBackupState = "backup.state"
	methodBackupPart  = "backup.part"
)

// exports are the snapshots that are being fetched from a node, by ticket.
type exports struct {
	mu   sync.Mutex
	open map[uint64]export
}

type export struct {
	state  []byte
	expiry *time.Timer
}

// fetchSnapshot returns a group's state, with all that it had committed when this was called.
func (h *Host) fetchSnapshot(ctx context.Context, id GroupID) (position, []byte, error) {
	for {
		reply, err := h.AskLeader(ctx, id, methodBackupState, nil)
		if err != nil {
			return position{}, nil, err
		}
		r := wire.NewReader(reply)
		ticket, part := r.Fixed(), readSnapshotPart(&r)
		at, state := part.at, part.data
		for r.End() == nil && !part.last {
			if reply, err = h.AskLeader(ctx, id, methodBackupPart, wire.Uint(wire.Fixed(nil, ticket), len(state))); err != nil {
				return at, nil, err
			}
			r = wire.NewReader(reply)
			part = readSnapshotPart(&r)
			state = append(state, part.data...)
		}
		if len(reply) > 0 {
			return at, state, r.End()
		}
	}
}

func (h *Host) serveBackupState(_ context.Context, id GroupID, _ []byte) ([]byte, error) {
	rep := h.Replica(id)
	if rep == nil || !rep.enter() {
		return nil, ErrNotLeader
	}
	defer rep.work.Done()
	if _, err := rep.Propose(nil).Wait(); err != nil {
		return nil, err
	}
	if rep.takeSnapshot() != nil {
		return nil, ErrNotLeader // it has halted, or is stopping
	}
	at, state, err := rep.store.ReadSnapshot()
	if err != nil {
		rep.fail(err)
		return nil, ErrNotLeader
	}
	ticket, first := rand.Uint64(), h.limits.partOf(state, 0)
	if first.at = at; !first.last {
		err = h.exports.keep(ticket, state)
	}
	return first.append(wire.Fixed(nil, ticket)), err
}

func (e *exports) keep(ticket uint64, state []byte) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.open) >= maxExports {
		return Refusal("too many backups are under way: try again in a few minutes")
	}
	e.open[ticket] = export{state, time.AfterFunc(exportTimeout, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.open, ticket)
	})}
	return nil
}

// serveBackupPart answers with nothing if it does not know the ticket.
func (h *Host) serveBackupPart(_ context.Context, _ GroupID, req []byte) ([]byte, error) {
	h.exports.mu.Lock()
	defer h.exports.mu.Unlock()
	r := wire.NewReader(req)
	e, known := h.exports.open[r.Fixed()]
	if !known {
		return nil, nil
	}
	part := h.limits.partOf(e.state, int(r.UpTo(uint64(len(e.state)))))
	if part.last {
		e.expiry.Reset(0)
	} else {
		e.expiry.Reset(exportTimeout)
	}
	return part.append(nil), r.End()
}
