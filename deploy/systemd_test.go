//go:build linux

package deploy_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestSystemdAcceptsTheUnits(t *testing.T) {
	t.Parallel()
	need(t, "systemd-analyze", "apt-get install systemd")
	self, err := os.Executable()
	check(t, err)
	for _, name := range []string{"prearm-node.service", "prearm-agent.service", "prearm-meter.service"} {
		unit := filepath.Join(t.TempDir(), name)
		check(t, os.WriteFile(unit, []byte(regexp.MustCompile(`/usr/bin/prearm\S*`).ReplaceAllLiteralString(read(t, "systemd", name), self)), 0o644))
		// A setting that systemd does not know is only a warning.
		if said := run(t, "systemd-analyze", "verify", "--man=no", unit); strings.Contains(said, name) {
			t.Errorf("%s", said)
		}
		run(t, "systemd-analyze", "security", "--offline=yes", "--threshold=25", unit)
	}
}
