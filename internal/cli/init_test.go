package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheClusterFileInTheHelpWorks(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "cluster.yaml")
	if err := os.WriteFile(file, []byte(exampleCluster), 0o600); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	status := execute(t.Context(), []string{"init", file, "--out", dir}, &out, &out)
	if status != exitOK || strings.Count(out.String(), "prearm node --identity") != 5 {
		t.Errorf("status %d:\n%s", status, &out)
	}
}
