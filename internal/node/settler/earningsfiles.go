package settler

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

const (
	// No file is written with under leastFreeDisk bytes free, or faster than this. So no asker can fill a disk (promise 8).
	leastFreeDisk          = 4 << 30
	filesPerDay, fileBurst = 10_000, 50_000
	// seatTimeout is how long another seat may take to send a file.
	seatTimeout = 3 * time.Second
)

// EarningsMethod asks a node for one of its [EarningsFiles].
var EarningsMethod = rpc.CBOR[claim, settlement.PackedEarnings]("settler.earnings-file")

// EarningsFiles keep the earnings that a node last worked out for each event and shard, in a folder for each day.
// Beside them are the lists of the reports that closed statements pay.
//
// A revision has their checksum, so a file that is torn, old or forged is as good as none, and its cut is folded again.
// That is why nothing here is synced or backed up, and why errors are ignored.
type EarningsFiles struct {
	disk   vfs.FS
	dir    string
	others func(shard.ID) []rpc.Callee
	writes *rate.Limiter
}

// NewEarningsFiles returns the files in a folder. others returns a shard's other seats, which may have led it before.
func NewEarningsFiles(disk vfs.FS, dir string, others func(shard.ID) []rpc.Callee) *EarningsFiles {
	return &EarningsFiles{disk, dir, others, rate.NewLimiter(rate.Every(24*time.Hour/filesPerDay), fileBurst)}
}

func dayOf(t unit.UTC) string { return t.Time().UTC().Format(time.DateOnly) }

func (f *EarningsFiles) path(c claim) string {
	return f.disk.PathJoin(f.dir, dayOf(c.End), fmt.Sprintf("event-%d-shard-%d", c.Event, c.Shard))
}

func (f *EarningsFiles) keep(c claim, packed settlement.PackedEarnings, expired unit.UTC) {
	if len(packed) > 0 && f.read(c) == nil {
		f.save(f.path(c), packed, expired)
	}
}

// save writes a file, and deletes the days that are over by the time which retention has given up.
func (f *EarningsFiles) save(path string, data []byte, expired unit.UTC) {
	if !f.writes.Allow() {
		return
	}
	days, _ := f.disk.List(f.dir)
	for _, day := range days {
		if day < dayOf(expired) {
			_ = f.disk.RemoveAll(f.disk.PathJoin(f.dir, day))
		}
	}
	_ = f.disk.MkdirAll(f.disk.PathDir(path), 0o700)
	if usage, err := f.disk.GetDiskUsage(f.dir); err == nil && usage.AvailBytes < leastFreeDisk {
		return
	}
	if file, err := f.disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(slices.Clone(data)) // which may change what it is given
		_ = file.Close()
	}
}

// read returns a claim's earnings, or nil.
func (f *EarningsFiles) read(c claim) settlement.PackedEarnings {
	if packed := settlement.PackedEarnings(f.load(f.path(c))); packed.Sum() == c.Sum {
		return packed
	}
	return nil
}

// load returns what a file holds, or nil.
func (f *EarningsFiles) load(path string) []byte {
	file, err := f.disk.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(file, data); err != nil {
		return nil
	}
	return data
}

// Serve answers [EarningsMethod].
func (f *EarningsFiles) Serve(_ context.Context, _ topology.NodeID, c claim) (settlement.PackedEarnings, error) {
	return f.read(c), nil
}

// finder returns a function that looks for a shard's earnings here, and then on its other seats. It begins
// with the seat that had the last, and gives up on any that fails.
func (f *EarningsFiles) finder(id shard.ID) func(context.Context, claim) (_ settlement.PackedEarnings, found bool) {
	seats := f.others(id)
	return func(ctx context.Context, c claim) (settlement.PackedEarnings, bool) {
		if packed := f.read(c); packed != nil {
			return packed, true
		}
		for range len(seats) {
			brief, cancel := context.WithTimeout(ctx, seatTimeout)
			packed, err := EarningsMethod.Call(brief, seats[0], c)
			cancel()
			switch {
			case err != nil:
				seats = seats[1:]
			case packed.Sum() == c.Sum:
				return packed, true
			default:
				seats = append(seats[1:], seats[0])
			}
		}
		return nil, false
	}
}
