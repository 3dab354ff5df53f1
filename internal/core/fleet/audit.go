package fleet

import (
	"prearm/api/auditlog"
	"prearm/protocol/unit"
)

// An AuditEntry is one change, and who asked for it.
//
// The state keeps only the last entry, and a command makes at most one. The
// shell puts each into the group's history, where nothing pushes it out.
type AuditEntry struct {
	Number        uint64
	Time          unit.UTC
	Actor, Action string
	// Hash, in hex, covers this entry and the Hash of the one before, and so all before it.
	Hash string
}

// Next returns the entry that follows e. The first follows the zero AuditEntry.
func (e AuditEntry) Next(at unit.UTC, actor, action string) AuditEntry {
	number := e.Number + 1
	hash := auditlog.Hash(e.Hash, number, at, actor, action)
	return AuditEntry{Number: number, Time: at, Actor: actor, Action: action, Hash: hash}
}

// Follows reports whether e is whole, and comes straight after previous.
func (e AuditEntry) Follows(previous AuditEntry) bool {
	return e == previous.Next(e.Time, e.Actor, e.Action)
}
