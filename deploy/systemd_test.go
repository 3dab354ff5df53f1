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

// systemd leaves a kind of device off the list for good, if its driver is not loaded when the unit starts.
func TestAUnitLoadsTheDriversOfTheUSBPortsThatItAllows(t *testing.T) {
	for _, name := range []string{"prearm-agent.service", "prearm-meter.service"} {
		unit := read(t, "systemd", name)
		for group, module := range map[string]string{"char-ttyUSB": "usbserial", "char-ttyACM": "cdc_acm"} {
			for _, key := range []string{"Wants", "After"} {
				if strings.Contains(unit, group) && !regexp.MustCompile(`(?m)^`+key+`=.*modprobe@`+module+`\.service`).MatchString(unit) {
					t.Errorf("%s allows %s, and has no %s for %s", name, group, key, module)
				}
			}
		}
	}
}

// Go lists interfaces over netlink, and a node must find the one that has its gateway's address.
func TestTheNodesUnitLetsItListInterfaces(t *testing.T) {
	if !regexp.MustCompile(`(?m)^RestrictAddressFamilies=.*\bAF_NETLINK\b`).MatchString(read(t, "systemd", "prearm-node.service")) {
		t.Error("it forbids AF_NETLINK")
	}
}
