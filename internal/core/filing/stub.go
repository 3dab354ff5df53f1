package filing

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// A shard remembers a stub of each of a device's last few reports, and a fingerprint of as many before those as
// the device has receipts. An older report that comes again is stored again, and readers skip the copy.
const (
	maxStubs        = checkin.MaxReports
	maxFingerprints = 42
)

// leastRedating is how far two dates of a report may miss each other, and still be taken for the same.
const leastRedating = 500 * time.Millisecond

// A Stub is what a shard remembers of a saved report. A copy has the same, though it may have other dates, or only its
// mean power. The ID alone will not do, since a thief can file a report under a number that its home has yet to use.
type Stub struct {
	id       checkin.ReportID
	duration time.Duration
	energy   unit.Millijoules
}

// StubOf returns a report's.
func StubOf(r *checkin.Report) Stub { return Stub{r.ID(), r.Duration, r.Energy} }

// A DatedStub has the date with which its report was saved.
type DatedStub struct {
	Stub
	Date checkin.Date
}

// Covers reports whether r adds nothing to the saved report: it is a copy with no new date, or a checkpoint of the
// same activation that an old disk has brought back.
func (s DatedStub) Covers(r *checkin.Report) bool {
	if s.Stub == StubOf(r) {
		return !s.redatedBy(r)
	}
	// A checkpoint counts ahead, so it may have a little more energy than the finished report.
	return s.id == r.ID() && r.EarlyEnd && r.Duration <= s.duration && r.Energy-r.MostAhead() <= s.energy && beganAt(r, s.Date)
}

// beganAt reports whether a checkpoint may have the crossing of a saved report. A thief cannot know when a later dip
// will be. Nor does a vague date help it, since a report is dated no worse than its checkpoint.
func beganAt(checkpoint *checkin.Report, saved checkin.Date) bool {
	fits := func(d checkin.Date) bool {
		return d.Time.Sub(saved.Time).Abs() <= d.Uncertainty+min(d.Uncertainty, saved.Uncertainty)+leastRedating
	}
	return checkpoint.Crossing == 0 || fits(checkpoint.Date()) || slices.ContainsFunc(checkpoint.Dating.Others, fits)
}

// redatedBy reports whether r is the same activation, with no date that fits the saved one. A home
// sends such a report when it finds that a stolen node told it a wrong time (promise 10). It has then dropped its other dates.
// If they are full instead, the saved date was only crowded out, which a thief can bring about by naming eras (promise 9).
func (s DatedStub) redatedBy(r *checkin.Report) bool {
	fits := func(d checkin.Date) bool {
		return d.Time.Sub(s.Date.Time).Abs() <= d.Uncertainty+s.Date.Uncertainty+leastRedating
	}
	dated := s.Date.Time != 0 && r.Crossing != 0 && len(r.Dating.Others) < checkin.MaxOtherDates
	return dated && s.Stub == StubOf(r) && !fits(r.Date()) && !slices.ContainsFunc(r.Dating.Others, fits)
}

// DatedStubOf returns a report's.
func DatedStubOf(r *checkin.Report) DatedStub { return DatedStub{StubOf(r), r.Date()} }

// Redates reports whether r is an earlier report again, with a date that contradicts it. A reader must take only one.
func Redates(r, earlier *checkin.Report) bool { return DatedStubOf(earlier).redatedBy(r) }

// Fingerprint tells apart those of a device's reports that a reader takes, even if they have one number.
func Fingerprint(r *checkin.Report) uint64 { return StubOf(r).fingerprint() }

// fingerprint is a hash that no thief can match with another stub.
func (s Stub) fingerprint() uint64 {
	sum := sha256.Sum256(appendStub(make([]byte, 0, 4*binary.MaxVarintLen64), s))
	return binary.BigEndian.Uint64(sum[:])
}

// Repeats reports whether a reader is to skip r, given a report that was saved earlier.
// It also knows a checkpoint by its baseline, since an activation's energy can fall.
func Repeats(r, earlier *checkin.Report) bool {
	checkpoint := r.ID() == earlier.ID() && r.EarlyEnd && r.Duration < earlier.Duration && r.Baseline == earlier.Baseline
	fits := func(saved checkin.Date) bool { return beganAt(r, saved) }
	return DatedStubOf(earlier).Covers(r) || checkpoint && (fits(earlier.Date()) || slices.ContainsFunc(earlier.Dating.Others, fits))
}

func appendStub(b []byte, s Stub) []byte {
	return wire.Int(wire.Millis(appendReportID(b, s.id), s.duration), s.energy)
}

func readStub(r *wire.Reader) Stub {
	id := checkin.ReportID{Nonce: checkin.Nonce(r.UpTo(math.MaxUint32)), Number: checkin.ReportNumber(r.Uint())}
	return Stub{id: id, duration: r.Millis(), energy: unit.Millijoules(r.Int())}
}

func appendDatedStub(b []byte, s DatedStub) []byte {
	return wire.Millis(s.Date.Append(appendStub(b, s.Stub)), s.Date.Uncertainty)
}

func readDatedStub(r *wire.Reader) DatedStub {
	// A report may state ten times the uncertainty that r.Millis would take.
	return DatedStub{readStub(r), checkin.Date{Moment: checkin.ReadMoment(r), Uncertainty: time.Duration(r.Uint()) * time.Millisecond}}
}
