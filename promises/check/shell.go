package main

// This file runs the project's programs.

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A shell runs the command line, in the folder work, and records what came of it.
type shell struct {
	prearm, dir, work string
	env               []string

	mu       sync.Mutex
	commands []command
}

// A command is one run of the command line. Its name says what it was for.
type command struct {
	Name       string
	Args       []string
	Start, End int64
	Exit       int // -1 if it had to be killed
	Said       string
}

// refused reports whether it ended with a reason, and not with a crash.
func (c command) refused() bool { return c.Exit > 0 && strings.HasPrefix(c.Said, "prearm: ") }

func (sh *shell) path(names ...string) string {
	return filepath.Join(append([]string{sh.dir}, names...)...)
}

// program prepares a run of prearm, or of prearm-agent if the first argument is "agent".
func (sh *shell) program(ctx context.Context, args ...string) *exec.Cmd {
	process := exec.CommandContext(ctx, sh.prearm, args...)
	if args[0] == "agent" {
		process = exec.CommandContext(ctx, sh.prearm+"-agent", args[1:]...)
	}
	process.Dir = sh.work
	process.Env = append(process.Environ(), sh.env...)
	return process
}

// run records a command, and reports whether it succeeded.
func (sh *shell) run(ctx context.Context, name string, args ...string) bool {
	return sh.outcome(ctx, name, args...).Exit == 0
}

func (sh *shell) outcome(ctx context.Context, name string, args ...string) command {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	process, start := sh.program(ctx, args...), time.Now().UnixNano()
	said, _ := process.CombinedOutput() // its exit status says enough
	c := command{name, args, start, time.Now().UnixNano(), process.ProcessState.ExitCode(), string(said)}
	sh.note(c)
	return c
}

func (sh *shell) note(c command) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.commands = append(sh.commands, c)
}

// hostsTaken counts the loopback addresses that have been given out. On 127.0.0.1, or on another
// trial's address, a port could be taken while its program is not running.
var hostsTaken atomic.Int64

// freeAddresses returns some whose ports are free for both TCP and UDP.
func freeAddresses(n int) (free []string, _ error) {
	host := fmt.Sprintf("127.0.0.%d:0", 1+hostsTaken.Add(1))
	for len(free) < n {
		held, err := net.Listen("tcp", host)
		if err != nil {
			return nil, err
		}
		defer held.Close()
		if twin, err := net.ListenPacket("udp", held.Addr().String()); err == nil && twin.Close() == nil {
			free = append(free, held.Addr().String())
		}
	}
	return free, nil
}

// nodeList writes the nodes of a cluster file, with three addresses each.
func nodeList(free []string) string {
	text := "nodes:\n"
	for node := range nodes {
		text += fmt.Sprintf("  - {name: node-%d, mesh: %q, gateway: %q, api: %q}\n", node, free[3*node], free[3*node+1], free[3*node+2])
	}
	return text
}
