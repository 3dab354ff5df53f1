package shard

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/piecewise"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

func shardOf(t testing.TB, homes int) *Shard {
	s, applicants := New(1), make([]roster.Applicant, homes)
	for i := range applicants {
		applicants[i] = roster.Applicant{ID: 1<<48 | checkin.DeviceID(i+1), Rating: 3000}
	}
	if _, err := s.enroll(applicants, 0); err != nil {
		t.Fatal(err)
	}
	return s
}

// everyHomeReports notes one event's reports.
func everyHomeReports(s *Shard, event int) {
	for i := range s.contacts {
		r := checkin.Report{Nonce: 3e9, Number: checkin.ReportNumber(event + 1), Crossing: 1_800_000_000_000, Duration: 6 * time.Second, Energy: unit.Millijoules(i) * unit.Joule}
		s.Stubs().Remember(&s.contacts[i].filing, &r)
	}
}

func fileStubs(s *Shard) (file []byte) {
	stubs, filed := s.TidyStubs()
	file = slices.Clone(stubs)
	filed(bytes.NewReader(file))
	return file
}

func TestFiledStubsTakeNoMemoryHoweverManyEventsThereWere(t *testing.T) {
	s := shardOf(t, 100)
	for event := range 60 {
		everyHomeReports(s, event)
		fileStubs(s)
		if room := reflect.ValueOf(s.Stubs()).Elem().FieldByName("tail").Cap(); room > 0 {
			t.Fatalf("after event %d they take %d bytes", event, room)
		}
	}
}

func TestASnapshotStreamsInSmallPieces(t *testing.T) {
	s := shardOf(t, 3000)
	for event := range 9 {
		everyHomeReports(s, event)
	}
	left := s.Snapshot()
	fileStubs(s)
	s.StreamSnapshot(func(piece []byte) {
		var same bool
		if left, same = bytes.CutPrefix(left, piece); !same || len(piece) > 64<<10 {
			t.Fatalf("a piece of %d bytes is too long, or not the whole one's", len(piece))
		}
	})
	if len(left) > 0 {
		t.Errorf("the last %d bytes never came", len(left))
	}
}

// A smallDisk is a scratch file that cannot grow.
type smallDisk []byte

func (d smallDisk) ReadAt(p []byte, at int64) (int, error) { return bytes.NewReader(d).ReadAt(p, at) }

func (d smallDisk) WriteAt(p []byte, at int64) (int, error) {
	if n := copy(d[at:], p); n < len(p) {
		return n, errors.New("the disk is full")
	}
	return len(p), nil
}

func TestARestoreFilesItsStubsAsFarAsTheDiskHasRoom(t *testing.T) {
	s := shardOf(t, 2000)
	for event := range 20 {
		everyHomeReports(s, event)
	}
	snapshot := s.Snapshot()
	everyHomeReports(s, 20)
	for _, room := range []int{0, len(snapshot) / 3, len(snapshot)} {
		restored, err := RestoreFrom(piecewise.From(bytes.NewReader(snapshot), len(snapshot), 1000), make(smallDisk, room))
		if err != nil {
			t.Fatal(err)
		}
		if held := restored.Stubs().InMemory(); held < 128<<10 != (room == len(snapshot)) {
			t.Errorf("with room for %d bytes, %d are in memory", room, held)
		}
		if everyHomeReports(restored, 20); !bytes.Equal(restored.Snapshot(), s.Snapshot()) {
			t.Errorf("with room for %d bytes, the shard differs", room)
		}
	}
}

func TestAShardWhoseStubsAreDamagedGoesNoFurther(t *testing.T) {
	s := shardOf(t, 10)
	everyHomeReports(s, 0)
	fileStubs(s)[5]++
	for _, use := range []func(){func() { s.Snapshot() }, func() { s.Apply(1, 0, &Entry{}, false) }} {
		func() {
			defer func() {
				if cause := fmt.Sprint(recover()); !strings.Contains(cause, "checksum") {
					t.Errorf("it ended with %s", cause)
				}
			}()
			use()
		}()
	}
}

// BenchmarkStubs has a full shard with a full history.
func BenchmarkStubs(b *testing.B) {
	s := shardOf(b, 50_000)
	for event := range 50 {
		everyHomeReports(s, event)
	}
	fileStubs(s)
	snapshot := s.Snapshot()
	inFile := func(use func(*os.File)) func() {
		return func() {
			file, err := os.CreateTemp("", "stubs")
			if err != nil {
				b.Fatal(err)
			}
			defer os.Remove(file.Name())
			defer file.Close()
			use(file)
		}
	}
	for name, work := range map[string]func(){
		"a streamed restore": inFile(func(f *os.File) {
			_, _ = RestoreFrom(piecewise.From(bytes.NewReader(snapshot), len(snapshot), 128<<10), f)
		}),
		"a snapshot to a file":   inFile(func(f *os.File) { s.StreamSnapshot(func(piece []byte) { _, _ = f.Write(piece) }) }),
		"an event and a tidying": func() { everyHomeReports(s, 50); fileStubs(s) },
		"a restore":              func() { _, _ = Restore(snapshot) },
		"a whole snapshot":       func() { s.Snapshot() },
		"a streamed snapshot":    func() { s.StreamSnapshot(func([]byte) {}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
