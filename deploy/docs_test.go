//go:build linux

package deploy_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"prearm/internal/cli/clitest"
	"prearm/internal/sys/depth"
)

// commands returns a page's sh blocks and its comments marked "test", in order.
func commands(t *testing.T, page string) string {
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?ms)^(?:```sh|<!-- test)\n(.*?)^(?:```|-->)$").FindAllStringSubmatch(read(t, page), -1) {
		script.WriteString(block[1])
	}
	if script.Len() == 0 {
		t.Fatalf("%s has no commands", page)
	}
	return script.String()
}

func TestTheOperatingGuideWorks(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	need(t, "jq", "apt-get install jq")
	// Each guide goes on with the cluster that the one before it left.
	guides := []string{"deploy", "monitor", "access", "settle", "retention", "upgrade", "nodes", "failures", "backup", "stolen-token", "disaster", "stolen-node"}
	script, network := read(t, "testdata/world.bash"), ownNetwork()
	for _, guide := range guides {
		script += strings.ReplaceAll(commands(t, "../docs/guides/"+guide+".md"), "10.0.0.", network)
	}
	bash(t, t.TempDir(), script)
}

func TestTheTutorialsWork(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for _, page := range []string{"tutorial.md", "tutorial-fleet.md"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			bash(t, t.TempDir(), "set -eux\n"+strings.ReplaceAll(commands(t, "../docs/"+page), "127.0.0.", ownNetwork()))
		})
	}
}

func TestTheSellingGuidesWork(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	need(t, "jq", "apt-get install jq")
	for page, world := range map[string]string{"sell.md": read(t, "testdata/market.bash"), "earnings.md": read(t, "testdata/market.bash"), "both-sides.md": "set -eux\n"} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			network := ownNetwork()
			bash(t, t.TempDir(), strings.NewReplacer("10.0.0.", network, "127.0.0.", network).Replace(world+commands(t, "../docs/guides/"+page)))
		})
	}
}

func TestTheBackOfficeGuideWorks(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	need(t, "jq", "apt-get install jq")
	need(t, "../examples/back-office/node_modules/.bin/tsc", "npm ci, in examples/back-office")
	script := read(t, "testdata/market.bash") + commands(t, "../docs/guides/back-office.md")
	bash(t, t.TempDir(), strings.ReplaceAll(script, "10.0.0.", ownNetwork()))
}

func TestTheGuideToSharingABatteryWorks(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for _, program := range []string{"jq", "curl", "openssl", "/usr/sbin/mosquitto", "mosquitto_rr"} {
		need(t, program, "apt-get install jq curl openssl mosquitto mosquitto-clients")
	}
	bash(t, t.TempDir(), "set -eux\n"+strings.ReplaceAll(commands(t, "../docs/guides/share-a-battery.md"), "127.0.0.", ownNetwork()))
}

func TestTheGuidesToFCRNWork(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	need(t, "jq", "apt-get install jq")
	script := commands(t, "../docs/guides/fcr-n.md") + commands(t, "../docs/guides/quarters.md")
	bash(t, t.TempDir(), "set -eux\n"+strings.ReplaceAll(script, "127.0.0.", ownNetwork()))
}

// ownNetwork returns the start of some loopback addresses whose ports no other test is using.
func ownNetwork() string {
	return fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
}

func TestTheReadmeWorks(t *testing.T) {
	t.Parallel()
	// "go test" is what is running now. Two processors keep the demo small.
	const prelude = `set -eux
		export GOMAXPROCS=2
		go() {
			case "$*" in
			"run ./cmd/prearm "*) prearm "${@:3}" ;;
			"test ./...") ;;
			*) command go "$@" ;;
			esac
		}
	`
	bash(t, "..", prelude+commands(t, "../README.md"))
}

// bash runs a script, and then ends every process that it started.
func bash(t *testing.T, dir, script string) {
	here, err := os.Getwd()
	check(t, err)
	machines := t.TempDir()
	log, err := os.Create(filepath.Join(machines, "output"))
	check(t, err)
	defer log.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-c", script)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.Env = append(os.Environ(), "MACHINES="+machines, "UNITS="+here+"/systemd",
		"PATH="+filepath.Dir(clitest.Program(t))+":"+here+"/testdata/bin:"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(t, cmd.Start())
	err = cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // there may be none left
	if err != nil {
		t.Fatalf("%v\n%s", err, run(t, "sh", "-c", `tail -n 60 "$0"/output; tail -n 4 "$0"/*/log; true`, machines))
	}
}
