package optimiser

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"prearm/battery"
	"prearm/protocol/unit"
)

const (
	// clockSlack is how far an optimiser's clock may be ahead of the box's.
	clockSlack = time.Minute
	// A schedule that expires within shortLived is not worth a write to the disk. Some optimisers send one every few seconds.
	shortLived = time.Minute
	// diskPatience is how long a message waits to be written. Later ones do not wait again for the same write.
	diskPatience = 2 * time.Second
)

// ErrStale says that a message is older than the last that was taken.
var ErrStale = errors.New("the message is stale")

// ErrUnsaved says that a message was taken, but is not on disk.
var ErrUnsaved = errors.New("done, but only until the agent restarts")

var errDiskHangs = fmt.Errorf("the disk has not finished a write in %v", diskPatience)

// A Desk keeps a battery's newest schedule.
type Desk struct {
	newest atomic.Pointer[order]
	save   func(Message) error
	// taking is a lock on changes to newest and queued, and saving on the file and onDisk. A schedule acts before it waits for the disk, which may hang.
	taking, saving chan struct{}
	// onDisk is nil if a write has failed.
	onDisk *order
	// queued is the one write that has yet to begin, or nil.
	queued *write
}

// A write saves the newest order as it stands by its turn.
type write struct {
	overdue time.Time
	done    chan struct{}
	err     error
}

// NewDesk takes the message that save last wrote, or the zero one.
func NewDesk(saved Message, save func(Message) error) *Desk {
	d := &Desk{save: save, taking: make(chan struct{}, 1), saving: make(chan struct{}, 1), onDisk: &order{}}
	if o, err := saved.understand(0); err == nil {
		d.onDisk = &o
	}
	d.newest.Store(d.onDisk)
	return d
}

// Schedule returns the one that has not expired, if any. It never waits. A schedule that seems to have been
// issued in the future is not returned: the box's clock has gone back, as after a power cut, and cannot say which step is due.
func (d *Desk) Schedule(now unit.UTC) battery.Schedule {
	if o := d.newest.Load(); now < o.Expires && !o.ahead(now) {
		return o.Schedule
	}
	return battery.Schedule{}
}

// Message returns the same as programs write it, or nil.
func (d *Desk) Message(now unit.UTC) *Message {
	if o := d.newest.Load(); now < o.Expires && !o.ahead(now) {
		return new(o.message())
	}
	return nil
}

func (o *order) ahead(now unit.UTC) bool { return o.issued > now.Add(clockSlack) }

// Take puts a message's schedule in place of the last, unless something is wrong with it.
func (d *Desk) Take(m Message, now unit.UTC) error {
	o, err := m.understand(now)
	if err == nil && o.ahead(now) {
		err = fmt.Errorf("the message was issued at %s, and it is now %s: check both clocks", text(o.issued), text(now-now%1000))
	}
	if err == nil && !m.Cancel {
		err = o.Check(now)
	}
	if err == nil {
		err = d.replace(&o, m.Issued != "", now)
	}
	if err != nil {
		return err
	}
	if err := d.keep(now); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return nil
}

// replace refuses an older order, so that no broker's copy of one, and nobody who overheard it, can bring it back.
// One with no date of its own is newer than any.
func (d *Desk) replace(o *order, dated bool, now unit.UTC) error {
	d.taking <- struct{}{}
	defer func() { <-d.taking }()
	if last := d.newest.Load(); !last.ahead(now) {
		if !dated {
			o.issued = max(o.issued, last.issued+1)
		} else if o.issued < last.issued {
			return fmt.Errorf("%w: it was issued at %s, and the last at %s", ErrStale, text(o.issued), text(last.issued))
		}
	}
	d.newest.Store(o)
	return nil
}

// keep has the newest order written on another goroutine, so that a disk that hangs never holds up the next message (promise 7).
func (d *Desk) keep(now unit.UTC) error {
	d.taking <- struct{}{}
	if d.queued == nil {
		d.queued = &write{overdue: time.Now().Add(diskPatience), done: make(chan struct{})}
		go d.run(d.queued, now)
	}
	w := d.queued
	<-d.taking
	select {
	case <-w.done:
		return w.err
	case <-time.After(time.Until(w.overdue)):
		return errDiskHangs
	}
}

func (d *Desk) run(w *write, now unit.UTC) {
	d.saving <- struct{}{}
	d.taking <- struct{}{}
	d.queued = nil
	<-d.taking
	w.err = d.write(now)
	<-d.saving
	close(w.done)
}

// write saves the newest order, unless a restart would find much the same without that.
func (d *Desk) write(now unit.UTC) error {
	o, old := d.newest.Load(), d.onDisk
	if o.Expires <= now.Add(shortLived) {
		o = &order{issued: o.issued} // the last must not come back
	}
	if old != nil && o.Expires == old.Expires && slices.Equal(o.Steps, old.Steps) {
		return nil
	}
	err := d.save(o.message())
	if d.onDisk = o; err != nil {
		d.onDisk = nil
		if len(o.Steps) > 0 { // a cancel is short, and keeps every older schedule from coming back
			_ = d.save(order{issued: o.issued}.message())
		}
	}
	return err
}
