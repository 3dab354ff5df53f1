package cli

import (
	"bytes"
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

func TestDeviceTestNamesWhatFailsAndTellsThatFromAMistake(t *testing.T) {
	const idle = "while read line; do echo done; done"
	for _, c := range []struct {
		args   []string
		status int
		says   string
	}{
		{[]string{"--list"}, command.ExitOK, "fcr-d-line"},
		{[]string{"--only", "line", "sh", "-c", idle}, command.ExitBroken, "docs/protocol.md#the-handshake"},
		{[]string{"--json", "--only", "line", "--", "sh", "-c", idle}, command.ExitBroken, `"verdict":"blocked"`},
		{[]string{"--only", "lime", "--", "sh"}, command.ExitFailed, `no rule is named "lime"`},
		{[]string{"--", "./no-such-harness"}, command.ExitFailed, "no-such-harness"},
		{nil, command.ExitFailed, "give the command that starts your harness"},
	} {
		root := command.Root("prearm", "")
		root.AddCommand(deviceCommand())
		var out bytes.Buffer
		status := command.Execute(t.Context(), root, append([]string{"device", "test"}, c.args...), &out, &out)
		if status != c.status || !strings.Contains(out.String(), c.says) {
			t.Errorf("%q: status %d, want %d and %q in:\n%s", c.args, status, c.status, c.says, &out)
		}
	}
}
