package core

import (
	"os/exec"
	"strings"
	"testing"
)

func TestNoNodeOrAgentImportsTheSimulator(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", prefix+"internal/node/...", prefix+"internal/agent/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.Lines(string(out)) {
		if strings.HasPrefix(name, prefix+"internal/sim/") {
			t.Errorf("they import %s", name)
		}
	}
}
