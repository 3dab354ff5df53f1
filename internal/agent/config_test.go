package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAValueOutOfRangeIsRefusedWithItsLine(t *testing.T) {
	const battery = "battery: {url: 'tcp://127.0.0.1:502'}"
	const sensor = "\nfrequency: {lines: {path: pipe}}"
	for text, want := range map[string]string{
		"battery:\n  url: rtu:///dev/ttyUSB0\n  parity: mark":                                                              "[4:3] battery: parity",
		"water_heater: {url: relay}" + sensor:                                                                              "[2:16] water_heater: url",
		"ev_charger:\n  listen: ':8887'\n  identity: car\n  address: garage" + sensor:                                      "[5:3] ev_charger: address",
		battery + "\nfrequency:\n  modbus: {table: coils}":                                                                 "[4:12] frequency.modbus: table",
		battery + "\nfrequency:\n  lines: {baud: 9600}":                                                                    "[4:3] frequency.lines: no path",
		"devices:\n- credential: a\n  battery: {url: inverter}":                                                            "[4:13] device a: battery: url",
		battery + "\nowner:\n  reserve_percent: 120":                                                                       "[4:3] owner.reserve_percent 120",
		battery + "\nexport: {limit_w: 4, solar_w: 0}":                                                                     "[3:1] export.limit_w",
		"devices:\n- {credential: a, " + battery + "}\n- credential: b\n  " + battery + "\n  owner: {reserve_percent: -1}": "[6:11] device b: owner.reserve_percent",
	} {
		path := filepath.Join(t.TempDir(), "agent.yaml")
		if err := os.WriteFile(path, []byte("state: state\n"+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadConfig(path); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
