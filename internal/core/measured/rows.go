package measured

import (
	"encoding/csv"
	"io"
	"strconv"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Rows returns one region's rows, from a whole second on, with the meter's frequency and its sales, and no power yet.
func Rows(from unit.UTC, frequency []unit.Millihertz, sold contract.ContinuousSales) []Row {
	rows := make([]Row, len(frequency))
	for i := range rows {
		at := from + 1000*unit.UTC(i)
		for len(sold) > 0 && sold[0].To <= at {
			sold = sold[1:]
		}
		if rows[i].Frequency = frequency[i]; len(sold) > 0 && sold[0].From <= at {
			rows[i].Sold = sold[0].Share
		}
	}
	return rows
}

// Join adds another region's rows to a group's, which may have none yet. Cover moves power between them, so only the sum can be scored.
func Join(group, region []Row) []Row {
	if group == nil {
		group = make([]Row, len(region))
	}
	for i, r := range region {
		g := &group[i]
		g.Add(r.Second)
		g.Unknown, g.Frequency, g.Sold = g.Unknown || r.Unknown, r.Frequency, g.Sold+r.Sold
	}
	return group
}

// A NordicFile is a log in the Nordic operators' columns. Powers are in megawatts, export is positive, and a gap's cells are empty.
type NordicFile struct{ out *csv.Writer }

// NewNordicFile begins one.
func NewNordicFile(w io.Writer) NordicFile {
	f := NordicFile{csv.NewWriter(w)}
	f.out.UseCRLF = true
	_ = f.out.Write([]string{"DateTime", "InsAcPow", "GridFreq", "CalcBaseline", "Cap_Fcrn", "ContStatus_Fcrn", "Activated_Fcrn"}) // a failure shows in Write
	return f
}

// Write adds rows, the first of which is at a time.
func (f NordicFile) Write(from unit.UTC, rows []Row) error {
	mw := func(w unit.Watts, known bool) string {
		if !known {
			return ""
		}
		return strconv.FormatFloat(w.MW(), 'f', 6, 64)
	}
	for i, r := range rows {
		var hz, status string
		if r.Frequency != 0 {
			hz = strconv.FormatFloat(r.Frequency.Hz(), 'f', 3, 64)
		}
		if !r.Unknown {
			status = strconv.Itoa(int(min(r.Armed, 1)))
		}
		at := (from + 1000*unit.UTC(i)).Time().UTC().Format("20060102T150405.000")
		_ = f.out.Write([]string{at, mw(-r.Draw, !r.Gap()), hz, mw(-r.Baseline, !r.Gap()), mw(r.Armed, !r.Unknown), status, mw(r.Delivered(), !r.Gap())})
	}
	f.out.Flush()
	return f.out.Error()
}
