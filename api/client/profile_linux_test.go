package client

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// A limit on the size of files stands in for a full disk. It holds for a whole process, so a second one saves.
func TestASaveThatFailsLeavesTheOldProfile(t *testing.T) {
	const variable = "PREARM_PROFILE_TO_SAVE"
	if path := os.Getenv(variable); path != "" {
		if syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{}) != nil || (Profile{Token: "new"}).Save(path) == nil {
			t.Fatal("the save did not fail")
		}
		syscall.Exit(0) // before anything else needs a file
	}
	path := filepath.Join(t.TempDir(), "profile.json")
	if err := (Profile{Token: "old"}).Save(path); err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(path)
	saver := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	saver.Env = append(os.Environ(), variable+"="+path)
	if output, err := saver.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	after, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); string(after) != string(before) || len(files) != 1 {
		t.Errorf("the profile is now %q, among %d files", after, len(files))
	}
}
