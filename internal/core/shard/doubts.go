package shard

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

// provenance says which of a mover's remembered reports are surely stored.
type provenance struct {
	doubted stubSet
	// own is how many of the newest were saved since it came.
	own uint8
}

// noteSaved makes room for a new stub.
func (p *provenance) noteSaved() {
	p.doubted, p.own = p.doubted<<1&everyStub, min(p.own+1, maxRemembered)
}

// doubtEarlierShards stops believing what other shards have saved of a device.
func (c *contact) doubtEarlierShards() {
	p := &c.travel.reports
	p.doubted, c.filing.lastPart = everyStub>>p.own<<p.own, 0
}

// doubtMovers does so for every device that has come from another shard, and reports whether there is any.
func (s *Shard) doubtMovers() (some bool) {
	for i := range s.contacts {
		if c := &s.contacts[i]; c.travel.moves > 0 {
			c.doubtEarlierShards()
			some = true
		}
	}
	return some
}

// which returns the stubs that match, and any that is left of r as a fingerprint.
func (m *remembered) which(r *checkin.Report, matches func(datedStub) bool) (found stubSet) {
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

// onlyDoubted reports whether a report that is remembered is so only by doubted stubs.
func (s *Shard) onlyDoubted(c *contact, r *checkin.Report, matches func(datedStub) bool) bool {
	doubted := c.travel.reports.doubted
	return doubted != 0 && s.stubs.recall(c.filing.stubs).which(r, matches)&^doubted == 0
}

// doubtedCopies returns the doubted stubs of a report, and those of them that have just its date.
func (s *Shard) doubtedCopies(c *contact, r *checkin.Report) (all, exact stubSet) {
	doubted := c.travel.reports.doubted
	if doubted == 0 || r.Number > c.filing.highest {
		return 0, 0
	}
	m := s.stubs.recall(c.filing.stubs)
	all = m.which(r, func(saved datedStub) bool { return saved.stub == stubOf(r) && saved.covers(r) })
	exact = m.which(r, func(saved datedStub) bool { return saved == datedStubOf(r) })
	if all&^doubted != 0 { // it is coming back to a date that was withdrawn
		return 0, 0
	}
	return all, exact
}

func (p provenance) append(b []byte) []byte { return wire.Uint(wire.Uint(b, uint64(p.doubted)), p.own) }

func readProvenance(r *wire.Reader) provenance {
	return provenance{doubted: stubSet(r.UpTo(uint64(everyStub))), own: uint8(r.UpTo(maxRemembered))}
}
