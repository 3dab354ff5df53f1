package filing

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// remembered has the stubs of a device's latest reports, and the fingerprints of those before them; each oldest first.
type remembered struct {
	stubs        stubList
	fingerprints []byte // as [wire.Fixed] writes them
}

// holds reports whether a report is among them. The boot that made it may go back to a date
// that was withdrawn, after a second theft. Any other boot that sends such a date has it from an old disk.
func (m *remembered) holds(r *checkin.Report, boot checkin.Nonce) bool {
	stubs := m.stubs.of(r.ID())
	for _, latest := range slices.Backward(stubs) {
		if r.Nonce == boot && latest.Stub == StubOf(r) {
			return latest.Covers(r)
		}
	}
	return slices.ContainsFunc(stubs, func(saved DatedStub) bool { return saved.Covers(r) }) ||
		len(m.fingerprints) > 0 && m.hasFingerprint(StubOf(r).fingerprint())
}

const fingerprintBytes = 8

func (m *remembered) hasFingerprint(fingerprint uint64) bool {
	for r := wire.NewReader(m.fingerprints); r.More(); {
		if r.Fixed() == fingerprint {
			return true
		}
	}
	return false
}

// add takes an encoded stub.
func (m *remembered) add(stub []byte) {
	if len(m.fingerprints) >= maxFingerprints*fingerprintBytes {
		m.fingerprints = slices.Delete(m.fingerprints, 0, fingerprintBytes)
	}
	if m.stubs.len() >= maxStubs {
		m.fingerprints = wire.Fixed(m.fingerprints, m.stubs.takeOldest().fingerprint())
	}
	m.stubs.add(stub)
}

// nothingRemembered is how no stubs and no fingerprints are encoded.
const nothingRemembered = "\x00\x00"

func (m *remembered) append(b []byte) []byte {
	return append(wire.Uint(m.stubs.append(b), len(m.fingerprints)/fingerprintBytes), m.fingerprints...)
}

// readRemembered checks what [remembered.append] wrote, and returns its bytes.
func readRemembered(r *wire.Reader) []byte {
	start := *r
	for range r.UpTo(maxStubs) {
		readDatedStub(r)
	}
	r.Take(fingerprintBytes * int(r.UpTo(maxFingerprints)))
	if r.Failed() {
		return []byte(nothingRemembered)
	}
	return start.Take(start.Len() - r.Len())
}

// load takes bytes that have been checked, and reuses m's memory. It decodes no stub: every device's are merged after each event.
func (m *remembered) load(encoded []byte) {
	n, start := binary.Uvarint(encoded)
	stubs, rest := cutVarints(encoded[start:], int(n)*varintsPerStub)
	_, fingerprints := cutVarints(rest, 1)
	m.stubs, m.fingerprints = append(append(m.stubs[:0], byte(n)), stubs...), append(m.fingerprints[:0], fingerprints...)
}

// varintsPerStub is how many [appendDatedStub] writes.
const varintsPerStub = 7

// cutVarints splits off the first n, which must be there.
func cutVarints(b []byte, n int) (first, rest []byte) {
	const word, highBits = 8, 0x8080808080808080
	end := 0
	for ; n >= word; end += word {
		n -= bits.OnesCount64(highBits &^ binary.LittleEndian.Uint64(b[end:]))
	}
	for ; n > 0; end++ {
		n -= int(^b[end] >> 7)
	}
	return b[:end], b[end:]
}

// A stubList is a device's latest stubs, oldest first. They are kept as a snapshot has them, after a byte that
// counts them. That takes under half the memory, and they are read only when a report comes a second time.
type stubList []byte

func appendReportID(b []byte, id checkin.ReportID) []byte {
	return wire.Uint(wire.Uint(b, id.Nonce), id.Number)
}

func (l stubList) len() int {
	if len(l) == 0 {
		return 0
	}
	return int(l[0])
}

// of returns the stubs that have an id.
func (l stubList) of(id checkin.ReportID) (stubs []DatedStub) {
	if !bytes.Contains(l, appendReportID(make([]byte, 0, 2*binary.MaxVarintLen64), id)) {
		return nil
	}
	for r := wire.NewReader(l[1:]); r.More(); {
		if s := readDatedStub(&r); s.id == id {
			stubs = append(stubs, s)
		}
	}
	return stubs
}

func (l *stubList) add(stub []byte) {
	if len(*l) == 0 {
		*l = append(*l, 0)
	}
	*l = append(*l, stub...)
	(*l)[0]++
}

func (l *stubList) takeOldest() DatedStub {
	r := wire.NewReader((*l)[1:])
	oldest := readDatedStub(&r)
	*l = append((*l)[:1], r.Take(r.Len())...)
	(*l)[0]--
	return oldest
}

func (l stubList) append(b []byte) []byte {
	if len(l) == 0 {
		return append(b, 0)
	}
	return append(b, l...)
}
