package extract

import (
	"math"
	"slices"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/filing"
	"prearm/internal/core/logbook"
	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/wire"
)

// An Writer encodes an Extract as its deposits are read.
type Writer struct {
	query  Query
	times  *timeline.Map
	movers map[checkin.DeviceID]bool
	data   []byte
	page   deposit.Page
	// reports counts the whole ones in data, so that its reader allocates once.
	reports uint64
}

// homeBytes is about what a member and one report take in an extract.
const homeBytes = 192

// NewWriter starts the answer to q, from all of it but the reports that are in the archive.
func NewWriter(q Query, x Extract) *Writer {
	w := &Writer{query: q, movers: x.Movers(), times: x.Timeline.Map(q.Clocks)}
	for i := range x.Members {
		x.Members[i].Correct(w.times, x.Through, x.Lost)
	}
	w.data = make([]byte, 0, len(x.Members)*homeBytes)
	w.data = wire.List(x.Timeline.AppendLearnt(x.Timeline.Append(wire.Uint(w.data, x.Through))), x.Members, roster.AppendCorrected)
	w.data = wire.List(wire.List(wire.List(w.data, x.Lost, logbook.AppendLostTime), x.Stays, moves.AppendStay), x.Departures, moves.AppendStay)
	w.data = wire.List(w.data, x.Repeats, moves.AppendStay)
	for _, r := range x.Reports {
		f := frame{index: r.Index, device: r.Device, report: r.Report.Append(nil)}
		w.data, w.reports = f.append(w.data), w.reports+1
	}
	return w
}

// Minutes returns the ranges of the archive's index, both ends included, that hold the deposits to pass to Add.
func (w *Writer) Minutes() [][2]int64 {
	q := &w.query
	ranges := [][2]int64{{deposit.VagueMinutes + deposit.Minute(w.times.FirstTold(q.From, 0)), math.MaxInt64}}
	for _, told := range w.times.Told(timeline.Range{From: q.From, To: q.To}, deposit.MaxCarry) {
		ranges = append(ranges, [2]int64{deposit.Minute(max(told.From, 0)), deposit.Minute(told.To)})
	}
	return ranges
}

// Add adds those of a deposit's reports that the query asks for, or returns [deposit.ErrPageFull].
func (w *Writer) Add(index uint64, data []byte) error {
	if err := w.page.Add(index, data); err != nil {
		return err
	}
	return deposit.ReadEncoded(data, func(id checkin.DeviceID, r *checkin.Report, encoded []byte) {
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
func (w *Writer) wants(id checkin.DeviceID, r *checkin.Report) (wanted, undated bool) {
	q := &w.query
	if _, listed := slices.BinarySearch(q.Homes, id); !listed && len(q.Homes) > 0 {
		return false, false
	}
	if q.Device != 0 && q.Device != id || r.Test != q.Tests || q.NoParts && r.Partial && !filing.IsWithdrawal(r) || q.Movers && !w.movers[id] {
		return false, false
	}
	// A withdrawal is in the deposit of the report's new date, whose reader may need the old one. A mover's may be dated by another shard.
	if filing.IsWithdrawal(r) || deposit.Vague(r) || q.Movers && !w.times.Has(r.Dating.Era) {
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
func (w *Writer) Bytes() []byte {
	return wire.Fixed(wire.Uint(wire.Uint(w.data, 0), w.page.More), w.reports)
}

// leastFiled is fewer bytes than any report takes in an extract.
const leastFiled = 16

// DecodeExtract reads what an ExtractWriter wrote.
func DecodeExtract(data []byte) (Extract, error) {
	x, r, reports := openExtract(data)
	x.Reports = make([]filing.Filed, 0, reports)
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
	for x.Members = slices.Grow(x.Members, min(n, roster.MaxMembers)); n > 0 && !r.Failed(); n-- {
		x.Members = append(x.Members, roster.ReadCorrected(&r))
	}
	x.Lost, x.Stays, x.Departures = wire.ReadList(&r, logbook.ReadLostTime), wire.ReadList(&r, moves.ReadStay), wire.ReadList(&r, moves.ReadStay)
	x.Repeats = wire.ReadList(&r, moves.ReadStay)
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
