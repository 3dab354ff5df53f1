// Package clitest lets a test binary stand in for the prearm program, so that
// tests run real processes without waiting for a second build.
package clitest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"prearm/internal/agent/agentcli"
	"prearm/internal/cli"
)

// Children inherit this variable, so the demo's nodes are the program too.
const beProgram = "PREARM_TEST_BE_PROGRAM"

// Main is the body of a TestMain.
func Main(m *testing.M) {
	if os.Getenv(beProgram) != "" {
		if filepath.Base(os.Args[0]) == "prearm-agent" {
			os.Exit(agentcli.Main(os.Args[1:], os.Stdout, os.Stderr))
		}
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	if err := os.Setenv(beProgram, "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// Program returns the path of a prearm, in a folder that it shares only with a prearm-agent.
func Program(t testing.TB) string {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "prearm")
	if err := errors.Join(os.Symlink(self, path), os.Symlink(self, path+"-agent")); err != nil {
		t.Fatal(err)
	}
	return path
}

// Start runs a command until the test ends, and then interrupts it and waits.
// It returns the command's standard output, which the caller must drain.
func Start(t testing.TB, name string, args ...string) io.Reader {
	t.Helper()
	ctx, stop := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 30 * time.Second
	cmd.Stderr = t.Output()
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	t.Cleanup(func() {
		stop()
		_ = cmd.Wait() // it was interrupted
	})
	if err != nil {
		t.Fatal(err)
	}
	return out
}

// A Demo is a running prearm demo whose fleet is armed.
type Demo struct {
	// URL is the console's, with no path.
	URL     string
	Token   string
	Profile string // a path
}

var ready = regexp.MustCompile(`(http://[^/]+)/#token=(\S+)\n.*--profile (\S+)`)

// StartDemo runs the demo, with no script, until the test ends.
func StartDemo(t testing.TB, devices int) Demo {
	t.Helper()
	out := Start(t, Program(t), "demo", "--stay", "--devices", strconv.Itoa(devices))
	var said string
	for lines := bufio.NewScanner(out); lines.Scan(); {
		said += lines.Text() + "\n"
		if found := ready.FindStringSubmatch(said); found != nil {
			go func() { _, _ = io.Copy(io.Discard, out) }()
			return Demo{URL: found[1], Token: found[2], Profile: found[3]}
		}
	}
	t.Fatalf("the demo ended before its fleet was armed:\n%s", said)
	return Demo{}
}
