package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	// MaxUncertainty is the largest uncertainty in a report's date. A report with more, or with no date, is vague.
	MaxUncertainty = 10 * time.Second
	// maxCarry is how long a device can keep time by its own clock before its uncertainty reaches MaxUncertainty.
	maxCarry = 6 * time.Hour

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
	packer  *packer // has its reports while it grows
}

// Minute returns the number of the minute that t lies in.
func Minute(t unit.UTC) int64 { return int64(t) / 60_000 }

func (b *Deposit) add(id checkin.DeviceID, r *checkin.Report, encoded []byte, t *timeline.Timeline) {
	b.packer.add(id, encoded, len(r.Power))
	minute := Minute(r.Crossing)
	if Vague(r) || !t.Has(r.Dating.Era) {
		minute = VagueMinutes + Minute(t.Now)
	}
	b.index(minute)
}

func (b *Deposit) index(minute int64) {
	if i, found := slices.BinarySearch(b.Minutes, minute); !found {
		b.Minutes = slices.Insert(b.Minutes, i, minute)
	}
}

// bound fills in the missing bounds of a report with no date: the activation came after the device's
// enrolment, and before now.
func (s *Shard) bound(r *checkin.Report, position int) {
	if r.Crossing != 0 {
		return
	}
	if r.Dating.NotBefore.Time == 0 {
		m := s.roster.member(position)
		r.Dating.NotBefore, _ = m.Told(&s.timeline)
	}
	if r.Dating.NotAfter.Time == 0 {
		r.Dating.NotAfter = s.moment()
	}
}

// ReadDeposit calls visit for each report in a deposit's data. The report is
// reused from one call to the next.
func ReadDeposit(data []byte, visit func(checkin.DeviceID, *checkin.Report)) error {
	return readDeposit(data, func(id checkin.DeviceID, r *checkin.Report, _ []byte) { visit(id, r) })
}

// readDeposit also gives the bytes of each report.
func readDeposit(data []byte, visit func(checkin.DeviceID, *checkin.Report, []byte)) error {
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

// An ExtractWriter encodes an Extract as its deposits are read.
type ExtractWriter struct {
	query  Query
	times  *timeline.Map
	movers map[checkin.DeviceID]bool
	data   []byte
	page   Page
	// reports counts the whole ones in data, so that its reader allocates once.
	reports uint64
}

// BeginExtract returns all of the answer to q but its reports, which are in the
// archive. The query's Through must be set.
func (s *Shard) BeginExtract(q Query) Extract {
	x := Extract{Through: q.Through, Timeline: s.timeline.AsOf(q.Through), Members: s.members(q), Gaps: s.gapsBefore(q.Through)}
	if q.Movers {
		x.Stays, x.Departures, x.Repeats = s.staysAsOf(q.Through), staysThrough(s.allDepartures(), q.Through), s.repeatsAsOf(q.Through)
		x.Reports = s.remembered(q.Remembered, x.Journeys())
		movers := x.Movers()
		x.Members = slices.DeleteFunc(x.Members, func(m Member) bool { return !movers[m.ID] })
	} else if s.roster.stays != nil && q.Device == 0 {
		x.Members = slices.DeleteFunc(x.Members, func(m Member) bool { return m.ID.Shard() != s.id })
	}
	return x
}

// homeBytes is about what a member and one report take in an extract.
const homeBytes = 192

// NewExtractWriter starts the answer to q, from what [Shard.BeginExtract] returned.
func NewExtractWriter(q Query, x Extract) *ExtractWriter {
	w := &ExtractWriter{query: q, movers: x.Movers(), times: x.Timeline.Map(q.Clocks)}
	for i := range x.Members {
		x.Members[i].correct(w.times, x.Through, x.Gaps)
	}
	w.data = make([]byte, 0, len(x.Members)*homeBytes)
	w.data = wire.List(x.Timeline.AppendLearnt(x.Timeline.Append(wire.Uint(w.data, x.Through))), x.Members, appendCorrected)
	w.data = wire.List(wire.List(wire.List(w.data, x.Gaps, appendGap), x.Stays, appendStay), x.Departures, appendStay)
	w.data = wire.List(w.data, x.Repeats, appendStay)
	for _, r := range x.Reports {
		f := frame{index: r.Index, device: r.Device, report: r.Report.Append(nil)}
		w.data, w.reports = f.append(w.data), w.reports+1
	}
	return w
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (w *ExtractWriter) Minutes() [][2]int64 {
	q := &w.query
	ranges := [][2]int64{{VagueMinutes + Minute(w.times.FirstTold(q.From, 0)), math.MaxInt64}}
	for _, told := range w.times.Told(timeline.Range{From: q.From, To: q.To}, maxCarry) {
		ranges = append(ranges, [2]int64{Minute(max(told.From, 0)), Minute(told.To)})
	}
	return ranges
}

// FirstMinute returns the earliest minute, dated or vague, that was read to answer q.
func (x *Extract) FirstMinute(q Query) int64 {
	return Minute(x.Timeline.Map(q.Clocks).FirstTold(q.From, maxCarry))
}

// Add adds those of a deposit's reports that the query asks for, or returns [ErrPageFull].
func (w *ExtractWriter) Add(index uint64, deposit []byte) error {
	if err := w.page.Add(index, deposit); err != nil {
		return err
	}
	return readDeposit(deposit, func(id checkin.DeviceID, r *checkin.Report, encoded []byte) {
		wanted, undated := w.wants(id, r)
		if !wanted {
			return
		}
		if room := len(encoded) + frameBytes; cap(w.data)-len(w.data) < room { // append would copy a page five times over
			w.data = slices.Grow(w.data, max(room, len(w.data)))
		}
		f := frame{index: index, device: id, points: len(r.Power), partial: r.Partial, undated: undated, report: encoded}
		if w.data = f.append(w.data); !r.Partial {
			w.reports++
		}
	})
}

// wants reports whether the query asks for a report, and whether only a clock that nobody read can date it.
func (w *ExtractWriter) wants(id checkin.DeviceID, r *checkin.Report) (wanted, undated bool) {
	q := &w.query
	if _, listed := slices.BinarySearch(q.Homes, id); !listed && len(q.Homes) > 0 {
		return false, false
	}
	if q.Device != 0 && q.Device != id || r.Test != q.Tests || q.NoParts && r.Partial && !isWithdrawal(r) || q.Movers && !w.movers[id] {
		return false, false
	}
	// A withdrawal is in the deposit of the report's new date, whose reader may need the old one. A mover's may be dated by another shard.
	if isWithdrawal(r) || Vague(r) || q.Movers && !w.times.Has(r.Dating.Era) {
		return true, false
	}
	date := w.times.Locate(checkin.Moment{Era: r.Dating.Era, Time: r.Crossing})
	return date.Meets(timeline.Range{From: q.From, To: q.To}), date.From.Add(time.Hour) < date.To
}

// A frame is a report in an encoded extract, with what a [Pile] needs to know of it.
type frame struct {
	index            uint64
	device           checkin.DeviceID
	points           int
	partial, undated bool
	report           []byte
}

// frameBytes is more than a frame takes beside its report.
const frameBytes = 32

func (f *frame) append(b []byte) []byte {
	b = wire.Uint(wire.Fixed(wire.Uint(b, f.index), f.device), f.points)
	return wire.Bytes(wire.Flags(b, f.partial, f.undated), f.report)
}

// readFrame reads the next, unless it finds the zero that ends them.
func readFrame(r *wire.Reader) (f frame, ok bool) {
	if f.index = r.Uint(); f.index == 0 {
		return f, false
	}
	f.device, f.points = checkin.DeviceID(r.Fixed()), int(r.UpTo(checkin.MaxPoints))
	r.Flags(&f.partial, &f.undated)
	f.report = r.Bytes()
	return f, !r.Failed()
}

// Bytes returns the encoded extract.
func (w *ExtractWriter) Bytes() []byte {
	return wire.Fixed(wire.Uint(wire.Uint(w.data, 0), w.page.More), w.reports)
}

// leastFiled is fewer bytes than any report takes in an extract.
const leastFiled = 16

// DecodeExtract reads what an ExtractWriter wrote.
func DecodeExtract(data []byte) (Extract, error) {
	x, r, reports := openExtract(data)
	x.Reports = make([]Filed, 0, reports)
	x.readReports(&r)
	x.More = r.Uint()
	return x, r.End()
}

// openExtract reads as far as the reports, and returns how many whole ones there are.
func openExtract(data []byte) (x Extract, r wire.Reader, reports int) {
	end := max(len(data)-8, 0)
	r, count := wire.NewReader(data[:end]), wire.NewReader(data[end:])
	x.Through = r.Uint()
	x.Timeline.Read(&r)
	x.Timeline.ReadLearnt(&r)
	n := r.Count()
	for x.Members = slices.Grow(x.Members, min(n, MaxMembers)); n > 0 && !r.Failed(); n-- {
		x.Members = append(x.Members, readCorrected(&r))
	}
	x.Gaps, x.Stays, x.Departures = wire.ReadList(&r, readGap), wire.ReadList(&r, readStay), wire.ReadList(&r, readStay)
	x.Repeats = wire.ReadList(&r, readStay)
	return x, r, int(min(count.Fixed(), uint64(r.Len()/leastFiled)))
}

// readReports reuses the memory of any reports that lie beyond the ends of x's lists.
func (x *Extract) readReports(r *wire.Reader) {
	for f, ok := readFrame(r); ok; f, ok = readFrame(r) {
		list := &x.Reports
		if f.partial {
			list = &x.Parts
		}
		*list = slices.Grow(*list, 1)[:len(*list)+1]
		filed, report := &(*list)[len(*list)-1], wire.NewReader(f.report)
		filed.Index, filed.Device = f.index, f.device
		if filed.Report.Read(&report); report.End() != nil || filed.Report.Partial != f.partial || len(filed.Report.Power) != f.points {
			r.Fail()
		}
	}
}

// correct drops a revocation that came after the log entry through, and puts the member's times
// on the trace. Where a time is uncertain, it errs towards a longer membership.
func (m *Member) correct(times *timeline.Map, through uint64, gaps []Gap) {
	enrolled, revoked := m.Told(times.Timeline)
	m.Enrolled = times.Locate(enrolled).From
	m.EnrolledAhead = enrolled.Time - m.Enrolled
	if m.DisownedIndex > through {
		m.DisownedIndex = 0
	}
	if m.Revoked == 0 || m.RevokedIndex > through {
		m.Revoked = 0
		m.RevokedIndex = 0
		return
	}
	m.RevokedInGap = datedInGap(gaps, m.RevokedIndex, m.Revoked)
	m.Revoked = times.Locate(revoked).To
	m.RevokedAhead = revoked.Time - m.Revoked
}

// Told returns the timestamps of a member's earliest possible enrolment and of its revocation, if it has one.
func (m *Member) Told(t *timeline.Timeline) (enrolled, revoked checkin.Moment) {
	return cmp.Or(m.Earliest, checkin.Moment{Era: t.EraOf(m.Index), Time: m.Enrolled + m.EnrolledAhead}),
		checkin.Moment{Era: cmp.Or(m.revokedEra, t.EraOf(m.RevokedIndex)), Time: m.Revoked + m.RevokedAhead}
}

// Follow gives a member of an extract any revocation of the same device's in a later stay, which is in another extract.
// Its RevokedIndex then says only which of its own extract's gaps came before the revocation.
func (m *Member) Follow(own *Extract, later *Member, in *Extract) {
	if later.Revoked == 0 {
		return
	}
	_, revoked := later.Told(&in.Timeline)
	m.Revoked, m.RevokedAhead, m.revokedEra = later.Revoked, later.RevokedAhead, revoked.Era
	m.RevokedInGap = later.RevokedInGap
	m.DisownedIndex = cmp.Or(later.DisownedIndex, m.DisownedIndex)
	if m.RevokedIndex = later.RevokedIndex; in == own {
		return
	}
	made := revoked.Time
	for _, g := range in.Gaps {
		if g.After < later.RevokedIndex { // one that a restore repeats has the time of the backup
			made = max(made, g.To.Time)
		}
	}
	m.RevokedIndex = m.Index
	for _, g := range own.Gaps {
		if g.From.Time < made {
			m.RevokedIndex = g.After + 1
		}
	}
}

func appendCorrected(b []byte, m Member) []byte {
	return wire.Flags(wire.Int(wire.Int(appendMember(b, m), m.EnrolledAhead), m.RevokedAhead), m.RevokedInGap)
}

func readCorrected(r *wire.Reader) Member {
	m := readMember(r)
	m.EnrolledAhead, m.RevokedAhead = unit.UTC(r.Int()), unit.UTC(r.Int())
	r.Flags(&m.RevokedInGap)
	return m
}
