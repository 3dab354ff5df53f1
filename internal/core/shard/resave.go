package shard

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// A Resaving has reports that were saved on a disk which a loss gave up, after the authority's signature and that disk's timeline.
// That takes the place of their vouchers, so a stolen node still cannot file a report (promise 9).
type Resaving []byte

// Bounds on one Resaving. A shard remembers more of a device's reports than that, and so can say which it has saved.
const (
	resavingBytes     = 256 << 10
	resavingPerDevice = maxFingerprints / 2
)

// A salvaged report comes with its parts.
type salvaged struct {
	device checkin.DeviceID
	report checkin.Report
	parts  []checkin.Report
}

func resavingText(reports []byte) []byte { return append([]byte("prearm resaving"), reports...) }

// Resavings signs those of an extract's reports that have not been withdrawn.
func (x *Extract) Resavings(authority ed25519.PrivateKey) (all []Resaving) {
	x.DropWithdrawn()
	parts := make(map[checkin.DeviceID][]*checkin.Report)
	for i := range x.Parts {
		parts[x.Parts[i].Device] = append(parts[x.Parts[i].Device], &x.Parts[i].Report)
	}
	b := x.Timeline.Append(nil)
	head := len(b)
	counts := make(map[checkin.DeviceID]int)
	for i := range x.Reports {
		f := &x.Reports[i]
		own := slices.DeleteFunc(slices.Clone(parts[f.Device]), func(p *checkin.Report) bool { return p.ID() != f.Report.ID() })
		b = wire.List(f.Report.Append(wire.Fixed(b, f.Device)), own, func(b []byte, p *checkin.Report) []byte { return p.Append(b) })
		if counts[f.Device]++; len(b)-head >= resavingBytes || counts[f.Device] == resavingPerDevice || i == len(x.Reports)-1 {
			all, b = append(all, append(ed25519.Sign(authority, resavingText(b)), b...)), b[:head]
			clear(counts)
		}
	}
	return all
}

// SignedBy reports whether the signature is good.
func (v Resaving) SignedBy(authority checkin.PublicKey) bool {
	return len(v) > ed25519.SignatureSize && ed25519.Verify(authority[:], resavingText(v[ed25519.SignatureSize:]), v[:ed25519.SignatureSize])
}

// read returns nothing if any of it is malformed.
func (v Resaving) read() (dates timeline.Timeline, all []salvaged) {
	readReport := func(r *wire.Reader) (report checkin.Report) {
		report.Read(r)
		return report
	}
	r := wire.NewReader(v[min(len(v), ed25519.SignatureSize):])
	for dates.Read(&r); r.More(); {
		all = append(all, salvaged{checkin.DeviceID(r.Fixed()), readReport(&r), wire.ReadList(&r, readReport)})
	}
	if r.End() != nil {
		return timeline.Timeline{}, nil
	}
	return dates, all
}

// Devices returns the device of each report.
func (v Resaving) Devices() (devices []checkin.DeviceID) {
	_, all := v.read()
	for _, one := range all {
		devices = append(devices, one.device)
	}
	return devices
}

// resave files the reports of the shard's own devices, within the bounds that their homes have (promise 8).
func (s *Shard) resave(into *Deposit) {
	if s.resaving == nil {
		return
	}
	dates, all := s.resaving.read()
	s.timeline.Learn(dates, s.index)
	for _, one := range all {
		position, presence := s.presence(one.device)
		if presence == Absent || presence == Gone || s.hasSaved(position, &one.report) {
			continue
		}
		from := &arrival{id: one.device, position: position}
		for i := range one.parts {
			if ClampReport(&one.parts[i], s.mostToSave(&one.parts[i], s.roster.members[position].Rating)); !isWithdrawal(&one.parts[i]) {
				s.store(from, &one.parts[i], into)
			}
		}
		s.fileReport(from, &one.report, into)
	}
	s.resaving = nil
}

// hasSaved first clamps the report. It heeds no date, since a home that has sent the report again may have put that right.
func (s *Shard) hasSaved(position int, r *checkin.Report) bool {
	c := &s.contacts[position]
	s.clampToFile(r, c, s.roster.members[position].Rating, c.nonce)
	same := func(saved datedStub) bool { return saved.stub == stubOf(r) }
	remembered := c.filing.holds(&s.stubs, r, c.nonce) || slices.ContainsFunc(c.filing.namesakes(&s.stubs, r), same)
	return remembered && !s.onlyDoubted(c, r, func(saved datedStub) bool { return same(saved) || saved.covers(r) })
}

// holds reports whether a request's report is saved for good. One that was saved again with a forgotten clock's date is
// not, if its home can date it by a present one: the meter may never be known to have read the old clock (promise 10).
func (s *Shard) holds(c *contact, q *checkin.Request, r *checkin.Report) bool {
	if !s.surelySaved(c, r, cmp.Or(q.Nonce, c.nonce)) {
		return false
	}
	if !s.timeline.HasLearnt() || !s.awaitsDate(q, r) && !s.datedNow(r) {
		return true
	}
	saved := slices.DeleteFunc(c.filing.namesakes(&s.stubs, r), func(saved datedStub) bool { return saved.stub != stubOf(r) })
	return len(saved) == 0 || !s.timeline.Learnt(saved[len(saved)-1].date.Era)
}

// surelySaved reports whether a report is remembered, and not only by stubs that are doubted.
func (s *Shard) surelySaved(c *contact, r *checkin.Report, boot checkin.Nonce) bool {
	return c.filing.holds(&s.stubs, r, boot) && !s.onlyDoubted(c, r, func(saved datedStub) bool { return saved.covers(r) })
}

func (s *Shard) datedNow(r *checkin.Report) bool { return !Vague(r) && s.timeline.Has(r.Dating.Era) }

// savedOf returns the places in a Resaving of the reports that the shard has.
func (s *Shard) savedOf(v Resaving) (places []int) {
	_, all := v.read()
	for i, one := range all {
		if position, known := s.roster.positions.Find(one.device); known && s.hasSaved(position, &one.report) {
			places = append(places, i)
		}
	}
	return places
}
