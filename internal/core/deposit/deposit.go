// Package deposit is what one log entry adds to a shard's archive, with the keys by which it is found again and expires.
// Most deposits are of reports. Every replica makes its own, and they must be the same to the byte.
package deposit

import (
	"bytes"
	"slices"
	"time"

	"prearm/internal/core/logbook"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// MaxUncertainty is the largest uncertainty in a report's date. A report with more, or with no date, is vague.
	MaxUncertainty = 10 * time.Second
	// MaxCarry is how long a device can keep time by its own clock before its uncertainty reaches MaxUncertainty.
	MaxCarry = 6 * time.Hour

	// VagueMinutes is added to the minute in which a vague report was saved, to
	// index it. Such a report may be of any event before then.
	VagueMinutes = 1 << 40
)

// Vague reports whether a report's date is too poor to look it up by.
func Vague(r *checkin.Report) bool { return r.Crossing == 0 || r.Dating.Uncertainty > MaxUncertainty }

// A Deposit is the reports that one log entry saved. They are archived together,
// which makes a storm a few hundred writes instead of one for each device. An entry that saved none may deposit tallies.
type Deposit struct {
	Data []byte
	// Minutes are the deposit's keys in the archive's index: the minute of each report's crossing, as
	// its device dated it. A report that is vague, or dated in an era that a restore has lost, has the
	// minute of saving plus VagueMinutes instead. Once a shard has had a restore or a loss, the minute of saving is a key too.
	Minutes []int64
}

// Minute returns the number of the minute that t lies in.
func Minute(t unit.UTC) int64 { return int64(t) / 60_000 }

// Index adds a key.
func (b *Deposit) Index(minute int64) {
	if i, found := slices.BinarySearch(b.Minutes, minute); !found {
		b.Minutes = slices.Insert(b.Minutes, i, minute)
	}
}

// OutlastExports keeps a deposit that is exported from an earlier export's [Expiry], which must not reach one that it never
// held. After a loss it could: the export may have counted a forgotten entry with this one's number.
func (b *Deposit) OutlastExports(log *logbook.Book) {
	switch {
	case !log.HasLost() || len(b.Minutes) == 0:
	case HasRecords(b.Minutes):
		b.Index(RecordMinutes + Minute(plan.QuarterOf(log.Recovered())))
	case b.Minutes[0] >= 0:
		b.Index(Minute(log.Now))
	}
}

// A Writer makes one deposit of reports after another, and reuses its memory.
type Writer struct {
	packer packer
	keys   Deposit
}

// Reset begins a deposit.
func (w *Writer) Reset() {
	w.packer.reset()
	w.keys = Deposit{}
}

// Add takes a report, and its encoding.
func (w *Writer) Add(id checkin.DeviceID, r *checkin.Report, encoded []byte, log *logbook.Book) {
	w.packer.add(id, encoded, len(r.Power))
	minute := Minute(r.Crossing)
	if Vague(r) || !log.Has(r.Dating.Era) {
		minute = VagueMinutes + Minute(log.Now)
	}
	w.keys.Index(minute)
	w.keys.OutlastExports(log)
}

// Deposit returns what has been added.
func (w *Writer) Deposit() Deposit { return Deposit{Data: w.packer.deposit(), Minutes: w.keys.Minutes} }

// Read calls visit for each report in a deposit's data. The report is
// reused from one call to the next.
func Read(data []byte, visit func(checkin.DeviceID, *checkin.Report)) error {
	return ReadEncoded(data, func(id checkin.DeviceID, r *checkin.Report, _ []byte) { visit(id, r) })
}

// ReadEncoded also gives the bytes of each report.
func ReadEncoded(data []byte, visit func(checkin.DeviceID, *checkin.Report, []byte)) error {
	if !HasReports(data) {
		return nil
	}
	data, err := unpackDeposit(data)
	if err != nil {
		return err
	}
	var report checkin.Report
	r := wire.NewReader(data)
	for r.More() {
		id := checkin.DeviceID(r.Fixed())
		start := len(data) - r.Len()
		report.Read(&r)
		if !r.Failed() {
			visit(id, &report, data[start:len(data)-r.Len()])
		}
	}
	return r.End()
}

// A deposit that has no reports may have tallies of what homes held or offered. Those have keys of their own, below zero.
const (
	// TalliesMark begins a deposit of tallies. It is that of a packed deposit with no reports.
	TalliesMark = packedMark + "\x00"
	// OffersMark begins a deposit of offers. It is that of a deposit with no tallies.
	OffersMark = TalliesMark + "\x00"
	// TallyMinutes is added to the minute in which a tally's hour of UTC began, to index it.
	TallyMinutes = -1 << 40
	// OfferMinutes takes the place of TallyMinutes, for offers.
	OfferMinutes = 2 * TallyMinutes
	// RecordMinutes, LogMinutes and WeightMinutes do so for a continuous product's books, whose deposits begin with TalliesMark too.
	RecordMinutes, LogMinutes, WeightMinutes = 3 * TallyMinutes, 4 * TallyMinutes, 5 * TallyMinutes
	// TalliesKept is how much longer than reports they are kept, at least: 13 months, besides the one that is running.
	TalliesKept = 14 * 31 * 24 * time.Hour
)

// HasReports reports whether a deposit is of reports, and not of tallies.
func HasReports(deposit []byte) bool { return !bytes.HasPrefix(deposit, []byte(TalliesMark)) }

// HasRecords reports whether a deposit with the given keys has a continuous product's tallies, which are exported as reports are.
func HasRecords(minutes []int64) bool {
	return len(minutes) > 0 && RecordMinutes <= minutes[0] && minutes[0] < OfferMinutes
}
