package host

import (
	"context"
	"fmt"
	"io"
	"time"

	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

// A Disk is the one file that stands in for the flash memory of all of a host's devices.
type Disk interface {
	io.Writer
	io.ReaderAt
	Sync() error
}

// minSyncDelay is the least that a write takes, however fast the host's disk.
const minSyncDelay = 3 * time.Millisecond

// A journal appends the devices' states to the disk, with one sync for all the
// lanes that are waiting. A device that reboots reads its state back from it.
type journal struct {
	disk Disk
	size int64
	// Each lane has at most one batch here, so sending never blocks.
	queue chan *batch
}

// A batch is the states that one lane writes together.
type batch struct {
	data   []byte
	writes []write
	offset int64        // of data on the disk, once written
	began  history.Time // of its first write
	done   chan struct{}
}

type write struct {
	site  int
	lives int // the site's lives when it wrote; the write is lost if power fails before it is done
	mark  device.Mark
	made  unit.Instant // by the site's clock
	place extent       // within the batch
}

type extent struct{ offset, size int64 }

func newBatch() *batch { return &batch{done: make(chan struct{}, 1)} }

func newJournal(disk Disk, lanes int) *journal {
	return &journal{disk: disk, queue: make(chan *batch, lanes)}
}

func (j *journal) run(ctx context.Context) error {
	var group []*batch
	for {
		select {
		case <-ctx.Done():
			return nil
		case b := <-j.queue:
			group = append(group[:0], b)
		}
		for len(j.queue) > 0 {
			group = append(group, <-j.queue)
		}
		began := time.Now()
		if err := j.commit(group); err != nil {
			return fmt.Errorf("writing the devices' disk: %w", err)
		}
		time.Sleep(minSyncDelay - time.Since(began))
		for _, b := range group {
			b.done <- struct{}{}
		}
	}
}

func (j *journal) commit(group []*batch) error {
	for _, b := range group {
		if _, err := j.disk.Write(b.data); err != nil {
			return err
		}
		b.offset = j.size
		j.size += int64(len(b.data))
	}
	return j.disk.Sync()
}

// read returns the state at a place on the disk; an empty place is a new device's.
func (j *journal) read(place extent) (state device.State, err error) {
	if place.size == 0 {
		return state, nil
	}
	data := make([]byte, place.size)
	if n, err := j.disk.ReadAt(data, place.offset); n < len(data) {
		return state, fmt.Errorf("reading the devices' disk: %w", err)
	}
	return state, state.Decode(data)
}
