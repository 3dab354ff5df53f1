package filing

import (
	"math"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// The bounds on what one device may store (promise 8): a quota of bytes, and its total active time. A
// report beyond either is not saved yet. The device keeps it, and it fits once enough time has passed.
const (
	// QuotaBurst is the bytes that a device may store at once. It is more than
	// the fullest backlog that a device can bring back from years off line.
	QuotaBurst = 128 << 10
	// QuotaPerDay is the rate at which the quota refills, in bytes a day. That is enough for 300 events
	// a year, each of them six minutes of the most restless power that a device records.
	QuotaPerDay = 8 << 10
	// ReportOverhead is charged beside a report's own bytes, for the archive's index.
	ReportOverhead = 32
	// byteInterval is the time in which a device earns one byte.
	byteInterval = 24 * time.Hour / QuotaPerDay

	// activeTimeSlack is how far a device's activations, added together, may
	// outlast the time since it was enrolled.
	activeTimeSlack = time.Minute
)

// A Account is what a shard knows of the reports that it has saved for one device.
type Account struct {
	stubs stubPlace
	// lastPart is the checksum of the last part stored, so that a resend costs no quota.
	lastPart uint32
	// highest is the highest number of any, so a report with a higher one is new.
	highest checkin.ReportNumber
	// count is the highest report number saved. It rises by at most one with each report, so that a
	// forged number cannot make it jump.
	count checkin.ReportNumber
	// quotaFull is when the device's quota will have refilled. It is on the ledger's slow clock, which
	// a wrong wall clock cannot advance.
	quotaFull unit.Instant
	// activeUntil is the shard's age at the device's enrolment, plus the length of every activation
	// saved since. It may not pass the shard's age by more than activeTimeSlack.
	activeUntil time.Duration
	// provenance says which of its stubs are believed, once it has moved.
	provenance Provenance
}

// OpenAccount returns that of a device which was enrolled when its shard had the given age.
func OpenAccount(age time.Duration) Account { return Account{activeUntil: age} }

// Count returns the highest report number that is saved.
func (f *Account) Count() checkin.ReportNumber { return f.count }

// Renew forgets how much a device has filed. A thief may have used up its bounds in its name. One that has moved may be older than
// its shard, whose age was then the given one, or less than zero.
func (f *Account) Renew(moved bool, enrolledAt time.Duration) {
	if f.quotaFull = 0; moved {
		f.activeUntil = min(0, f.activeUntil, enrolledAt)
	} else {
		f.activeUntil = 0
	}
}

// Shift moves the account's times along the slow clock and the shard's age. No two shards share those, so they count from zero during a move.
func (f *Account) Shift(slow unit.Instant, age time.Duration) {
	f.quotaFull += slow
	f.activeUntil += age
}

// holds reports whether a report is known to be saved.
func (f *Account) holds(st *StubStore, r *checkin.Report, boot checkin.Nonce) bool {
	return r.Number <= f.highest && st.holds(f.stubs, r, boot)
}

// namesakes returns the stubs that have a report's id.
func (f *Account) namesakes(st *StubStore, r *checkin.Report) []DatedStub {
	if r.Number > f.highest {
		return nil
	}
	return st.recall(f.stubs).stubs.of(r.ID())
}

// Remember notes in an account that a report has been saved.
func (st *StubStore) Remember(f *Account, r *checkin.Report) {
	if r.Number > f.count {
		f.count++
	}
	f.highest = max(f.highest, r.Number)
	st.add(&f.stubs, DatedStubOf(r))
}

// AppendAccount appends most of an account. A contact's encoding has its [Provenance] and [Account.Skipped] further on.
func (st *StubStore) AppendAccount(b []byte, f *Account) []byte {
	return wire.Uint(wire.Int(wire.Int(wire.Uint(st.append(b, f.stubs), f.count), f.quotaFull), f.activeUntil), f.lastPart)
}

// ReadAccount reads what AppendAccount wrote, and keeps its stubs.
func (st *StubStore) ReadAccount(r *wire.Reader) Account {
	return Account{
		stubs:     st.addBase(readRemembered(r)),
		count:     checkin.ReportNumber(r.Uint()),
		quotaFull: unit.Instant(r.Int()), activeUntil: time.Duration(r.Int()), lastPart: uint32(r.UpTo(math.MaxUint32)),
	}
}

// Skipped returns how far the highest number of any report is above the count.
func (f *Account) Skipped() checkin.ReportNumber { return f.highest - f.count }

// Provenance returns the account's.
func (f *Account) Provenance() Provenance { return f.provenance }

// Complete adds the two parts that ReadAccount does not read.
func (f *Account) Complete(p Provenance, skipped checkin.ReportNumber) {
	f.provenance, f.highest = p, f.count+skipped
}
