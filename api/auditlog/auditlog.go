// Package auditlog is the hash that chains the audit log. The cluster uses it to
// write an entry, and a client to check one. docs/openapi.json gives the same formula.
package auditlog

import (
	"crypto/sha256"
	"fmt"

	"prearm/protocol/unit"
)

// Hash returns an entry's hash, in hexadecimal. The hash before the first entry is empty.
func Hash(previous string, number uint64, at unit.UTC, actor, action string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\n%d\n%d\n%s\n%s", previous, number, int64(at), actor, action))
	return fmt.Sprintf("%x", sum)
}
