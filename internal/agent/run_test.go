package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/modbus"
)

func documentedFiles(t testing.TB) (files []string) {
	page, err := os.ReadFile("../../docs/agent.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllSubmatch(page, -1) {
		files = append(files, string(block[1]))
	}
	return files
}

func TestTheDocumentedFilesLoad(t *testing.T) {
	files := documentedFiles(t)
	if len(files) != 7 {
		t.Fatalf("found %d files", len(files))
	}
	for _, text := range files {
		c, err := parseConfig([]byte(text))
		if err == nil {
			_, err = c.Each()[0].OpenSensor()
		}
		if err != nil {
			t.Errorf("%v in\n%s", err, text)
		}
	}
}

func FuzzConfig(f *testing.F) {
	for _, text := range documentedFiles(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := parseConfig([]byte(text))
		if err != nil {
			return
		}
		if sensor, err := c.OpenSensor(); (sensor == nil) == (err == nil) {
			t.Errorf("sensor %v, error %v", sensor, err)
		}
	})
}

const batteryFile = "credential: c.json\nstate: state\nbattery: {url: 'tcp://127.0.0.1:1'}\npage: {listen: '127.0.0.1:0'}\n"

// installed returns a folder in which batteryFile has been probed.
func installed(t *testing.T, refusals ...string) string {
	dir := t.TempDir()
	c, _ := parseConfig([]byte(batteryFile))
	for name, v := range map[string]any{"c.json": enrolled, "state/" + probeFile: Findings{Hardware: c.fingerprint(rating), Refusals: refusals}} {
		text, _ := json.Marshal(v)
		put(t, filepath.Join(dir, name), string(text))
	}
	put(t, filepath.Join(dir, "device.key"), fmt.Sprintf("%x\n", ownKey[:]))
	return dir
}

func put(t *testing.T, path, text string) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// start runs an agent that is told at once to stop.
func start(t *testing.T, dir, file string) error {
	path := filepath.Join(dir, "agent.yaml")
	put(t, path, file)
	c, err := LoadConfig(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return Run(ctx, c, slog.New(slog.DiscardHandler))
}

func TestAMistakeIsNamed(t *testing.T) {
	const heater = "credential: c.json\nstate: state\nwater_heater: {url: 'http://relay'}\n"
	const sensor = "frequency: {lines: {path: hz}}\n"
	for file, want := range map[string]string{
		batteryFile + "ownr: {}":                                    `unknown field "ownr"`,
		batteryFile + "owner: {reserve_percent: 120}":               "use 0 to 100",
		batteryFile + "owner: {departure: '07:30', need_kwh: 9}":    "a limit for other equipment",
		batteryFile + "water_heater: {url: 'http://relay'}":         "exactly one of",
		batteryFile + sensor:                                        "changed since the probe",
		strings.Replace(batteryFile, "127.0.0.1:0", ":4980", 1):     "set page.password",
		strings.Replace(batteryFile, "state: state", "state: x", 1): "run prearm-agent probe first",
		strings.Replace(batteryFile, "c.json", "none.json", 1):      "prearm device enroll",
		heater:          "no frequency",
		heater + sensor: "is for a battery",
		heater + sensor + "owner: {min_celsius: 45}": "needs water_heater.thermometer",
	} {
		if err := start(t, installed(t), file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v, from\n%s", want, err, file)
		}
	}
	if err := start(t, installed(t, "too slow"), batteryFile); err == nil || !strings.Contains(err.Error(), "too slow") {
		t.Errorf("after a refusal: %v", err)
	}
}

func TestAnAgentStartsWithoutItsStateButNotBesideAnother(t *testing.T) {
	dir := installed(t)
	state := folder(filepath.Join(dir, "state"))
	ring, _, err := state.openState(enrolled.ID)
	if err != nil {
		t.Fatal(err)
	}
	if err := start(t, dir, batteryFile); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("beside another: %v", err)
	}
	if err := ring.Save([]byte("gibberish")); err != nil {
		t.Fatal(err)
	}
	ring.Close()
	if err := start(t, dir, batteryFile); err != nil {
		t.Errorf("with no readable state, no equipment and no network: %v", err)
	}
}

// The second probe would replace the first one's findings, and the first agent would never start again.
func TestAProbeRefusesAnotherDevicesFolder(t *testing.T) {
	dir := installed(t)
	if err := start(t, dir, batteryFile); err != nil {
		t.Fatal(err)
	}
	second := enrolled
	second.ID++
	text, _ := json.Marshal(second)
	put(t, filepath.Join(dir, "second.json"), string(text))
	put(t, filepath.Join(dir, "second.yaml"), strings.Replace(batteryFile, "c.json", "second.json", 1))
	c, err := LoadConfig(filepath.Join(dir, "second.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Probe(ctx, c); err == nil || !strings.Contains(err.Error(), "another device's folder") {
		t.Errorf("the second probe: %v", err)
	}
	if err := start(t, dir, batteryFile); err != nil {
		t.Errorf("the first agent: %v", err)
	}
}

func TestAnOptOutIsKept(t *testing.T) {
	dir := folder(t.TempDir())
	for _, out := range []bool{false, true, true, false} {
		if err := dir.setOptedOut(out); err != nil || dir.optedOut() != out {
			t.Errorf("set to %v: %v, %v", out, dir.optedOut(), err)
		}
	}
}

func TestAReferenceMeterIsGivenOnlyAPolledSensorsMeasurements(t *testing.T) {
	address := modbus.Address{URL: "tcp://127.0.0.1:502"}
	var meter Hardware
	meter.Frequency.Modbus = &modbus.MeterConfig{Address: address, Table: "input", Format: "float32"}
	for _, h := range []Hardware{meter, {Battery: &address}} {
		sensor, err := h.OpenReference()
		if _, ok := sensor.(*driver.Measurements); !ok {
			t.Errorf("the sensor is a %T: %v", sensor, err)
		}
	}
}

func TestAShortfallIsKept(t *testing.T) {
	dir, short := folder(t.TempDir()), shortfall{Gave: 2000, Draw: -1500}
	if dir.markLate(&short); *dir.shortfall() != short {
		t.Errorf("got %#v", dir.shortfall())
	}
	if put(t, dir.path(lateFile), ""); *dir.shortfall() != (shortfall{}) {
		t.Errorf("the first release's empty file gives %#v", dir.shortfall())
	}
	if dir.markLate(nil); dir.shortfall() != nil {
		t.Error("it outlasts a probe")
	}
}
