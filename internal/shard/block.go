package shard

import (
	"slices"

	"prearm/internal/checkin"
	"prearm/internal/unit"
	"prearm/internal/wire"
)

// A Block is the reports that one log entry saved. They are archived together,
// which makes a storm a few hundred writes instead of one for each device.
type Block struct {
	Data []byte
	// Minutes are those in which the reports' crossings lie.
	Minutes []int64
}

// Minute returns the number of the minute that t lies in.
func Minute(t unit.UTC) int64 { return int64(t) / 60_000 }

func (b *Block) add(id checkin.DeviceID, r *checkin.Report, encoded []byte) {
	b.Data = append(wire.Fixed(b.Data, id), encoded...)
	if i, found := slices.BinarySearch(b.Minutes, Minute(r.Crossing)); !found {
		b.Minutes = slices.Insert(b.Minutes, i, Minute(r.Crossing))
	}
}

// ReadBlock calls visit for each report in a block's data. The report is
// reused from one call to the next.
func ReadBlock(data []byte, visit func(checkin.DeviceID, *checkin.Report)) error {
	var report checkin.Report
	r := wire.NewReader(data)
	for r.More() {
		id := checkin.DeviceID(r.Fixed())
		if report.Read(&r); !r.Failed() {
			visit(id, &report)
		}
	}
	return r.End()
}

// An ExtractWriter encodes an Extract as its blocks are read.
type ExtractWriter struct {
	query Query
	data  []byte
}

// NewExtractWriter starts the answer to q, from what [Shard.Members] returned.
func NewExtractWriter(q Query, members []Member) *ExtractWriter {
	return &ExtractWriter{query: q, data: wire.List(wire.Uint(nil, q.Through), members, appendMember)}
}

// Add adds those of a block's reports that the query asks for.
func (w *ExtractWriter) Add(index uint64, block []byte) error {
	q := w.query
	return ReadBlock(block, func(id checkin.DeviceID, r *checkin.Report) {
		if q.From <= r.Crossing && r.Crossing <= q.To && (q.Device == 0 || q.Device == id) {
			w.data = r.Append(wire.Fixed(wire.Uint(w.data, index), id))
		}
	})
}

// Bytes returns the encoded extract.
func (w *ExtractWriter) Bytes() []byte { return w.data }

// DecodeExtract reads what an ExtractWriter wrote.
func DecodeExtract(data []byte) (Extract, error) {
	r := wire.NewReader(data)
	x := Extract{Through: r.Uint(), Members: wire.ReadList(&r, readMember)}
	x.Reports = make([]Filed, 0, len(x.Members))
	for r.More() {
		f := Filed{Index: r.Uint(), Device: checkin.DeviceID(r.Fixed())}
		f.Report.Read(&r)
		x.Reports = append(x.Reports, f)
	}
	return x, r.End()
}
