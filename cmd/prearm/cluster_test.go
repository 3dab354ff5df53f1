package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/cli/clitest"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/host"
	"prearm/internal/sim/proc"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
)

func TestMain(m *testing.M) { clitest.Main(m) }

const devices = 200

// A terminal is an operator's, with real processes behind it.
type terminal struct {
	*testing.T
	dir   string // of the cluster's folders
	ports proc.Ports
	nodes map[string]*exec.Cmd
}

func (t *terminal) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t *terminal) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0], strings.Fields(line)...)
	cmd.Env = append(os.Environ(), "PREARM_PROFILE="+bootstrap.ProfilePath(t.dir), "PREARM_AUTHORITY="+bootstrap.AuthorityPath(t.dir))
	return cmd
}

// expect runs a command, and demands its exit status and some of its words.
func (t *terminal) expect(status int, words, format string, args ...any) {
	t.Helper()
	cmd := t.command(fmt.Sprintf(format, args...))
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), words) {
		t.Fatalf("%v: want status %d and %q, got %v:\n%s", cmd.Args[1:], status, words, cmd.ProcessState, out)
	}
}

func (t *terminal) start(dir string, names ...string) {
	for _, name := range names {
		cmd := t.command(fmt.Sprintf("node --identity %s --data %s", nodedir.IdentityPath(dir, name), nodedir.DataPath(dir, name)))
		cmd.Stderr = new(bytes.Buffer)
		t.must(cmd.Start())
		t.nodes[name] = cmd
		t.Cleanup(func() {
			_ = cmd.Wait()
			if t.Failed() {
				t.Logf("%s:\n%s", name, cmd.Stderr)
			}
		})
	}
}

// ends demands a node's exit status and some of its last words.
func (t *terminal) ends(name string, status int, words string) {
	t.Helper()
	cmd := t.nodes[name]
	_ = cmd.Wait()
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(fmt.Sprint(cmd.Stderr), words) {
		t.Fatalf("%s: want status %d and %q, got %v", name, status, words, cmd.ProcessState)
	}
}

func (t *terminal) port() string {
	addr, err := t.ports.Next()
	t.must(err)
	return addr
}

func (t *terminal) client() *client.Client {
	profile, err := client.LoadProfile(bootstrap.ProfilePath(t.dir))
	t.must(err)
	c, err := client.New(profile)
	t.must(err)
	return c
}

func (t *terminal) await(what string, done func(*client.Client) bool) {
	t.Helper()
	c := t.client()
	defer c.Close()
	for deadline := time.Now().Add(time.Minute); !done(c); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("no sign of %s", what)
		}
	}
}

func (t *terminal) awaitWhole() {
	t.Helper()
	t.await("five voters in every group", func(c *client.Client) bool {
		cluster, err := c.Cluster(t.Context())
		return err == nil && cluster.CanLose == 2 && !slices.ContainsFunc(cluster.Groups, func(g api.Group) bool { return g.Leader == nil })
	})
}

func (t *terminal) awaitFleet(dips uint64) {
	t.Helper()
	t.await(fmt.Sprintf("every device leased, with %d reports saved", dips), func(c *client.Client) bool {
		capacity, err := c.Capacity(t.Context())
		return err == nil && capacity.Fleet.Devices.Leased == devices && capacity.Fleet.Reports == dips*devices
	})
}

func (t *terminal) bootDevices() *host.Host {
	s := scenario.Default()
	s.Regions = []scenario.Region{{Name: "north", Devices: devices, MW: 0.1}}
	flash, err := os.Create(filepath.Join(t.TempDir(), "flash"))
	t.must(err)
	fleet, err := host.Start(t.Context(), host.Config{
		Scenario: &s, Count: 1, Enroller: t.client(), Clock: clock.System{}, Disk: flash,
		Listen: func() (udp.Conn, error) { return udp.Listen("127.0.0.1:0") },
	})
	t.must(err)
	t.Cleanup(func() { t.must(errors.Join(fleet.Close(), flash.Close())) })
	return fleet
}

var dip = scenario.Frequency{Points: []scenario.Point{{At: 0, Hz: 49.6}, {At: time.Second / 2, Hz: 49.6}, {At: time.Second, Hz: 50}}}

// This shows that the commands work on real processes. That no promise is broken
// meanwhile is for the checker to show, in internal/sim/virtual.
func TestTheLifeOfACluster(test *testing.T) {
	t := &terminal{T: test, dir: test.TempDir(), nodes: map[string]*exec.Cmd{}}
	t.Cleanup(t.ports.Close)
	file, text := filepath.Join(t.dir, "cluster.yaml"), "contract: {lease: 12s}\nregions: [{name: north, devices: 200, mw: 0.1}]\nnodes:\n"
	for _, name := range strings.Fields("a b c d e") {
		text += fmt.Sprintf("- {name: %s, mesh: %q, gateway: %q, api: %q}\n", name, t.port(), t.port(), t.port())
	}
	t.must(os.WriteFile(file, []byte(text), 0o600))
	t.expect(0, "prearm node --identity", "init %s --out %s", file, t.dir)
	t.start(t.dir, "a", "b", "c", "d", "e")
	t.awaitWhole()
	t.expect(2, "is in use", "node --identity %s --data %s", nodedir.IdentityPath(t.dir, "a"), nodedir.DataPath(t.dir, "a"))
	fleet := t.bootDevices()
	t.awaitFleet(0)
	fleet.Play(dip)

	// One node takes over from another.
	t.expect(2, "add a node first", "cluster drain a")
	t.expect(0, "f is node 6", "cluster add f --mesh %s --gateway %s --api %s --out %s", t.port(), t.port(), t.port(), t.dir)
	t.start(t.dir, "f")
	t.expect(2, "drain it first", "cluster remove a")
	t.expect(0, "a holds no seats", "cluster drain a")
	t.expect(0, "a is removed", "cluster remove a")
	t.ends("a", 1, "has been removed")

	// A machine is given up for dead, and then comes back.
	spare := t.TempDir()
	t.expect(2, "is running", "cluster replace b --out %s", spare)
	t.must(t.nodes["b"].Process.Kill())
	t.ends("b", -1, "")
	t.expect(0, "Told ", "cluster decide --stopped b")
	t.expect(0, "b is node 7", "cluster replace b --out %s", spare)
	t.start(t.dir, "b")
	t.ends("b", 1, "has been removed")
	t.start(spare, "b")
	t.awaitWhole()
	t.awaitFleet(1)

	// The site is lost.
	backup, authority := filepath.Join(spare, "backup.zip"), bootstrap.AuthorityPath(t.dir)
	t.expect(0, "holds all that was saved", "backup %s", backup)
	for _, name := range strings.Fields("b c d e f") {
		t.must(t.nodes[name].Process.Signal(syscall.SIGTERM))
		t.ends(name, 0, "")
	}
	t.dir = t.TempDir()
	t.expect(0, "Restored", "restore %s --authority %s --out %s", backup, authority, t.dir)
	t.start(t.dir, "b", "c", "d", "e", "f")
	t.awaitFleet(1)
	fleet.Play(dip)
	t.awaitFleet(2)
}
