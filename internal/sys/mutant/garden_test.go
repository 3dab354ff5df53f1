package mutant

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const gardened = `package main

const limit = 3

func sum(_ int, first int, rest ...int) (total int) {
	total, count := first, 0
	for _, n := range rest {
		total, count = total+n, count+1
	}
	return
}

func main() { print(sum(0, 1, 2, limit)) }
`

func TestOnlyTheChosenBugIsSwitchedOn(t *testing.T) {
	g := &Garden{root: t.TempDir(), detours: map[string]map[int]string{}}
	for name, text := range map[string]string{"go.mod": "module gardened\n", "main.go": gardened} {
		if err := os.WriteFile(filepath.Join(g.root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	product, more := Edit{".:sum", "total+n", "total*n*2"}, Edit{".:main", "limit", "limit+1"}
	for bug, edits := range map[string][]Edit{"product": {product}, "both": {product, more}, "less": {{".:sum", "total+n", "total-n"}}} {
		if err := g.plant(bug, edits); err != nil {
			t.Fatal(err)
		}
	}
	if g.plant("constant", []Edit{{".:limit", "3", "4"}}) == nil {
		t.Error("a bug in a constant was planted, though nothing could switch it on")
	}
	changed, err := g.sources()
	if err != nil {
		t.Fatal(err)
	}
	for path, text := range changed {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if out, err := exec.Command("go", "-C", g.root, "build").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for bug, want := range map[string]string{"": "6", "product": "24", "both": "32", "less": "-4"} {
		t.Setenv(chosen, bug)
		if got, err := exec.Command(filepath.Join(g.root, "gardened")).CombinedOutput(); string(got) != want {
			t.Errorf("with the bug %q it printed %s, not %s: %v", bug, got, want, err)
		}
	}
}
