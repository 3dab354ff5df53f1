package quarters

import (
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/core/tally"
	"prearm/protocol/checkin"
)

// MeansHeadings name a tally's figures, in the order of [checkin.Means.Each].
var MeansHeadings = []string{"offered_w", "held_w", "owed_up_w", "owed_down_w", "up_w", "down_w", "error_w", "baseline_w"}

// A TalliesCSV has tallies as they are stored, by the cluster's time and with any copies, so that none is lost when they are deleted.
type TalliesCSV struct{ out *csv.Writer }

// NewTalliesCSV starts a file.
func NewTalliesCSV(w io.Writer) TalliesCSV {
	f := TalliesCSV{csv.NewWriter(w)}
	_ = f.out.Write(append([]string{"log_entry", "device", "number", "era", "from", "length_s", "unmeasured_s"}, MeansHeadings...)) // a failure shows in Close
	return f
}

// Write adds the tallies of one deposit that has them.
func (f TalliesCSV) Write(index uint64, data []byte) error {
	page, _, err := readRecords(data)
	return cmp.Or(err, tally.ReadPage(page, func(id checkin.DeviceID, t checkin.Tally) {
		cells := []string{strconv.FormatUint(index, 10), id.String(), whole(t.Number), whole(t.From.Era), t.From.Time.String(), whole(t.Length / time.Second), whole(t.Unmeasured / time.Second)}
		_ = f.out.Write(AppendMeans(cells, t.Means))
	}), f.out.Error())
}

// Unfiled returns the tallies that are not yet in the history, as a deposit for [TalliesCSV.Write], or nil.
func (b *Book) Unfiled() []byte {
	if len(b.page.Data) == 0 {
		return nil
	}
	return appendRecords([]byte(deposit.TalliesMark), b.page, nil)
}

// Close ends the file. It does not close what the file is written to.
func (f TalliesCSV) Close() error {
	f.out.Flush()
	return f.out.Error()
}

// AppendMeans appends the cells that MeansHeadings name.
func AppendMeans(cells []string, m checkin.Means) []string {
	for _, w := range m.Each() {
		cells = append(cells, whole(*w))
	}
	return cells
}

func whole[T ~int64 | ~uint32](n T) string { return strconv.FormatInt(int64(n), 10) }
