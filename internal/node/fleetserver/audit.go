package fleetserver

import (
	"context"
	"encoding/json"
	"errors"
	"math"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
)

// The audit log is kept in the fleet group's archive, one deposit for each entry. So it is copied to new
// seats and into backups just as a shard's reports are. A shard indexes its deposits by minute, but
// these are indexed by the entry's number, and by [keyOf] its command.

var auditCall = newCall[AuditQuery, []fleet.AuditEntry]("fleet.audit")

var errPageFull = errors.New("the page is full")

// An AuditQuery asks for one page of the audit log.
type AuditQuery struct {
	// After leaves out the entries up to this number.
	After uint64
	// Newest, unless zero, also leaves out all but this many of the latest.
	Newest uint64
}

// Audit returns a page of the audit log, oldest first.
func (s *Server) Audit(ctx context.Context, q AuditQuery) ([]fleet.AuditEntry, error) {
	return auditCall.Ask(ctx, s.cfg.Host, topology.Fleet, q)
}

func (s *Server) readAudit(ctx context.Context, _ topology.GroupID, q AuditQuery) ([]fleet.AuditEntry, error) {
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
	var entries []fleet.AuditEntry
	size := 0
	// A copy goes on by asking for its last entry again, so a page of one would get it nowhere.
	full := func() bool { return size >= api.AuditPageBytes && len(entries) >= 2 }
	err := s.cfg.Shelf.Scan(int64(after+1), int64(min(last, after+api.AuditPage)), math.MaxUint64, func(_ uint64, deposit []byte) error {
		for full() {
			if q.Newest == 0 {
				return errPageFull
			}
			size, entries = size-len(entries[0].Action), entries[1:] // it is the latest that are wanted
		}
		var entry fleet.AuditEntry
		err := json.Unmarshal(deposit, &entry)
		size, entries = size+len(entry.Action), append(entries, entry)
		return err
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return entries, err
}
