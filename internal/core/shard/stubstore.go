package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A stubStore holds every device's [remembered] reports. They are needed only when a report comes under a number that its device
// has used before, so a node keeps most of them in a file, and its memory does not grow with events: journal/node-memory.md.
// Where they are is no part of the shard's state.
//
// It is one run of bytes, which only grows until it is tidied. A device has a base in it, which is all that was remembered
// of it at one time, and then a chain of the stubs that have been added since.
type stubStore struct {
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

func (st *stubStore) size() uint32 { return uint32(st.filed + len(st.tail)) }

// addBase takes what [remembered.append] wrote.
func (st *stubStore) addBase(encoded []byte) stubPlace {
	if string(encoded) == nothingRemembered {
		return stubPlace{}
	}
	at := st.size()
	st.tail = binary.BigEndian.AppendUint32(append(st.tail, encoded...), crc32.ChecksumIEEE(encoded))
	return stubPlace{base: at, baseBytes: st.size() - at}
}

// A Scratch is an empty file for a shard's stubs.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
}

// spill moves the tail to the end of the file, if it is long. There must be no chain yet, since those are read from memory.
func (st *stubStore) spill(file Scratch) error {
	if len(st.tail) < 128<<10 {
		return nil
	}
	if _, err := file.WriteAt(st.tail, int64(st.filed)); err != nil {
		return err
	}
	st.file, st.filed, st.tail, st.fault = file, st.filed+len(st.tail), st.tail[:0], new(error)
	return nil
}

func (st *stubStore) add(at *stubPlace, s datedStub) {
	before := at.newest
	at.newest = st.size() + 1
	st.tail = appendDatedStub(wire.Uint(st.tail, before), s)
}

// link returns a stub of a chain, encoded, and the link before it.
func (st *stubStore) link(at uint32) (stub []byte, before uint32) {
	b := st.tail[int(at)-1-st.filed:]
	earlier, n := binary.Uvarint(b)
	stub, _ = cutVarints(b[n:], varintsPerStub)
	return stub, uint32(earlier)
}

// base returns a device's, encoded. It is valid until the next call.
func (st *stubStore) base(at stubPlace) []byte {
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

func (st *stubStore) read(from, n uint32) []byte {
	if from < st.windowAt || from+n > st.windowAt+uint32(len(st.window)) {
		size := min(int(max(n, st.readAhead)), st.filed-int(from))
		st.window, st.windowAt = slices.Grow(st.window[:0], size)[:size], from
		if got, err := st.file.ReadAt(st.window, int64(from)); got < size {
			st.fail(err)
		}
	}
	return st.window[from-st.windowAt:][:n]
}

func (st *stubStore) fail(err error) {
	*st.fault = fmt.Errorf("reading the shard's scratch file: %w; check the disk, and restart the node", err)
	st.check()
}

// check panics once the file has failed, which halts the replica: to go on without the stubs could save a report twice.
func (st *stubStore) check() {
	if st.fault != nil && *st.fault != nil {
		panic(*st.fault)
	}
}

// recall returns what is remembered of a device, which is valid until the next call.
func (st *stubStore) recall(at stubPlace) *remembered {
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
func (st *stubStore) holds(at stubPlace, r *checkin.Report, boot checkin.Nonce) bool {
	if at.newest != 0 {
		encoded, _ := st.link(at.newest)
		if newest := readDatedStub(new(wire.NewReader(encoded))); newest.stub == stubOf(r) && newest.covers(r) {
			return true
		}
	}
	return st.recall(at).holds(r, boot)
}

// append is [remembered.append].
func (st *stubStore) append(b []byte, at stubPlace) []byte {
	if at.newest == 0 {
		return append(b, st.base(at)...)
	}
	return st.recall(at).append(b)
}

// inTurn returns a view of the store, for going through every device.
func (st *stubStore) inTurn() *stubStore {
	return &stubStore{file: st.file, filed: st.filed, tail: st.tail, fault: st.fault, readAhead: 128 << 10}
}

// StubBytes returns how much memory [Shard.TidyStubs] could free.
func (s *Shard) StubBytes() int { return len(s.stubs.tail) }

// TidyStubs returns all that the shard remembers of its saved reports. It no longer reads any file that it was given.
// Once the bytes are in a file, and before the next call, filed may be given that file, and frees their memory.
func (s *Shard) TidyStubs() (_ []byte, filed func(io.ReaderAt)) {
	old, places := s.stubs.inTurn(), make([]stubPlace, len(s.contacts))
	tidy := stubStore{tail: make([]byte, 0, int(old.size())+8*len(s.contacts))}
	for i := range s.contacts {
		s.encoded = old.append(s.encoded[:0], s.contacts[i].filing.stubs)
		places[i] = tidy.addBase(s.encoded)
	}
	for i := range s.contacts { // only now, since reading may panic
		s.contacts[i].filing.stubs = places[i]
	}
	s.stubs = tidy
	size := len(tidy.tail)
	return tidy.tail[:size:size], func(file io.ReaderAt) {
		s.stubs = stubStore{file: file, filed: size, tail: append([]byte(nil), s.stubs.tail[size:]...), fault: new(error)}
	}
}
