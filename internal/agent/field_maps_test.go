//go:build field

package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"prearm/api"
	"prearm/internal/agent/driver/emulator"
	"prearm/internal/agent/driver/regmap"
	"prearm/protocol/checkin"
)

func TestFieldEveryMapPassesTheProbe(t *testing.T) {
	const file = `
state: state
battery: {url: %[1]q}
battery_map: {name: %[2]s, capacity_kwh: 13.5}
frequency: {modbus: {url: %[1]q, register: 70, table: input, format: float32}}
`
	for _, name := range regmap.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, url := emulator.Inverter(t)
			path := filepath.Join(t.TempDir(), "agent.yaml")
			if err := os.WriteFile(path, fmt.Appendf(nil, file, url, name), 0o600); err != nil {
				t.Fatal(err)
			}
			c, err := LoadConfig(path)
			if err != nil {
				t.Fatal(err)
			}
			sensor, equipment, err := c.open(checkin.Battery)
			if err != nil {
				t.Fatal(err)
			}
			defer sensor.Close()
			defer equipment.Close()
			found, err := probe(t.Context(), sensor, equipment, api.Applicant{Kind: checkin.Battery, Rating: 5000}, c.Owner)
			if err != nil || len(found.Refusals) > 0 || found.Delivered != 5000 {
				t.Errorf("found %+v, error %v", found, err)
			}
			t.Logf("full power within %v", found.FullWithin.Duration())
		})
	}
}
