//go:build audit

package audit

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/rig"
)

// What the guide takes for granted. A new node's folder goes to the stolen
// node's place in the rig, as only there are its syncs witnessed.
const guidePrelude = `set -euxo pipefail
whole() { until prearm status --json | jq -en 'input.cluster.can_lose == 2' > /dev/null; do sleep 1; done; }
install_node() { rm -r "$STOLEN"/*; cp "$1"/identity.json "$STOLEN"; touch installed; }
`

const tokenTheft = `
prearm contract show > contract.yaml
export PREARM_TOKEN=$(prearm token create stolen --role administer)
sleep 1
prearm token create spare --role administer
prearm token revoke admin
sed 's/lease: .*/lease: 1h/' contract.yaml > theirs.yaml
prearm contract set theirs.yaml
printf 'name,region,kind,rating_w,public_key\nphantom,north,battery,20000,%s\n' "$(prearm device keygen phantom.key)" > phantom.csv
prearm device enroll phantom.csv --out phantom.jsonl
for n in $(seq 10 49); do prearm device suspend north-00000$n; done
prearm settle 1 --close
prearm keys rotate --discard
prearm backup stolen.backup
echo "$PREARM_TOKEN" > stolen-token
`

// TestTheGuidesDrills runs the steps of docs/operating.md for a stolen token,
// backup and node, one after another. The thieves of sim/virtual do more.
func TestTheGuidesDrills(test *testing.T) {
	t := newTrial(test, "drills")
	stolen := t.cluster.Nodes[4]
	t.meanwhile = append(t.meanwhile, func(ctx context.Context) {
		t.until(12 * time.Second)
		since := "since=" + time.Now().UTC().Format(time.RFC3339Nano) + "\n"
		t.shell(ctx, tokenTheft)
		phantoms, err := t.client.Devices(ctx, client.DeviceFilter{Name: "phantom"})
		if t.ok(err) && len(phantoms.Devices) == 1 {
			t.guests.Store(uint64(phantoms.Devices[0].ID), nil)
		}
		t.until(30 * time.Second)
		t.drill(ctx, "When a token is stolen", since)
		t.shell(ctx, `if PREARM_TOKEN=$(cat stolen-token) prearm token list; then exit 1; fi`)
		t.drill(ctx, "When a backup is stolen", since)

		stolen.Kill()
		go func() {
			if t.await(30*time.Second, func() bool { _, err := os.Stat(t.path("installed")); return err == nil }) {
				t.ok(stolen.Start())
			}
		}()
		t.drill(ctx, "When a node is stolen", since)
		if t.now() > 80*time.Second {
			t.Errorf("the drills ended at %v, after the last dip", t.now())
		}
	})
	t.play()
}

// drill runs a section's commands, and demands a whole reserve within two leases of
// their start. The stolen node's successor has its name and addresses.
func (t *trial) drill(ctx context.Context, heading, prelude string) {
	_, section, _ := strings.Cut(string(t.read("../../../docs", "operating.md")), "## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?ms)^```sh\n(.*?)^```$").FindAllStringSubmatch(section, -1) {
		script.WriteString(block[1])
	}
	if script.Len() == 0 {
		t.Errorf("the guide has no commands under %q", heading)
	}
	commands := regexp.MustCompile(`replace e --stolen .*\ninstall_node cluster/g`).
		ReplaceAllString(script.String(), fmt.Sprintf("replace %[1]s --stolen --out new\ninstall_node new/%[1]s", rig.NodeName(4)))

	began := time.Now()
	t.shell(ctx, prelude+commands)
	var fleet api.Headcount
	armed := t.await(2*t.Contract.Lease-time.Since(began), func() bool {
		capacity, err := t.client.Capacity(ctx)
		fleet = capacity.Fleet.Devices
		return err == nil && capacity.Fleet.Armed >= capacity.Fleet.Share.Percent(97) && fleet.Leased == t.Devices() && fleet.Suspended == 0
	})
	took := time.Since(began).Round(100 * time.Millisecond)
	t.Logf("%s: %v from the first step", heading, took)
	if !armed || took > 2*t.Contract.Lease {
		t.Errorf("%s: after %v the devices are %+v", heading, took, fleet)
	}
}

func (t *trial) shell(ctx context.Context, script string) {
	cmd := exec.CommandContext(ctx, "bash", "-c", guidePrelude+script)
	cmd.Dir = t.dir
	cmd.Env = append(os.Environ(),
		"PATH="+filepath.Dir(t.program)+":"+os.Getenv("PATH"),
		"PREARM_PROFILE="+t.cluster.ProfilePath,
		"STOLEN="+filepath.Dir(t.cluster.Nodes[4].Data()),
	)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output[max(len(output)-3000, 0):])
	}
}
