package filing

import (
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A mover brings the stubs of reports that only its earlier shards have stored. Those may lose them in a restore or an
// accepted loss, and this shard cannot tell. So such a stub is believed only until the epoch ends. After that it still
// dates its report, and shows that its time has been counted; but the report is stored again if it comes (promise 4).

// maxRemembered is how many reports of one device a shard remembers.
const maxRemembered = maxStubs + maxFingerprints

// A stubSet has some of a device's remembered reports. Bit 0 is the newest.
type stubSet uint64

const everyStub stubSet = 1<<maxRemembered - 1

// Provenance says which of a mover's remembered reports are surely stored.
type Provenance struct {
	doubted stubSet
	// own is how many of the newest were saved since it came.
	own uint8
}

// noteSaved makes room for a new stub.
func (p *Provenance) noteSaved() {
	p.doubted, p.own = p.doubted<<1&everyStub, min(p.own+1, maxRemembered)
}

// DoubtEarlierShards stops believing what other shards have saved of a device.
func (f *Account) DoubtEarlierShards() {
	p := &f.provenance
	p.doubted, f.lastPart = everyStub>>p.own<<p.own, 0
}

// NeverLeft says that all of a device's stubs are this shard's own, though it is about to count as having moved.
func (f *Account) NeverLeft() { f.provenance.own = maxRemembered }

// Receive takes over the account of a device that has come from another shard, with its stubs. None is this shard's own.
func (st *StubStore) Receive(f *Account, from *StubStore) {
	f.stubs, f.provenance.own = st.addBase(from.base(f.stubs)), 0
}

// which returns the stubs that match, and any that is left of r as a fingerprint.
func (m *remembered) which(r *checkin.Report, matches func(DatedStub) bool) (found stubSet) {
	note := func(match bool) {
		if found <<= 1; match {
			found |= 1
		}
	}
	fingerprint := Fingerprint(r)
	for all := wire.NewReader(m.fingerprints); all.More(); {
		note(all.Fixed() == fingerprint)
	}
	for all := wire.NewReader(m.stubs[min(1, len(m.stubs)):]); all.More(); {
		note(matches(readDatedStub(&all)))
	}
	return found
}

// Append appends it, encoded, to b.
func (p Provenance) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, uint64(p.doubted)), p.own) }

// ReadProvenance reads what Append wrote.
func ReadProvenance(r *wire.Reader) Provenance {
	return Provenance{doubted: stubSet(r.UpTo(uint64(everyStub))), own: uint8(r.UpTo(maxRemembered))}
}

// onlyDoubted reports whether a report that is remembered is so only by doubted stubs.
func (c *Cabinet) onlyDoubted(h *Home, r *checkin.Report, matches func(DatedStub) bool) bool {
	doubted := h.Account.provenance.doubted
	return doubted != 0 && c.stubs.recall(h.Account.stubs).which(r, matches)&^doubted == 0
}

// doubtedCopies returns the doubted stubs of a report, and those of them that have just its date.
func (c *Cabinet) doubtedCopies(h *Home, r *checkin.Report) (all, exact stubSet) {
	doubted := h.Account.provenance.doubted
	if doubted == 0 || r.Number > h.Account.highest {
		return 0, 0
	}
	m := c.stubs.recall(h.Account.stubs)
	all = m.which(r, func(saved DatedStub) bool { return saved.Stub == StubOf(r) && saved.Covers(r) })
	exact = m.which(r, func(saved DatedStub) bool { return saved == DatedStubOf(r) })
	if all&^doubted != 0 { // it is coming back to a date that was withdrawn
		return 0, 0
	}
	return all, exact
}
