package main

import (
	"debug/buildinfo"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A home's box has little flash, and should run no code that only a server needs.
func TestTheProgramIsSmallAndHoldsNoServer(t *testing.T) {
	const limit = 14_000_000
	program := filepath.Join(t.TempDir(), "prearm-agent")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-s -w", "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	file, err := os.Stat(program)
	if err != nil {
		t.Fatal(err)
	}
	if file.Size() >= limit {
		t.Errorf("it has %d bytes, and the limit is %d", file.Size(), limit)
	}
	build, err := buildinfo.ReadFile(program)
	if err != nil {
		t.Fatal(err)
	}
	for _, module := range build.Deps {
		if strings.Contains(module.Path, "raft") || strings.Contains(module.Path, "pebble") {
			t.Errorf("it holds %s", module.Path)
		}
	}
}
