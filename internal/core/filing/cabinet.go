// Package filing decides which of the reports that homes send are stored, and puts those in deposits.
//
// A home sends a report until it hears that it is saved, and an old disk may bring it back years later. It must be stored at
// least once (promise 4) and paid at most once (promise 10), without reading the archive. So a [Cabinet] remembers a [Stub] of
// each recent report. When in doubt it stores the report again, since a reader can skip a copy but cannot find what was dropped.
package filing

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Cabinet files one shard's reports.
type Cabinet struct {
	log    *logbook.Book
	roster *roster.Roster
	stubs  StubStore
	// saved counts all the reports that it has stored.
	saved uint64

	// The rest lasts for one entry, whose time on the slow clock is now.
	now     unit.Instant
	out     deposit.Writer
	encoded []byte
	// justMoved has the reports of which this entry has withdrawn a date.
	justMoved map[devicesStub]bool
}

// NewCabinet returns an empty one. It only reads the roster.
func NewCabinet(log *logbook.Book, members *roster.Roster) Cabinet {
	return Cabinet{log: log, roster: members}
}

// A Home is a device whose reports are being filed.
type Home struct {
	ID       checkin.DeviceID
	Position int // in the roster
	Account  *Account
	// Rating is the highest that it has had. The roster has that too, but reading it there costs a storm's every report a cache miss.
	Rating unit.Watts
	// Boot is the last that the shard has heard of.
	Boot checkin.Nonce
	// Moved says that it has come from another shard.
	Moved bool
	// Breaches gathers the bounds that it breaks.
	Breaches roster.Breaches
}

// A Filed report is one that has been saved.
type Filed struct {
	Index  uint64 // of the log entry that saved it
	Device checkin.DeviceID
	Report checkin.Report
}

// Begin starts an entry, at a time on the slow clock.
func (c *Cabinet) Begin(now unit.Instant) {
	c.now = now
	c.out.Reset()
}

// End returns what the entry has stored.
func (c *Cabinet) End() deposit.Deposit {
	c.justMoved = nil
	return c.out.Deposit()
}

// Saved returns how many reports have ever been stored.
func (c *Cabinet) Saved() uint64 { return c.saved }

// SetSaved gives it that count from a snapshot.
func (c *Cabinet) SetSaved(n uint64) { c.saved = n }

// Stubs returns where the accounts' stubs are.
func (c *Cabinet) Stubs() *StubStore { return &c.stubs }

// File stores what is new in a request. It returns the number of the last report that is now stored, and whether its part is.
// That is all that the reply may call saved (promise 4).
func (c *Cabinet) File(h *Home, q *checkin.Request) (saved checkin.ReportNumber, partSaved bool) {
	saved = c.fileReports(h, q)
	return saved, q.Part != nil && c.filePart(h, q.Part)
}

// fileReports stores those of a request's reports that are new, in order, until
// one awaits a new date or is beyond the device's bounds.
func (c *Cabinet) fileReports(h *Home, q *checkin.Request) (saved checkin.ReportNumber) {
	for i := range q.Reports {
		report := &q.Reports[i]
		if c.clampToFile(report, h, cmp.Or(q.Nonce, h.Boot)) {
			h.Breaches |= roster.OverRating
		}
		if !c.holds(h, q, report) && (c.awaitsDate(q, report) || !c.fileReport(h, report)) {
			break
		}
		saved = report.Number
	}
	return saved
}

// LacksAny reports whether a request has a report or a part that is not stored.
func (c *Cabinet) LacksAny(h *Home, q *checkin.Request) bool {
	for i := range q.Reports {
		if c.clampToFile(&q.Reports[i], h, cmp.Or(q.Nonce, h.Boot)); !c.holds(h, q, &q.Reports[i]) {
			return true
		}
	}
	return q.Part != nil && c.checksum(q.Part) != h.Account.lastPart
}

// holds reports whether a request's report is saved for good. One that was saved again with a forgotten clock's date is
// not, if its home can date it by a present one: the meter may never be known to have read the old clock (promise 10).
func (c *Cabinet) holds(h *Home, q *checkin.Request, r *checkin.Report) bool {
	if !c.surelySaved(h, r, cmp.Or(q.Nonce, h.Boot)) {
		return false
	}
	if !c.log.HasLearnt() || !c.awaitsDate(q, r) && !c.datedNow(r) {
		return true
	}
	saved := slices.DeleteFunc(h.Account.namesakes(&c.stubs, r), func(saved DatedStub) bool { return saved.Stub != StubOf(r) })
	return len(saved) == 0 || !c.log.Learnt(saved[len(saved)-1].Date.Era)
}

// surelySaved reports whether a report is remembered, and not only by stubs that are doubted.
func (c *Cabinet) surelySaved(h *Home, r *checkin.Report, boot checkin.Nonce) bool {
	return h.Account.holds(&c.stubs, r, boot) && !c.onlyDoubted(h, r, func(saved DatedStub) bool { return saved.Covers(r) })
}

func (c *Cabinet) datedNow(r *checkin.Report) bool {
	return !deposit.Vague(r) && c.log.Has(r.Dating.Era)
}

// awaitsDate reports whether a report is to be left unsaved until its device has dated it in the present era.
func (c *Cabinet) awaitsDate(q *checkin.Request, r *checkin.Report) bool {
	return q.CanDateAgain && c.log.RebootedSince(r.Dating.Era)
}

// fileReport stores one report, and reports whether there was room for it.
func (c *Cabinet) fileReport(h *Home, report *checkin.Report) bool {
	if c.justMoved[devicesStub{h.ID, StubOf(report)}] {
		return false // a withdrawal covers the whole of its entry, so the report can move back only in the next
	}
	f, activeUntil := h.Account, h.Account.activeUntil
	copies, exact := c.doubtedCopies(h, report)
	if copies == 0 { // or else its time has been counted
		if activeUntil += report.Duration - 2*plan.Drift(report.Duration); activeUntil > c.log.Age+activeTimeSlack {
			h.Breaches |= roster.OverTime
			return false
		}
	}
	if !c.store(h, report) {
		return false
	}
	f.activeUntil = activeUntil
	c.withdrawMisdated(h, report)
	if h.Account.provenance.doubted &^= exact; exact == 0 {
		c.stubs.Remember(f, report)
		if h.Moved {
			h.Account.provenance.noteSaved()
		}
	}
	c.saved++
	return true
}

// filePart stores a part of a report's power, and reports whether it is now stored. A part counts
// against the device's quota as a report does (promise 8).
func (c *Cabinet) filePart(h *Home, part *checkin.Report) bool {
	checksum := c.checksum(part)
	if checksum == h.Account.lastPart {
		return true
	}
	if c.clampToSave(part, h.Rating) {
		h.Breaches |= roster.OverRating
	}
	// A part with no points adds nothing, and would be read as a withdrawal, which only the shard may make (promise 4).
	if !IsWithdrawal(part) && !c.store(h, part) {
		return false
	}
	h.Account.lastPart = checksum
	return true
}

func (c *Cabinet) checksum(part *checkin.Report) uint32 {
	c.encoded = part.Append(c.encoded[:0])
	return crc32.ChecksumIEEE(c.encoded)
}

// store adds a report or a part to the entry's deposit, and reports whether the device's quota allowed that.
func (c *Cabinet) store(h *Home, report *checkin.Report) bool {
	f := h.Account
	c.boundDate(report, h.Position)
	c.encoded = report.Append(c.encoded[:0])
	now := c.now
	quotaFull := max(f.quotaFull, now).Add(time.Duration(len(c.encoded)+ReportOverhead) * byteInterval)
	if quotaFull.Sub(now) > QuotaBurst*byteInterval {
		h.Breaches |= roster.OverQuota
		return false
	}
	f.quotaFull = quotaFull
	c.out.Add(h.ID, report, c.encoded, c.log)
	return true
}

// boundDate fills in the missing bounds of a report with no date: the activation came after the device's
// enrolment, and before now.
func (c *Cabinet) boundDate(r *checkin.Report, position int) {
	if r.Crossing != 0 {
		return
	}
	if r.Dating.NotBefore.Time == 0 {
		m := c.roster.Member(position)
		r.Dating.NotBefore, _ = m.Told(&c.log.Timeline)
	}
	if r.Dating.NotAfter.Time == 0 {
		r.Dating.NotAfter = c.log.Moment()
	}
}
