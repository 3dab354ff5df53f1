package fleetserver

import (
	"bytes"
	"context"
	"encoding/json"
	"math"

	"prearm/api"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
)

// The audit log is the fleet group's history: one block for each entry, copied
// to new seats and into backups as a shard's reports are. Where a shard indexes
// its blocks by minute, these are indexed by the entry's number.

const auditMethod = "fleet.audit"

// An AuditQuery asks for one page of the audit log.
type AuditQuery struct {
	// After leaves out the entries up to this number.
	After uint64
	// Newest, unless zero, also leaves out all but this many of the latest.
	Newest uint64
}

// Audit returns a page of the audit log, oldest first.
func (s *Server) Audit(ctx context.Context, q AuditQuery) ([]fleet.AuditEntry, error) {
	var entries []fleet.AuditEntry
	err := s.ask(ctx, auditMethod, q, &entries)
	return entries, err
}

func (s *Server) handleAudit(ctx context.Context, _ multiraft.GroupID, req []byte) ([]byte, error) {
	var q AuditQuery
	if err := json.Unmarshal(req, &q); err != nil {
		return nil, err
	}
	if err := s.confirmLeading(); err != nil {
		return nil, err
	}
	var last uint64
	if err := s.read(ctx, func(state *fleet.State) { last = state.LastAudit.Number }); err != nil {
		return nil, err
	}
	after := min(q.After, last)
	if q.Newest != 0 && q.Newest < last-after {
		after = last - q.Newest
	}
	var blocks []json.RawMessage
	err := s.cfg.Shelf.Scan(int64(after+1), int64(min(last, after+api.AuditPage)), math.MaxUint64, func(_ uint64, block []byte) error {
		blocks = append(blocks, bytes.Clone(block))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(blocks)
}
