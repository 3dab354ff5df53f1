package conform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A fault replaces text that occurs once in a file of the JavaScript device.
type fault struct{ file, old, new string }

// planted has a fault for each rule, which that rule's own trial must find.
var planted = map[string]fault{
	"no-crash":          {"controller.js", "this.#plans.take(", "this.plans.take("},
	"coap":              {"transport.js", "confirmable: true", "confirmable: false"},
	"handshake":         {"protocol.js", "HELLO_BYTES = 600", "HELLO_BYTES = 500"},
	"seal":              {"link.js", "gateway.number % 256", "0"},
	"request":           {"protocol.js", "uint(request.left), ", ""},
	"forged-directory":  {"protocol.js", "verify(authority, Buffer.from('prearm directory'), bytes);", ""},
	"old-directory":     {"link.js", " || directory.serial < this.#credential.directory_serial", ""},
	"forged-welcome":    {"protocol.js", "verify(node.publicKey,", "void (node.publicKey,"},
	"notice":            {"link.js", "return this.#takeNotice(gateway, answer, asked)", "return"},
	"renew":             {"protocol.js", "reply.renew = true", "reply.renew = false"},
	"revocation":        {"link.js", "revokedKey = key;\n    this.#disk.sync();", "revokedKey = key;"},
	"forged-revocation": {"protocol.js", "verify(authority, [Buffer.from('prearm revoked')", "void (authority, [Buffer.from('prearm revoked')"},
	"boot-count":        {"controller.js", "(this.#disk.state.boot ?? 0) + 1", "1"},
	"nonce":             {"controller.js", "randomInt(1, 2 ** 32)", "(7)"},
	"restart":           {"controller.js", "this.#countBoot(reply.restart)", "this.#countBoot(reply.restart + 1)"},
	"reply-number":      {"link.js", " || reply.sequence !== sequence", ""},
	"unknown-option":    {"wire.js", "if (tag <= previous)", "if (tag <= previous || tag > 127)"},
	"resend":            {"protocol.js", "RESEND_BYTES = 160", "RESEND_BYTES = 0"},
	"resend-turns":      {"gateways.js", "return this.#turns.shift()", "return this.#home"},
	"give-up":           {"controller.js", "const REQUEST_LIFE = 10_000", "const REQUEST_LIFE = 20_000"},
	"change-gateway":    {"gateways.js", "stayedTooLong && other !== undefined", "false"},

	"take-plan":        {"controller.js", "if (taken) this.#take(grant, sentAt);", ""},
	"empty-plan":       {"protocol.js", "if (reply.grant?.curve.w > 0)", "if (reply.grant)"},
	"long-version":     {"plans.js", "this.#kept, { version,", "this.#kept, { version: version >>> 0,"},
	"version-order":    {"plans.js", "version > this.version", "true"},
	"version-kept":     {"controller.js", "this.#sync(); // rules 5 and 16", "// rules 5 and 16"},
	"lease-end":        {"plans.js", "sentAt + lease", "this.#now() + lease"},
	"reboot-voids":     {"plans.js", "#expires = 0", "#expires = 60_000"},
	"confirm":          {"controller.js", "reply.confirm || ", ""},
	"come-back":        {"controller.js", "this.#plans.left / 2", "Infinity"},
	"offer-news":       {"controller.js", "if (this.#offerFell())", "if (false)"},
	"envelope-watts":   {"plans.js", "curve.w <= rating", "true"},
	"envelope-lease":   {"plans.js", "lease <= this.longestLease", "true"},
	"envelope-hold":    {"plans.js", "sustain <= hold - RESTORE_WINDOW", "sustain <= hold"},
	"envelope-sustain": {"plans.js", "sustain >= leastSustain", "true"},
	"envelope-version": {"plans.js", "envelope.version_jump", "Infinity"},
	"envelope-trigger": {"plans.js", "threshold(curve) <= trigger", "true"},

	"full-power":    {"respond.js", "frequency <= terms.trigger", "frequency < terms.trigger"},
	"median":        {"respond.js", "sorted[2]", "sorted[1]"},
	"line":          {"curves.js", "span: 300", "span: 320"},
	"stair":         {"respond.js", "[300, 3600, Infinity]", "[300, 300, Infinity]"},
	"fallback":      {"plans.js", "Math.min(fallback.w, envelope.fallback_w)", "0"},
	"fallback-end":  {"respond.js", "if (version === 0) return this.#stagger", "if (version === 0) return 0"},
	"restore-slot":  {"respond.js", "isSecond ? restore : first", "restore"},
	"sustain":       {"respond.js", "ownMoment + windows * window", "at + terms.sustain"},
	"owner-limit":   {"respond.js", " || this.#battery.atReserve", ""},
	"rest":          {"respond.js", "REST_DELAY = 5000", "REST_DELAY = 50_000"},
	"frozen":        {"controller.js", "frozen: state !== 'idle'", "frozen: state === 'running'"},
	"frozen-grants": {"curves.js", "if (a.w < b.w) return false;", ""},
	"restore":       {"respond.js", "isSecond ? restore : first", "first"},
	"no-readings":   {"respond.js", "BLIND_TIMEOUT = 10_000", "BLIND_TIMEOUT = 20_000"},
	"calm":          {"band.js", "frequency > this.release", "frequency > this.trigger"},

	"release":       {"band.js", "RELEASE_DELAY = 1000", "RELEASE_DELAY = 500"},
	"report":        {"respond.js", "depth: this.#trigger - this.#lowest", "depth: 50_000 - this.#lowest"},
	"report-number": {"reports.js", "this.#passedAtBoot = ", "this.#kept.number = 0; this.#passedAtBoot = "},
	"report-energy": {"respond.js", "(point[1] + previous[1])) / 2", "(point[1] + previous[1])) / 1.9"},
	"report-date":   {"reports.js", "shift(fix.time, at - fix.at)", "fix.time"},
	"report-proof":  {"tags.js", "'prearm pair'", "'prearm pairs'"},
	"report-kept":   {"controller.js", "report.number <= reply.saved", "true"},
	"partly-saved":  {"controller.js", "report.number <= reply.saved", "reply.saved > 0"},
	"last-report":   {"controller.js", "reply.lastReport ?? 0", "0"},
	"power-cut":     {"reports.js", "if (this.#kept.checkpoint)", "if (false)"},
	"epoch-mark":    {"controller.js", "this.#reports.noteEpoch(reply.epochMark);", ""},
	"theft":         {"reports.js", "lastTheft <= this.#kept.lastTheft", "true"},

	"telemetry":        {"controller.js", "ownRelease: true", "ownRelease: false"},
	"widening":         {"plans.js", "this.#disk.state.widening = warrant;", ""},
	"forged-widening":  {"protocol.js", "verify(authority, Buffer.from('prearm widening", "void (authority, Buffer.from('prearm widening"},
	"envelope-release": {"plans.js", "releaseOf(curve) <= this.band + RISE", "true"},
	"envelope-timed":   {"plans.js", "sustain <= timed", "true"},
	"band":             {"controller.js", "tune(this.#plans.band,", "tune(49_800,"},
	"fcr-d-line":       {"curves.js", "(trigger - frequency) / span", "(trigger - frequency) / 300"},
	"fcr-d-endurance":  {"plans.js", "sustain: this.sustain, restore", "sustain: Math.min(this.sustain, 900_000), restore"},
	"own-release":      {"respond.js", "response?.dueForRelease(at)", "false"},
	"watch":            {"controller.js", ", reply.watch)", ")"},
	"holding-covers":   {"curves.js", "return sameRules(a, b) && a.line", "return a.line"},
	"ease":             {"respond.js", "[Manner.EASE]: delay", "[Manner.EASE]: 0"},
	"latch":            {"respond.js", "[this.#manner] ?? Infinity", "[this.#manner] ?? delay"},
	"timed":            {"respond.js", "return this.#manner === Manner.TIMED &&", "return false &&"},
}

func TestEachRuleFailsOnAPlantedFault(t *testing.T) {
	t.Parallel()
	for _, r := range Rules() {
		if r.trial == nil {
			continue
		}
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			f, ok := planted[r.Name]
			if !ok {
				t.Fatal("plant a fault for this rule")
			}
			results := run(t, Options{Command: plant(t, f), Only: []string{r.Name}})
			if len(results) != 1 || results[0].Verdict != Failed {
				t.Fatalf("got %+v, want this rule alone to fail", results)
			}
			t.Log(results[0].Detail)
		})
	}
}

// Each of these once passed every trial.
func TestSlipsThatMakersWriteAreNamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, trial, want string
		fault
	}{
		{"a lease from the last resend", "lease-end", "lease-end fail", fault{"link.js", "open.keys.add(key);", "open.keys.add(key); open.sentAt = this.#now();"}},
		{"no fallback after a lapse", "lease-end", "lease-end blocked, fallback fail", fault{"plans.js", "if (!this.valid) return this.fallback", "if (!this.valid) return { ...this.fallback, ...(this.tookPlan && { curve: NO_CURVE }) }"}},
		{"a lapsed plan in a report", "lease-end", "lease-end blocked, report fail", fault{"plans.js", "version: 0,\n", "version: this.version,\n"}},
		{"any boot in a reply", "reply-number", "reply-number fail", fault{"link.js", "reply?.boot !== boot", "!reply"}},
		{"resend ignored", "resend-turns", "resend-turns fail", fault{"gateways.js", "Math.max(resend, MIN_RESEND_WAIT)", "DEFAULT_RESEND_WAIT"}},
		{"the last depth", "report", "report fail", fault{"respond.js", "Math.min(this.#lowest, frequency ?? Infinity)", "frequency < this.#trigger ? frequency : this.#lowest"}},
		{"the rating refused", "take-plan", "take-plan fail", fault{"plans.js", "curve.w <= rating", "curve.w < rating"}},
		{"always era 1", "report-date", "report-date fail", fault{"reports.js", "halfTrip + 1, era }", "halfTrip + 1, era: 1 }"}},
		{"a stolen key kept", "theft", "theft fail", fault{"link.js", "if (stolen) delete this.#trust.key;", ""}},
		{"one hello nonce", "renew", "handshake fail, renew blocked", fault{"link.js", "this.#helloNonce = randomBytes(16);", ""}},
		{"not frozen once stopped", "sustain", "sustain blocked, frozen fail", fault{"controller.js", "frozen: state !== 'idle'", "frozen: state !== 'idle' && state !== 'stopped'"}},
		{"energy in 32 bits", "fcr-d-endurance", "report-energy fail, fcr-d-endurance blocked", fault{"respond.js", "Math.round(this.#millijoules)", "this.#millijoules & 0x7fffffff"}},
		{"an offer over the rating", "take-plan", "take-plan fail", fault{"harness.js", "limit: credential.rating_w", "limit: 10 * credential.rating_w"}},
		{"a fallback with no end", "fallback-end", "fallback-end fail", fault{"plans.js", "Math.min(Math.max(this.sustain, leastSustain), hold - RESTORE_WINDOW)", "1e9"}},
		{"the share as baseline", "report", "report fail", fault{"respond.js", "baseline: 0", "baseline: this.#terms.curve.w"}},
		{"the duration as to_full", "report", "report fail", fault{"respond.js", "toFull: this.#toFull", "toFull: this.#power.at(-1)[0]"}},
		{"one nonce for all reports", "report-number", "report-number fail", fault{"reports.js", "nonce: this.#nonce", "nonce: '00000001'"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if got := verdicts(run(t, Options{Command: plant(t, c.fault), Only: []string{c.trial}})); got != c.want {
				t.Error(got)
			}
		})
	}
}

func TestALineThatPassesFullPowerFailsNoOtherRule(t *testing.T) {
	t.Parallel()
	unbounded := fault{"curves.js", "/ span, 0), 1)", "/ span, 0), 9)"}
	got := verdicts(run(t, Options{Command: plant(t, unbounded), Only: []string{"lease-end", "reboot-voids", "full-power", "rest"}}))
	if got != "lease-end pass, reboot-voids pass, full-power pass, line fail, rest blocked" {
		t.Error(got)
	}
}

// plant copies the JavaScript device with some faults, and returns the command of its harness.
func plant(t *testing.T, faults ...fault) []string {
	t.Helper()
	from, dir := example(t), t.TempDir()
	must(t, os.Symlink(filepath.Join(from, "node_modules"), filepath.Join(dir, "node_modules")))
	files, err := filepath.Glob(filepath.Join(from, "*.js"))
	must(t, err)
	for _, file := range files {
		source, err := os.ReadFile(file)
		must(t, err)
		text := string(source)
		for _, f := range faults {
			if f.file != filepath.Base(file) {
				continue
			}
			if n := strings.Count(text, f.old); n != 1 {
				t.Fatalf("%s has %q %d times: plant this fault in the code as it now is", f.file, f.old, n)
			}
			text = strings.Replace(text, f.old, f.new, 1)
		}
		must(t, os.WriteFile(filepath.Join(dir, filepath.Base(file)), []byte(text), 0o600))
	}
	return []string{"node", filepath.Join(dir, "harness.js")}
}
