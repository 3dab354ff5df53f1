package fleet

import (
	"crypto/sha256"
	"fmt"

	"prearm/internal/unit"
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
// docs/api.md gives the same formula, for those who check a log themselves.
func (e AuditEntry) Next(at unit.UTC, actor, action string) AuditEntry {
	number := e.Number + 1
	hash := sha256.Sum256(fmt.Appendf(nil, "%s\n%d\n%d\n%s\n%s", e.Hash, number, int64(at), actor, action))
	return AuditEntry{Number: number, Time: at, Actor: actor, Action: action, Hash: fmt.Sprintf("%x", hash)}
}

// Follows reports whether e is whole, and comes straight after previous.
func (e AuditEntry) Follows(previous AuditEntry) bool {
	return e == previous.Next(e.Time, e.Actor, e.Action)
}
