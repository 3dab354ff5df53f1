package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The archive compresses nothing, but package gozstd must not be what stops it from doing so.
func TestPebbleCanCompressWithTheLibraryThatItIsGiven(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem()}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.ZstdCompression)
	})
	db, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	values := [][]byte{bytes.Repeat([]byte("report"), 100_000), make([]byte, 200_000)}
	rand.Read(values[1])
	if err := errors.Join(db.Set([]byte{0}, values[0], nil), db.Set([]byte{1}, values[1], nil), db.Flush()); err != nil {
		t.Fatal(err)
	}
	if size := db.Metrics().Total().TablesSize; size < 200_000 || size > 210_000 {
		t.Errorf("the tables have %d bytes, want little more than the random ones", size)
	}
	for key, want := range values {
		got, held, err := db.Get([]byte{byte(key)})
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("value %d came back with %d bytes: %v", key, len(got), err)
		}
		held.Close()
	}
}
