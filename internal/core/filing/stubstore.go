package filing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"prearm/internal/core/piecewise"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A StubStore holds every device's [remembered] reports. They are needed only when a report comes under a number that its device
// has used before, so a node keeps most of them in a file, and its memory does not grow with events: journal/node-memory.md.
// Where they are is no part of the shard's state.
//
// It is one run of bytes, which only grows until it is tidied. A device has a base in it, which is all that was remembered
// of it at one time, and then a chain of the stubs that have been added since.
type StubStore struct {
	// file has the first filed bytes, and tail the rest.
	file  io.ReaderAt
	filed int
	tail  []byte
	// fault, unless nil, is for why the file has failed.
	fault *error

	// window has what was last read from the file, which was at least readAhead bytes.
	window              []byte
	windowAt, readAhead uint32

	// last is what was last recalled, and from where.
	last     remembered
	lastFrom stubPlace
}

// A stubPlace says where a device's are. The zero one has none.
type stubPlace struct {
	base, baseBytes uint32
	// newest is one more than where its chain ends, or zero.
	newest uint32
}

// Size returns how many bytes it has, in memory or in its file.
func (st *StubStore) Size() uint32 { return uint32(st.filed + len(st.tail)) }

// addBase takes what [remembered.append] wrote.
func (st *StubStore) addBase(encoded []byte) stubPlace {
	if string(encoded) == nothingRemembered {
		return stubPlace{}
	}
	at := st.Size()
	st.tail = binary.BigEndian.AppendUint32(append(st.tail, encoded...), crc32.ChecksumIEEE(encoded))
	return stubPlace{base: at, baseBytes: st.Size() - at}
}

// A Scratch is an empty file for a shard's stubs.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// spill moves the tail to the end of the file, if it is long. There must be no chain yet, since those are read from memory.
func (st *StubStore) spill(file Scratch) error {
	if len(st.tail) < 128<<10 {
		return nil
	}
	if _, err := file.WriteAt(st.tail, int64(st.filed)); err != nil {
		return err
	}
	st.file, st.filed, st.tail, st.fault = file, st.filed+len(st.tail), st.tail[:0], new(error)
	return nil
}

func (st *StubStore) add(at *stubPlace, s DatedStub) {
	before := at.newest
	at.newest = st.Size() + 1
	st.tail = appendDatedStub(wire.Uint(st.tail, before), s)
}

// link returns a stub of a chain, encoded, and the link before it.
func (st *StubStore) link(at uint32) (stub []byte, before uint32) {
	b := st.tail[int(at)-1-st.filed:]
	earlier, n := binary.Uvarint(b)
	stub, _ = cutVarints(b[n:], varintsPerStub)
	return stub, uint32(earlier)
}

// base returns a device's, encoded. It is valid until the next call.
func (st *StubStore) base(at stubPlace) []byte {
	if at.baseBytes == 0 {
		return []byte(nothingRemembered)
	}
	var b []byte
	if from := int(at.base) - st.filed; from >= 0 {
		b = st.tail[from:][:at.baseBytes]
	} else {
		b = st.read(at.base, at.baseBytes)
	}
	encoded, checksum := b[:len(b)-crc32.Size], b[len(b)-crc32.Size:]
	if crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(checksum) {
		st.fail(errors.New("it fails its checksum"))
	}
	return encoded
}

func (st *StubStore) read(from, n uint32) []byte {
	if from < st.windowAt || from+n > st.windowAt+uint32(len(st.window)) {
		size := min(int(max(n, st.readAhead)), st.filed-int(from))
		st.window, st.windowAt = slices.Grow(st.window[:0], size)[:size], from
		if got, err := st.file.ReadAt(st.window, int64(from)); got < size {
			st.fail(err)
		}
	}
	return st.window[from-st.windowAt:][:n]
}

func (st *StubStore) fail(err error) {
	*st.fault = fmt.Errorf("reading the shard's scratch file: %w; check the disk, and restart the node", err)
	st.Check()
}

// Check panics once the file has failed, which halts the replica: to go on without the stubs could save a report twice.
func (st *StubStore) Check() {
	if st.fault != nil && *st.fault != nil {
		panic(*st.fault)
	}
}

// recall returns what is remembered of a device, which is valid until the next call.
func (st *StubStore) recall(at stubPlace) *remembered {
	if at == st.lastFrom {
		return &st.last
	}
	chain := make([][]byte, 0, maxStubs)
	for link := at.newest; link != 0 && len(chain) < maxStubs+maxFingerprints; {
		var s []byte
		s, link = st.link(link)
		chain = append(chain, s)
	}
	st.last.load(st.base(at))
	for _, s := range slices.Backward(chain) {
		st.last.add(s)
	}
	st.lastFrom = at
	return &st.last
}

// holds is [remembered.holds]. In a storm a report that comes again is nearly always the newest, so that needs no file.
func (st *StubStore) holds(at stubPlace, r *checkin.Report, boot checkin.Nonce) bool {
	if at.newest != 0 {
		encoded, _ := st.link(at.newest)
		if newest := readDatedStub(new(wire.NewReader(encoded))); newest.Stub == StubOf(r) && newest.Covers(r) {
			return true
		}
	}
	return st.recall(at).holds(r, boot)
}

// append is [remembered.append].
func (st *StubStore) append(b []byte, at stubPlace) []byte {
	if at.newest == 0 {
		return append(b, st.base(at)...)
	}
	return st.recall(at).append(b)
}

// InTurn returns a view of the store, for going through every device.
func (st *StubStore) InTurn() *StubStore {
	return &StubStore{file: st.file, filed: st.filed, tail: st.tail, fault: st.fault, readAhead: 128 << 10}
}

// Tidy returns all that the shard remembers of its saved reports. It no longer reads any file that it was given.
// Once the bytes are in a file, and before the next call, filed may be given that file, and frees their memory.
func (st *StubStore) Tidy(accounts int, account func(int) *Account) (_ []byte, filed func(io.ReaderAt)) {
	old, places := st.InTurn(), make([]stubPlace, accounts)
	var encoded []byte
	tidy := StubStore{tail: make([]byte, 0, int(old.Size())+8*accounts)}
	for i := range accounts {
		encoded = old.append(encoded[:0], account(i).stubs)
		places[i] = tidy.addBase(encoded)
	}
	for i := range accounts { // only now, since reading may panic
		account(i).stubs = places[i]
	}
	*st = tidy
	size := len(tidy.tail)
	return tidy.tail[:size:size], func(file io.ReaderAt) {
		*st = StubStore{file: file, filed: size, tail: append([]byte(nil), st.tail[size:]...), fault: new(error)}
	}
}

// InMemory returns how many bytes [StubStore.Tidy] could free.
func (st *StubStore) InMemory() int { return len(st.tail) }

// ReadAll has read decode each of so many accounts of a snapshot into an empty store. If they have many stubs, those
// go straight to the scratch file, unless that is nil.
func (st *StubStore) ReadAll(from *piecewise.Reader, accounts int, scratch Scratch, read func(i int, r *wire.Reader)) {
	if scratch == nil {
		const besideStubs = 48 // fewer bytes than are still to come of any member
		st.tail = make([]byte, 0, max(from.Len()-besideStubs*accounts, 0))
	}
	for i := range accounts {
		before := len(st.tail)
		from.Next(func(r *wire.Reader) { // it may be called again, with more bytes
			st.tail = st.tail[:before]
			read(i, r)
		})
		if scratch != nil && st.spill(scratch) != nil {
			scratch = nil // so the rest stay in memory
		}
	}
	if len(st.tail) < cap(st.tail)/2 {
		st.tail = append([]byte(nil), st.tail...)
	}
}
