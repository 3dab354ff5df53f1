package console_test

import (
	"fmt"
	"io/fs"
	"os/exec"
	"strings"
	"testing"

	"prearm/internal/node/console"
)

func TestTheConsoleTellsOfAShortRegionBeforeAnyAlarmDoes(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("this test needs Node.js: apt-get install nodejs")
	}
	module, err := fs.ReadFile(console.Files(), "troubles.js")
	if err != nil {
		t.Fatal(err)
	}
	const (
		short   = `{ value: { warnings: [{ code: "contract_short", region: "north" }, { code: "region_arming", region: "north" }] } }`
		arming  = `{ code: "region_arming", region: "north", severity: "notice" }`
		silence = `{ code: "region_silent", region: "%s", severity: "critical" }`
	)
	for _, c := range []struct{ alarms, capacity, want string }{
		{arming, short, "contract_short,region_arming"},
		{fmt.Sprintf(silence, "coast") + "," + arming, short, "region_silent,contract_short,region_arming"},
		{fmt.Sprintf(silence, "north"), short, "region_silent"},
		{arming, `{ old: true, ...` + short + ` }`, "region_arming"},
		{arming, `{ value: { warnings: [{ code: "contract_short" }] } }`, "region_arming"},
	} {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module")
		node.Stdin = strings.NewReader(fmt.Sprintf(`%s
			console.log(troubles({ alarms: { value: [%s] }, capacity: %s }).map(({ code }) => code).join())`, module, c.alarms, c.capacity))
		if got, err := node.CombinedOutput(); err != nil || strings.TrimSpace(string(got)) != c.want {
			t.Errorf("with the alarms %s and the capacity %s, it shows %s and not %s: %v", c.alarms, c.capacity, got, c.want, err)
		}
	}
}
