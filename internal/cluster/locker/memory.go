package locker

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// A virtual machine that is put back to a snapshot gets its memory back too, and with it notes that are as old as its
// disk. But its clock has then lost time. So the file also says how peers' clocks stood against this machine's, and its
// notes are trusted only once two of those still stand so, and none has gained. A peer that has rebooted has a new monotonic
// clock, so its wall clock speaks for it. That may be set, so it never counts as having gained.

const (
	// The file is a row of slots, so that a process which is killed never leaves half of one. The first is for the clocks.
	slotSize    = 256
	maxReadings = 9
	// maxSlip is less than any run needs to give its first vote.
	maxSlip = time.Second
)

type reading struct {
	peer    topology.NodeID
	clockID uint64
	ahead   time.Duration
	wall    time.Duration // the same for its wall clock
}

// A memory is the file in the machine's memory.
type memory struct {
	file  vfs.File
	boot  uint32 // every checksum begins from it, so nothing from another boot is read
	slots map[key]int
	count int
	free  []int
}

func (m *memory) write(slot int, body []byte) error {
	var b [slotSize]byte
	if body != nil {
		record := wire.Bytes(b[:0], body)
		_ = wire.Fixed(record, uint64(crc32.Update(m.boot, crc32.IEEETable, body)))
	}
	_, err := m.file.WriteAt(b[:], int64(slot*slotSize))
	return err
}

// read returns a slot's body, or nil.
func (m *memory) read(slot []byte) []byte {
	r := wire.NewReader(slot)
	if body := r.Bytes(); r.Fixed() == uint64(crc32.Update(m.boot, crc32.IEEETable, body)) && len(body) > 0 {
		return body
	}
	return nil
}

func (m *memory) put(it item) error {
	slot, used := m.slots[it.key]
	switch {
	case it.note == nil && !used:
		return nil
	case it.note == nil:
		delete(m.slots, it.key)
		m.free = append(m.free, slot)
		return m.write(slot, nil)
	case used:
	case len(m.free) > 0:
		slot, m.free = m.free[0], m.free[1:]
	default:
		slot = m.count
		m.count++
	}
	m.slots[it.key] = slot
	return m.write(slot, appendItem(make([]byte, 0, slotSize), it))
}

func appendItem(b []byte, it item) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(wire.Uint(b, it.owner), it.group), it.start), it.note)
}

func readItem(r *wire.Reader) item {
	it := item{key{topology.NodeID(r.UpTo(math.MaxUint16)), topology.GroupID(r.UpTo(math.MaxUint16))}, r.Uint(), r.Bytes()}
	if len(it.note) == 0 || len(it.note) > MaxNote {
		r.Fail()
	}
	return it
}

func appendReading(b []byte, c reading) []byte {
	return wire.Int(wire.Int(wire.Fixed(wire.Uint(b, c.peer), c.clockID), c.ahead.Milliseconds()), c.wall.Milliseconds())
}

func readReading(r *wire.Reader) reading {
	return reading{topology.NodeID(r.UpTo(math.MaxUint16)), r.Fixed(), time.Duration(r.Int()) * time.Millisecond, time.Duration(r.Int()) * time.Millisecond}
}

// recall opens the file, and takes up its notes, in doubt.
func (l *Locker) recall() error {
	if l.cfg.Memory == nil {
		return nil
	}
	m := &memory{boot: crc32.ChecksumIEEE(l.cfg.Boot), slots: map[key]int{}, count: 1}
	var err error
	if m.file, err = l.cfg.Memory.OpenReadWrite(l.cfg.Path, vfs.WriteCategoryUnspecified); err != nil {
		return l.mustWrite(err)
	}
	l.memory = m
	all, err := io.ReadAll(io.NewSectionReader(m.file, 0, 2*maxNotes*slotSize))
	if err != nil || len(all) < slotSize {
		return l.mustWrite(err)
	}
	var found []item
	for slot := range slices.Chunk(all[slotSize:], slotSize) {
		r := wire.NewReader(m.read(slot))
		if it := readItem(&r); r.End() == nil {
			m.slots[it.key], found = m.count, append(found, it)
		} else {
			m.free = append(m.free, m.count)
		}
		m.count++
	}
	for _, it := range found {
		if err := l.accept(it); err != nil {
			return err
		}
	}
	if r := wire.NewReader(m.read(all[:slotSize])); len(l.items) > 0 {
		l.doubted = append([]reading{}, wire.ReadList(&r, readReading)...)
	}
	return nil
}

// mustWrite does without a file that has failed. It must then be removed, since its notes grow old.
func (l *Locker) mustWrite(err error) error {
	if err == nil {
		return nil
	}
	if failed := l.cfg.Memory.Remove(l.cfg.Path); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
		err = fmt.Errorf("%w, and %w; remove that file", err, failed)
		l.cfg.Fatal(err)
		return err
	}
	l.cfg.Log.Warn("cannot keep notes in the machine's memory, so after a crash this node may wait for absent ones", "error", err)
	l.closeMemory()
	return nil
}

func (l *Locker) closeMemory() {
	if l.memory != nil {
		_ = l.memory.file.Close() // nothing is buffered
		if len(l.items) == 0 {
			_ = l.cfg.Memory.Remove(l.cfg.Path) // an empty one does no harm
		}
		l.memory = nil
	}
}

// compareClocks ends the doubt in recalled notes, if it can. From then on it records how the clocks stand.
func (l *Locker) compareClocks() {
	var now []reading
	for _, peer := range l.peers() {
		if id, ahead, heard := l.cfg.Mesh.Ahead(peer); heard && l.cfg.Mesh.Reachable(peer) {
			now = append(now, reading{peer, id, ahead, l.cfg.Mesh.WallAhead(peer)})
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch steady, gained := slip(l.doubted, now); {
	case gained > 0:
		l.cfg.Log.Warn("this machine's clock has lost time, as if it had been put back to a snapshot, so its memory is not trusted", "lost", gained)
		_ = l.dropAll() // Fatal has been told
	case steady >= 2:
		l.doubted = nil
	}
	l.record(now)
}

// record saves the newest readings, and the older ones of peers that are away. The caller holds l.mu.
func (l *Locker) record(now []reading) {
	if l.doubted != nil || l.memory == nil {
		return
	}
	for _, old := range l.readings {
		if !slices.ContainsFunc(now, func(c reading) bool { return c.peer == old.peer }) {
			now = append(now, old)
		}
	}
	l.readings = now[:min(len(now), maxReadings)]
	_ = l.mustWrite(l.memory.write(0, wire.List(nil, l.readings, appendReading))) // Fatal has been told
}

// slip counts the clocks that stand as they did, and returns the most that any has gained, if that is too much.
func slip(then, now []reading) (steady int, gained time.Duration) {
	for _, old := range then {
		for _, c := range now {
			switch by := c.ahead - old.ahead; {
			case c.peer != old.peer:
			case c.clockID != old.clockID:
				if (c.wall - old.wall).Abs() <= maxSlip {
					steady++
				}
			case by > maxSlip:
				gained = max(gained, by)
			case by >= -maxSlip:
				steady++
			}
		}
	}
	return steady, gained
}
