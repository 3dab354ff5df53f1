package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
)

// The guide has the operator keep a copy with --follow. "When a backup is stolen" then takes a backup, and brings the
// copy up to date by hand. Both would append the same entries, so the second is refused.
func TestACopyOfTheAuditLogSurvivesASecondCopier(t *testing.T) {
	o := newOperator(t)
	o.writes("audit.jsonl", "")
	ctx, stop := context.WithCancel(o.Context())
	defer stop()
	followed := make(chan int, 1)
	go func() {
		followed <- command.Execute(ctx, rootCommand(), strings.Fields("audit copy audit.jsonl --follow"), io.Discard, io.Discard)
	}()
	o.awaits("the follower has begun", func() bool { return o.reads("audit.jsonl") != "" })

	o.types("backup fresh.backup", command.ExitOK)
	if command.Execute(o.Context(), rootCommand(), strings.Fields("audit copy audit.jsonl"), io.Discard, io.Discard) == command.ExitOK {
		t.Error("two copiers wrote one file")
	}
	stop()
	<-followed
	o.types("audit copy audit.jsonl", command.ExitOK)

	o.types("restore fresh.backup --audit audit.jsonl --out trial --authority "+bootstrap.AuthorityPath("."), command.ExitOK, "Restored")
}

func TestACopyOfTheAuditLogOverwritesNoOtherFile(t *testing.T) {
	o := newOperator(t)
	const other = `{"token":"the only copy"}`
	o.writes("other.json", other)
	o.types("audit copy other.json", command.ExitBroken, "at line 1")
	if got := o.reads("other.json"); got != other {
		t.Errorf("the file now holds %q", got)
	}
	for _, zeros := range []int{1, 12, 5000} {
		o.writes("binary.key", strings.Repeat("\x00", zeros)+"the only copy")
		o.types("audit copy binary.key", command.ExitBroken, "at line 1")
	}
	o.writes("zeros.jsonl", `{"num`+strings.Repeat("\x00", 100))
	o.types("audit copy zeros.jsonl", command.ExitOK)
	o.writes("torn.jsonl", `{"number":1,"ti`)
	o.types("audit copy torn.jsonl", command.ExitOK)
}
