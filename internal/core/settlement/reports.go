package settlement

import (
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io"

	"prearm/internal/core/deposit"
	"prearm/protocol/checkin"
)

// ReportsCSV writes saved reports as they are stored, so that none is lost when they are deleted.
type ReportsCSV struct{ out *csv.Writer }

// NewReportsCSV starts a file. Its last column is the whole report, in the protocol's encoding.
func NewReportsCSV(w io.Writer) ReportsCSV {
	t := ReportsCSV{csv.NewWriter(w)}
	_ = t.out.Write([]string{"log_entry", "device", "number", "crossing", "duration_ms", "energy_j", "report_base64"}) // a failure shows in Close
	return t
}

// Write adds the reports of one deposit.
func (t ReportsCSV) Write(index uint64, data []byte) error {
	err := deposit.Read(data, func(id checkin.DeviceID, r *checkin.Report) {
		crossing := ""
		if r.Crossing != 0 {
			crossing = r.Crossing.String()
		}
		_ = t.out.Write([]string{
			fmt.Sprint(index), id.String(), fmt.Sprint(uint64(r.Number)), crossing, fmt.Sprint(r.Duration.Milliseconds()), r.Energy.String(),
			base64.StdEncoding.EncodeToString(r.Append(nil)),
		})
	})
	if err != nil {
		return err
	}
	return t.out.Error()
}

// Close ends the file. It does not close what the file is written to.
func (t ReportsCSV) Close() error {
	t.out.Flush()
	return t.out.Error()
}
