package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/auditlog"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/command"
	"prearm/protocol/unit"
)

func TestAnOperatorShutsOutAThief(t *testing.T) {
	o := newOperator(t)
	o.writesDevices("ours.csv", "name,region,kind,rating_w\nours,north,battery,5000\n")
	o.types("device enroll ours.csv --out keys", command.ExitOK)
	secret := strings.TrimSpace(o.types("token create thief --role administer", command.ExitOK))
	time.Sleep(10 * time.Millisecond)
	theft := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(10 * time.Millisecond)

	o.Setenv("PREARM_TOKEN", secret)
	o.writesDevices("junk.csv", "name,region,kind,rating_w\njunk-1,north,battery,5000\njunk-2,coast,battery,5000\n")
	o.types("device enroll junk.csv --out junk-keys", command.ExitOK)
	o.types("token revoke admin", command.ExitOK)
	o.Setenv("PREARM_TOKEN", "")
	o.types("status", command.ExitFailed, "revoked")

	o.ok(os.Rename(bootstrap.AuthorityPath("."), "safe.json"))
	o.Setenv("PREARM_AUTHORITY", "")
	o.types("token reset", command.ExitFailed, "needs the cluster's authority")
	o.types("token reset --authority safe.json", command.ExitOK, "now holds the token admin")
	o.awaits("the first node knows the new token", func() bool {
		return command.Execute(o.Context(), rootCommand(), []string{"audit"}, io.Discard, io.Discard) == command.ExitOK
	})
	o.types("audit", command.ExitOK, "thief enrolled 2", `thief revoked token "admin"`, "authority revoked all 1 tokens")
	o.writes("junk.txt", o.types("device list --enrolled-since "+theft, command.ExitOK))
	o.types("device revoke-list junk.csv --authority safe.json", command.ExitFailed, "junk.csv:1", "nothing was changed")
	o.types("device revoke-list junk.txt --authority safe.json", command.ExitOK, "revoked 2 devices")
	o.types("device revoke-list junk.txt --disown --authority safe.json", command.ExitOK, "revoked 2 devices")
	o.types("audit", command.ExitOK, `authority revoked and disowned device "junk-1"`)
	o.types("device list", command.ExitOK, "ours north new", "junk-1 north revoked", "junk-2 coast revoked")
	o.types("cluster browser-ca --authority safe.json", command.ExitOK, "BEGIN CERTIFICATE")
}

func (o operator) awaits(what string, done func() bool) {
	o.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			o.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestACopyOfTheAuditLogFollowsItAndShowsTampering(t *testing.T) {
	o := newOperator(t)
	o.types("audit copy early.jsonl", command.ExitOK)
	ctx, stop := context.WithCancel(o.Context())
	defer stop()
	followed := make(chan int, 1)
	o.writes("audit.jsonl", o.reads("early.jsonl")+`{"number":`) // as a crash might leave it
	go func() {
		followed <- command.Execute(ctx, rootCommand(), strings.Fields("audit copy audit.jsonl --follow"), io.Discard, io.Discard)
	}()
	o.types("token create wall --days 0", command.ExitFailed, "cannot last 0 days")
	o.types("token create wall", command.ExitOK)
	o.types("backup prearm.backup", command.ExitOK)
	o.awaits("the copy names the backup", func() bool { return strings.Contains(o.reads("audit.jsonl"), "finished the backup") })
	stop()
	if status := <-followed; status != command.ExitOK {
		o.Errorf("following ended with status %d", status)
	}
	o.types("audit verify audit.jsonl", command.ExitOK, "unbroken chain of 4 entries")

	lines := strings.SplitAfter(o.reads("audit.jsonl"), "\n")
	o.writes("edited.jsonl", strings.Replace(o.reads("audit.jsonl"), "wall", "hall", 1))
	o.types("audit verify edited.jsonl", command.ExitBroken, "broken at line 2")
	o.writes("cut.jsonl", lines[0]+lines[2])
	o.types("audit verify cut.jsonl", command.ExitBroken, "broken at line 2")

	// A thief with a node's key could sign a backup, but the copy would not name it.
	restore := "restore prearm.backup --out restored --authority " + bootstrap.AuthorityPath(".")
	o.types(restore+" --audit early.jsonl", command.ExitFailed, "does not name this backup")
	o.types(restore+" --audit audit.jsonl", command.ExitOK, "Restored")

	for _, n := range o.nodes {
		n.Kill()
	}
	other := newOperator(t)
	other.writes("audit.jsonl", strings.Join(lines, ""))
	other.types("audit copy audit.jsonl", command.ExitBroken, "does not hold entry 4")
}

// A thief who has a node and a token can have the log name its backup, but only after the theft.
func TestARestoreAfterATheftTakesNoLaterBackup(t *testing.T) {
	o := newOperator(t)
	o.types("backup before.backup", command.ExitOK)
	time.Sleep(100 * time.Millisecond)
	theft := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(100 * time.Millisecond)
	o.types("backup after.backup", command.ExitOK)
	o.types("audit copy audit.jsonl", command.ExitOK)

	o.writes("cluster.yaml", `nodes:
  - {name: a, mesh: "a:1", gateway: "a:2", api: "a:3"}
  - {name: b, mesh: "b:1", gateway: "b:2", api: "b:3"}
  - {name: c, mesh: "c:1", gateway: "c:2", api: "c:3"}
  - {name: d, mesh: "d:1", gateway: "d:2", api: "d:3"}
  - {name: g, mesh: "g:1", gateway: "g:2", api: "g:3"}
`)
	flags := " --out restored --authority " + bootstrap.AuthorityPath(".") + " --stolen-since " + theft
	o.types("restore before.backup"+flags, command.ExitFailed, "needs --audit")
	flags += " --audit audit.jsonl --nodes cluster.yaml"
	o.types("restore after.backup"+flags, command.ExitFailed, "after the theft")
	o.types("restore before.backup"+flags, command.ExitOK, "Restored")
}

// "When a node is stolen" ends the tokens that the thief saw in step 3, and restores an earlier backup in step 4.
func TestARestoreAfterATheftDoesNotBringBackTheStolenTokens(t *testing.T) {
	o := newOperator(t)
	stolen, err := client.LoadProfile(bootstrap.ProfilePath("."))
	o.ok(err)
	o.types("backup before.backup", command.ExitOK)
	time.Sleep(100 * time.Millisecond)
	since := time.Now().UTC().Format(time.RFC3339Nano)

	o.types("token reset", command.ExitOK)
	o.types("audit copy audit.jsonl", command.ExitOK)
	o.writesNodes("nodes.yaml")
	o.types("restore before.backup --audit audit.jsonl --nodes nodes.yaml --out restored --stolen-since "+since+" --authority "+bootstrap.AuthorityPath("."), command.ExitOK)

	config, err := nodedir.At(vfs.Default, nodedir.DataPath("restored", "n0")).LoadFleetConfig()
	o.ok(err)
	if token, refusal := config.Authorize(fleet.HashSecret(stolen.Token), fleet.Administer, unit.FromTime(time.Now())); refusal == nil {
		t.Errorf("the stolen token %q may administer the restored cluster", token.Name)
	}
	fresh, err := client.LoadProfile(bootstrap.ProfilePath("restored"))
	o.ok(err)
	if _, refusal := config.Authorize(fleet.HashSecret(fresh.Token), fleet.Administer, unit.FromTime(time.Now())); refusal != nil {
		t.Errorf("the new profile's token: %v", refusal)
	}
}

func TestAnAuthorityFromAPipeServesACommandThatAlsoSignsWithIt(t *testing.T) {
	o := newOperator(t)
	for _, line := range []string{"device confirm --none-left", "cluster browser-ca"} {
		r, w, err := os.Pipe()
		o.ok(err)
		_, err = w.WriteString(o.reads(os.Getenv("PREARM_AUTHORITY")))
		o.ok(err)
		o.ok(w.Close())
		o.types(fmt.Sprintf("%s --authority /dev/fd/%d", line, r.Fd()), command.ExitOK)
		o.ok(r.Close())
	}
}

// S1047. The copy ends as it would if a stolen node had served the revocation, with a date just before the theft.
func TestARestoreRepeatsNoBackdatedRevocationFromACopyThatFollowedTheLog(t *testing.T) {
	o := newOperator(t)
	o.revokesAfterABackup()
	ctx, stop := context.WithCancel(o.Context())
	defer stop()
	followed := make(chan int, 1)
	o.writes("followed.jsonl", "")
	go func() {
		followed <- command.Execute(ctx, rootCommand(), strings.Fields("audit copy followed.jsonl --follow"), io.Discard, io.Discard)
	}()
	o.awaits("the copy has the true revocation", func() bool { return strings.Contains(o.reads("followed.jsonl"), `revoked device \"left\"`) })
	theft := time.Now().UTC()

	time.Sleep(5 * auditPollInterval)
	o.types("device revoke stays", command.ExitOK)
	o.awaits("the copy has the other", func() bool { return strings.Contains(o.reads("followed.jsonl"), `revoked device \"stays\"`) })
	stop()
	<-followed
	var audit []api.AuditEntry
	o.ok(readAuditCopy("followed.jsonl", func(e api.AuditEntry) { audit = append(audit, e) }))
	var lines strings.Builder
	for i := range audit {
		if e := &audit[i]; e.Time.After(theft) {
			e.Time = theft.Add(-time.Millisecond)
			e.Hash = auditlog.Hash(audit[i-1].Hash, e.Number, unit.FromTime(e.Time), e.Actor, e.Action)
		}
		o.ok(json.NewEncoder(&lines).Encode(audit[i]))
	}
	o.writes("audit.jsonl", lines.String())

	o.writesNodes("nodes.yaml")
	said := o.types("restore prearm.backup --audit audit.jsonl --nodes nodes.yaml --out restored --stolen-since "+
		theft.Format(time.RFC3339Nano)+" --authority "+bootstrap.AuthorityPath("."), command.ExitOK, "left was revoked after the backup", "revoked stays: revoke it again")
	if strings.Contains(said, "stays was revoked") {
		t.Errorf("the forged revocation was carried out: %s", said)
	}
}

// writesNodes writes a cluster file of five new nodes.
func (o operator) writesNodes(path string) {
	nodes := "nodes:\n"
	for i := range 5 {
		nodes += fmt.Sprintf("  - {name: n%d, mesh: 'n%[1]d:1', gateway: 'n%[1]d:2', api: 'n%[1]d:3'}\n", i)
	}
	o.writes(path, nodes)
}
