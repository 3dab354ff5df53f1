package filing

import (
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

// SignResavings signs some reports with their parts, and the timeline that dates them.
func SignResavings(authority ed25519.PrivateKey, dates *timeline.Timeline, reports, allParts []Filed) (all []Resaving) {
	parts := make(map[checkin.DeviceID][]*checkin.Report)
	for i := range allParts {
		parts[allParts[i].Device] = append(parts[allParts[i].Device], &allParts[i].Report)
	}
	b := dates.Append(nil)
	head := len(b)
	counts := make(map[checkin.DeviceID]int)
	for i := range reports {
		f := &reports[i]
		own := slices.DeleteFunc(slices.Clone(parts[f.Device]), func(p *checkin.Report) bool { return p.ID() != f.Report.ID() })
		b = wire.List(f.Report.Append(wire.Fixed(b, f.Device)), own, func(b []byte, p *checkin.Report) []byte { return p.Append(b) })
		if counts[f.Device]++; len(b)-head >= resavingBytes || counts[f.Device] == resavingPerDevice || i == len(reports)-1 {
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

// A Finder returns the home with an id, or nil.
type Finder func(checkin.DeviceID) *Home

// Resave files the reports of the homes that are found, within their bounds (promise 8), and calls done after each.
// It teaches the logbook the timeline that dates them.
func (c *Cabinet) Resave(v Resaving, find Finder, done func(*Home)) {
	dates, all := v.read()
	c.log.Learn(dates, c.log.Index)
	for _, one := range all {
		h := find(one.device)
		if h == nil || c.hasSaved(h, &one.report) {
			continue
		}
		for i := range one.parts {
			if ClampReport(&one.parts[i], c.mostToSave(&one.parts[i], h.Rating)); !IsWithdrawal(&one.parts[i]) {
				c.store(h, &one.parts[i])
			}
		}
		c.fileReport(h, &one.report)
		done(h)
	}
}

// SavedOf returns the places in a Resaving of the reports that the shard has.
func (c *Cabinet) SavedOf(v Resaving, find Finder) (places []int) {
	_, all := v.read()
	for i, one := range all {
		if h := find(one.device); h != nil && c.hasSaved(h, &one.report) {
			places = append(places, i)
		}
	}
	return places
}

// hasSaved first clamps the report. It heeds no date, since a home that has sent the report again may have put that right.
func (c *Cabinet) hasSaved(h *Home, r *checkin.Report) bool {
	c.clampToFile(r, h, h.Boot)
	same := func(saved DatedStub) bool { return saved.Stub == StubOf(r) }
	remembered := h.Account.holds(&c.stubs, r, h.Boot) || slices.ContainsFunc(h.Account.namesakes(&c.stubs, r), same)
	return remembered && !c.onlyDoubted(h, r, func(saved DatedStub) bool { return same(saved) || saved.Covers(r) })
}
