package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const segmentName = "log/1.wal"

func must(tb testing.TB, errs ...error) {
	tb.Helper()
	if err := errors.Join(errs...); err != nil {
		tb.Fatal(err)
	}
}

func write(tb testing.TB, file vfs.File, text string, offset int64) {
	_, err := file.WriteAt([]byte(text), offset)
	must(tb, err)
}

// synced returns the bytes of a sync log's blocks, with a bar after each.
func synced(log []byte) (text string) {
	for len(log) > 0 {
		end := blockHeader + binary.BigEndian.Uint64(log[8:])
		text += string(log[blockHeader:end]) + "|"
		log = log[end:]
	}
	return text
}

func TestOnlyWhatASyncCoveredIsWitnessed(t *testing.T) {
	var log bytes.Buffer
	disk, broken := vfs.NewMem(), false
	must(t, disk.MkdirAll("log", 0o700))
	fs := Watch(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), &log)
	file, err := fs.Create(segmentName, vfs.WriteCategoryUnspecified)
	must(t, err)
	write(t, file, "one", 0)
	must(t, file.SyncData(), file.SyncData())
	write(t, file, "two", 3)
	broken = true
	if file.SyncData() == nil || synced(log.Bytes()) != "one|" {
		t.Errorf("after a sync that failed, the log has %q", synced(log.Bytes()))
	}

	// The next life of the process finds "two" in the page cache.
	file, err = fs.OpenReadWrite(segmentName, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, file.Sync())
	if got := synced(log.Bytes()); got != "one|onetwo|" {
		t.Errorf("after a restart, the log has %q", got)
	}
}

func TestASyncThatOverlapsAnotherCoversNoLaterWrite(t *testing.T) {
	var log bytes.Buffer
	file, err := Watch(vfs.NewMem(), &log).Create("1.wal", vfs.WriteCategoryUnspecified)
	must(t, err)
	write(t, file, "one", 0)
	must(t, file.(*watchedFile).witness(func() error {
		defer write(t, file, "two", 3)
		return file.SyncData()
	}))
	if got := synced(log.Bytes()); got != "one|" {
		t.Errorf("the log has %q", got)
	}
}

func TestATornLogIsReadAsFarAsItGoes(t *testing.T) {
	record := func(group, index byte) []byte {
		body := []byte{group, 1, 2, 3, 4, 5, 6, 7, 8, index, 1, 1, 'a', 'b', 'c'}
		header := binary.BigEndian.AppendUint32([]byte{0, 0, 0, byte(len(body))}, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
		return append(header, body...)
	}
	torn := bytes.Replace(record(1, 3), []byte("abc"), []byte("ab\x00"), 1)
	written := bytes.Join([][]byte{record(1, 2), record(1, 0), record(0, 2), torn, record(2, 2), record(2, 3)[:12]}, nil)
	if entries := shardEntries(written); len(entries) != 2 || string(entries[1].Data) != "abc" {
		t.Errorf("the entries are %v", entries)
	}
	log := append(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(len(written))), written...)
	if syncs, err := Read(bytes.NewReader(append(log, log[:20]...))); len(syncs) > 0 || err != nil {
		t.Errorf("entries that are no check-ins gave %v and %v", syncs, err)
	}
}

// BenchmarkSync writes and syncs one of a storm's entries, with and without a witness.
func BenchmarkSync(b *testing.B) {
	for _, name := range []string{"alone", "watched"} {
		b.Run(name, func(b *testing.B) {
			dir, fs := b.TempDir(), vfs.Default
			log, err := CreateLog(dir)
			must(b, err, fs.MkdirAll(filepath.Join(dir, "log"), 0o700))
			if name == "watched" {
				fs = Watch(fs, log)
			}
			file, err := fs.Create(filepath.Join(dir, segmentName), vfs.WriteCategoryUnspecified)
			must(b, err)
			entry := make([]byte, 32<<10)
			for i := int64(0); b.Loop(); i++ {
				_, err := file.WriteAt(entry, i%1024*int64(len(entry)))
				must(b, err, file.SyncData())
				if i%1024 == 1023 { // so that a long run fills no disk
					_, err := log.Seek(0, io.SeekStart)
					must(b, err, log.Truncate(0))
				}
			}
			must(b, file.Close(), log.Close())
		})
	}
}
