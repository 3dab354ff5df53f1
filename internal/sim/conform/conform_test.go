package conform

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// example returns the folder of the JavaScript device.
func example(t *testing.T) string {
	t.Helper()
	dir, err := filepath.Abs("../../../examples/js-device")
	must(t, err)
	if _, err := os.Stat(filepath.Join(dir, "node_modules/@hpke/core")); err != nil {
		t.Skip("needs Node.js and the example's packages: npm ci --prefix examples/js-device")
	}
	return dir
}

func run(t *testing.T, o Options) []Result {
	t.Helper()
	results, err := Run(t.Context(), o)
	must(t, err)
	return results
}

func verdicts(results []Result) string {
	var words []string
	for _, r := range results {
		words = append(words, r.Name+" "+string(r.Verdict))
	}
	return strings.Join(words, ", ")
}

func passesAll(t *testing.T, command ...string) {
	t.Helper()
	results := run(t, Options{Command: command, NeedProducts: true})
	if len(results) != len(Rules()) {
		t.Errorf("%d results for %d rules", len(results), len(Rules()))
	}
	for _, r := range results {
		want := Passed
		if r.trial == nil {
			want = Unjudged
		}
		if r.Verdict != want {
			t.Errorf("%s: %s: %s", r.Name, r.Verdict, r.Detail)
		}
	}
}

func TestTheJavaScriptDevicePasses(t *testing.T) {
	t.Parallel()
	passesAll(t, "node", filepath.Join(example(t), "harness.js"))
}

func TestABasicDeviceFailsOnlyIfProductsAreNeeded(t *testing.T) {
	t.Parallel()
	o := Options{Command: plant(t, fault{"controller.js", "telemetry: ackOnly ?", "telemetry: true ?"}), Only: []string{"line", "fcr-d-line"}}
	if got := verdicts(run(t, o)); got != "line pass, fcr-d-line skipped" {
		t.Error(got)
	}
	o.NeedProducts = true
	if got := verdicts(run(t, o)); got != "line pass, telemetry fail, fcr-d-line blocked" {
		t.Error(got)
	}
}

func TestAFaultIsBlamedOnItsOwnRule(t *testing.T) {
	t.Parallel()
	got := verdicts(run(t, Options{Command: plant(t, planted["seal"]), Only: []string{"line", "theft"}}))
	if got != "seal fail, line blocked, theft blocked" {
		t.Error(got)
	}
}

func TestACrashSpoilsOnlyItsOwnTrial(t *testing.T) {
	t.Parallel()
	unguarded := fault{"link.js", "await orNothing(() => protocol.openDirectory(this.#credential.authority, bytes))", "protocol.openDirectory(this.#credential.authority, bytes)"}
	got := verdicts(run(t, Options{Command: plant(t, unguarded), Only: []string{"forged-directory", "line"}}))
	if got != "no-crash fail, forged-directory blocked, line pass" {
		t.Error(got)
	}
}

func TestAPowerCutReachesFirmwareBehindAScript(t *testing.T) {
	t.Parallel()
	savesOnExit := plant(t, fault{"harness.js", "fs.ftruncateSync(stateFile, fs.writeSync(stateFile, JSON.stringify(this.state), 0));", ""},
		fault{"harness.js", "\nmain();", "\nmain().then(() => fs.writeSync(stateFile, JSON.stringify(disk.state), 0));"})
	script := append([]string{"sh", "-c", `"$@"; exit`, "sh"}, savesOnExit...)
	if got := verdicts(run(t, Options{Command: script, Only: []string{"boot-count"}})); got != "boot-count fail" {
		t.Error(got)
	}
}

// The firmware hangs with a named pipe open, so its end is the pipe's.
func TestAnInterruptEndsHungFirmwareBehindAScript(t *testing.T) {
	t.Parallel()
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(pipe, 0o600))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ended := make(chan error, 1)
	go func() {
		_, err := Run(ctx, Options{Command: []string{"sh", "-c", `sleep 600 > "$0"; exit`, pipe}})
		ended <- err
	}()
	firmware, err := os.Open(pipe)
	must(t, err)
	defer firmware.Close()
	interrupt()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the run ended with %v", err)
	}
	must(t, firmware.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(firmware)
	must(t, err)
}

func TestAPauseOfTheTestIsNoCrashOfTheFirmware(t *testing.T) {
	t.Parallel()
	h, err := startHarness(t.Context(), []string{"cat"}, t.TempDir())
	must(t, err)
	defer h.kill()
	h.watchdog.Reset(0) // between two lines
	h.out.Scan()        // returns once it has closed the pipes
	if _, err := h.tell("done"); err == nil || errors.Is(err, errEnded) {
		t.Errorf("got %v", err)
	}
}

func TestAHarnessThatCannotBeRunIsNoVerdict(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{
		"echo no such chip >&2":                  "no such chip",
		"echo booting; cat":                      "write logs to standard error",
		"echo send 192.0.2.1:5683 xyz; cat":      "send ADDRESS HEX",
		"while true; do echo power 1; done; cat": `with no "done"`,
	} {
		results, err := Run(t.Context(), Options{Command: []string{"sh", "-c", script}})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %s and %v, want an error with %q", script, verdicts(results), err, want)
		}
	}
}

func TestFirmwareThatDoesNothingPassesNothing(t *testing.T) {
	t.Parallel()
	for _, r := range run(t, Options{Command: []string{"sh", "-c", "while read line; do echo done; done"}}) {
		if r.Verdict == Passed || r.Verdict == Skipped {
			t.Errorf("%s: %s", r.Name, r.Verdict)
		}
	}
}

func TestEachRuleHasItsOwnNameAndLinksToASection(t *testing.T) {
	text, err := os.ReadFile("../../../docs/protocol.md")
	must(t, err)
	sections, names := map[string]bool{}, map[string]bool{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			sections[page+strings.ReplaceAll(strings.ToLower(strings.Trim(line, "# \n")), " ", "-")] = true
		}
	}
	for _, r := range Rules() {
		if !sections[r.Link] || names[r.Name] {
			t.Errorf("%s is named twice, or %s is no section", r.Name, r.Link)
		}
		names[r.Name] = true
	}
}
