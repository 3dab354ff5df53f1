// Package emulator gives tests equipment to drive. The inverter and the charger
// speak through other people's protocol stacks; the behaviour behind those
// stacks, and all of the relay, is our own reading of the documents.
package emulator

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/protocol/unit"
)

// A Load is what emulated equipment really draws. Tests read it directly, and not through the agent.
type Load struct {
	t       testing.TB
	mu      sync.Mutex
	draw    unit.Watts
	since   time.Time
	changed chan struct{}
}

func newLoad(t testing.TB) *Load { return &Load{t: t, changed: make(chan struct{})} }

func (l *Load) set(draw unit.Watts) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if draw != l.draw {
		close(l.changed)
		l.draw = draw
		l.since = time.Now()
		l.changed = make(chan struct{})
	}
}

// Draw returns the power now; negative is export.
func (l *Load) Draw() unit.Watts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.draw
}

// Await returns the moment at which the draw came to lie between low and high.
// It fails the test if that has not happened within the limit.
func (l *Load) Await(low, high unit.Watts, limit time.Duration) time.Time {
	l.t.Helper()
	deadline := time.After(limit)
	for {
		l.mu.Lock()
		draw, since, changed := l.draw, l.since, l.changed
		l.mu.Unlock()
		if low <= draw && draw <= high {
			return since
		}
		select {
		case <-changed:
		case <-deadline:
			l.t.Fatalf("after %v the equipment draws %d W, want %d to %d", limit, draw, low, high)
		}
	}
}

// A Process is emulated equipment in a process of its own.
type Process struct {
	*Load
	*os.Process
	stdin io.Writer
	port  chan string
}

// Set changes one of the values in the script's world.
func (p *Process) Set(name string, value float64) { fmt.Fprintln(p.stdin, name, value) }

// Inverter starts a 5 kW SunSpec battery on pymodbus, and returns its URL.
func Inverter(t testing.TB) (*Process, string) {
	t.Helper()
	const python = "/usr/bin/python3" // the one that Debian's packages are for
	if exec.Command(python, "-c", "import pymodbus.server").Run() != nil {
		t.Skip("needs pymodbus: apt-get install python3-pymodbus python3-serial-asyncio")
	}
	p := start(t, python, testdata("inverter.py"))
	port, ok := <-p.port
	if !ok {
		t.Fatal("the emulated inverter did not start")
	}
	return p, "tcp://127.0.0.1:" + port
}

// Charger starts a charger on ocpp-rpc, with a car that takes 7 kW. It dials
// until it is answered. A message that breaks a schema fails the test.
func Charger(t testing.TB, addr, identity, password string) *Process {
	t.Helper()
	_, noNode := exec.LookPath("node")
	if _, err := os.Stat(testdata("node_modules/ocpp-rpc")); err != nil || noNode != nil {
		t.Skip("needs Node.js and ocpp-rpc: npm ci --prefix internal/agent/driver/emulator/testdata")
	}
	return start(t, "node", testdata("charger.js"), "ws://"+addr, identity, password)
}

func testdata(name string) string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(here), "testdata", name)
}

func start(t testing.TB, program string, args ...string) *Process {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Stderr = t.Output()
	stdin, _ := cmd.StdinPipe()   // These fail only if the
	stdout, _ := cmd.StdoutPipe() // stream is already set.
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	p := &Process{Load: newLoad(t), Process: cmd.Process, stdin: stdin, port: make(chan string, 1)}
	var reading sync.WaitGroup
	reading.Go(func() { p.listen(stdout) })
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		reading.Wait()
		_ = cmd.Wait()
	})
	return p
}

func (p *Process) listen(stdout io.Reader) {
	defer close(p.port)
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		word, rest, _ := strings.Cut(lines.Text(), " ")
		switch watts, err := strconv.Atoi(rest); {
		case word == "port":
			p.port <- rest
		case word == "draw" && err == nil:
			p.set(unit.Watts(watts))
		default:
			p.t.Errorf("the emulator says: %s", lines.Text())
		}
	}
}
