package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

func TestTheClusterFileInTheHelpWorks(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "cluster.yaml")
	if err := os.WriteFile(file, []byte(exampleCluster), 0o600); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	status := command.Execute(t.Context(), rootCommand(), []string{"init", file, "--out", dir}, &out, &out)
	if status != command.ExitOK || strings.Count(out.String(), "prearm node --identity") != 5 {
		t.Errorf("status %d:\n%s", status, &out)
	}
}
