package cli

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/auditlog"
	"prearm/internal/core/fleet"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
	"prearm/protocol/unit"
)

// S1047. The forged entry follows the last true one, and is dated just before the theft. Nothing was following the log then.
func TestARestoreSaysWhichRevocationsAThiefMayHaveBackdated(t *testing.T) {
	o := newOperator(t)
	o.writesDevices("ours.csv", "name,region,kind,rating_w\nours,north,battery,5000\nleft,north,battery,5000\n")
	o.types("device enroll ours.csv --out keys", command.ExitOK)
	id := regexp.MustCompile(`[0-9a-f]{16}`).FindString(o.types("device show ours", command.ExitOK))
	o.types("backup before.backup", command.ExitOK)
	o.types("device revoke left", command.ExitOK)
	o.types("audit copy audit.jsonl", command.ExitOK)
	var last api.AuditEntry
	o.ok(readAuditCopy("audit.jsonl", func(e api.AuditEntry) { last = e }))

	theft := last.CopiedAt.Add(2 * time.Millisecond)
	forged := api.AuditEntry{
		Number: last.Number + 1, Time: theft.Add(-time.Millisecond), Actor: fleet.AuthorityActor, Action: fmt.Sprintf(`revoked device "ours" (%s)`, id),
	}
	forged.CopiedAt = theft.Add(time.Hour)
	forged.Hash = auditlog.Hash(last.Hash, forged.Number, unit.FromTime(forged.Time), forged.Actor, forged.Action)
	line, err := json.Marshal(forged)
	o.ok(err)
	o.writes("audit.jsonl", o.reads("audit.jsonl")+string(line)+"\n")

	o.writesNodes("nodes.yaml")
	said := o.types("restore before.backup --audit audit.jsonl --nodes nodes.yaml --out restored --stolen-since "+
		theft.UTC().Format(time.RFC3339Nano)+" --authority "+bootstrap.AuthorityPath("."), command.ExitOK)
	if !strings.Contains(said, fmt.Sprintf("Entry %d, which revoked ours, is UNVOUCHED", forged.Number)) || strings.Count(said, "UNVOUCHED") != 1 {
		t.Errorf("it does not name just the forged revocation: %s", said)
	}
}
