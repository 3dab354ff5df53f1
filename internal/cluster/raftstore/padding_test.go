package raftstore

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"
)

func TestNoPageOfTheLogIsWrittenTwice(t *testing.T) {
	f := Folder{vfs.NewMem(), "group"}
	s, err := Open(f, nil, Unguarded{}, Options{SegmentSize: 8 << 20, PageSize: 4096})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	dice := rand.New(rand.NewPCG(1, 1))
	var written []*raft.Log
	for range 500 { // all in one segment
		first := len(written)
		for range 1 + dice.IntN(2) {
			written = append(written, &raft.Log{Index: uint64(len(written) + 1), Term: 1, Data: bytes.Repeat([]byte{7}, 1+dice.IntN(5000))})
		}
		if err := s.Log.StoreLogs(written[first:]); err != nil {
			t.Fatal(err)
		}
		if size := newestSegmentSize(t, f); size%4096 != 0 {
			t.Fatalf("after entry %d the segment has %d bytes", len(written), size)
		}
	}
	for _, want := range written {
		var got raft.Log
		if err := s.Log.read(want.Index, &got); err != nil || !bytes.Equal(got.Data, want.Data) {
			t.Fatalf("entry %d came back with %d of %d bytes: %v", want.Index, len(got.Data), len(want.Data), err)
		}
	}
}

func newestSegmentSize(t *testing.T, f Folder) int64 {
	t.Helper()
	names, err := f.FS.List(f.Dir)
	if err != nil {
		t.Fatal(err)
	}
	newest := ""
	for _, name := range names {
		if strings.HasSuffix(name, ".wal") {
			newest = max(newest, name)
		}
	}
	info, err := f.FS.Stat(f.path(newest))
	if err != nil {
		t.Fatal(err)
	}
	return info.Size()
}
