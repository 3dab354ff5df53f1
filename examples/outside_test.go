// Package examples_test shows that other people's programs can use the public packages.
package examples_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Each public package's example is copied into a module of its own, and run there.
func TestAnotherModuleCanRunTheExamples(t *testing.T) {
	root, err := filepath.Abs("..")
	must(t, err)
	module := t.TempDir()
	packages := []string{"device", "battery", "protocol/plan", "protocol/seal", "api", "api/client"}
	for _, name := range packages {
		copyFile(t, filepath.Join(root, name, "example_test.go"), filepath.Join(module, name, "example_test.go"))
	}
	// The module starts from our list of dependencies, so it needs no network.
	for _, name := range []string{"go.mod", "go.sum"} {
		copyFile(t, filepath.Join(root, name), filepath.Join(module, name))
	}
	runGo(t, module, "mod", "edit", "-module=example.com/maker", "-require=prearm@v0.0.0", "-replace=prearm="+root, "-dropreplace=github.com/DataDog/zstd")

	output := runGo(t, module, "test", "-v", "-vet=off", "./...")
	if passed := strings.Count(output, "--- PASS: Example"); passed < len(packages) {
		t.Errorf("only %d examples ran, in %d packages:\n%s", passed, len(packages), output)
	}
}

func runGo(t *testing.T, dir string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Dir = dir
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return string(output)
}

func copyFile(t *testing.T, from, to string) {
	t.Helper()
	content, err := os.ReadFile(from)
	must(t, err)
	must(t, os.MkdirAll(filepath.Dir(to), 0o700))
	must(t, os.WriteFile(to, content, 0o600))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
