package rig

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARollbackPutsBackEveryByteHolesIncluded(t *testing.T) {
	n := &Node{data: filepath.Join(t.TempDir(), "data")}
	segment := filepath.Join(n.data, "log", "segment")
	if err := os.MkdirAll(filepath.Dir(segment), 0o700); err != nil {
		t.Fatal(err)
	}
	file, err := os.Create(segment)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, err1 := file.WriteAt([]byte("head"), 0)
	_, err2 := file.WriteAt([]byte("middle"), 1<<20)
	err3 := file.Truncate(4 << 20)
	want, err4 := os.ReadFile(segment)
	err5 := n.CopyDisk(1)
	_, err6 := file.WriteAt([]byte("later"), 2<<20)
	if err := errors.Join(err1, err2, err3, err4, err5, err6, n.WipeDisk()); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(n.data); err != nil || len(left) > 0 {
		t.Fatalf("a wipe left %v, %v", left, err)
	}

	if err := n.RestoreDisk(1); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(segment); err != nil || !bytes.Equal(got, want) {
		t.Errorf("restored %d bytes that differ from the %d copied: %v", len(got), len(want), err)
	}
}
