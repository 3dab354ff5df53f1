package observe

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

// readNotes gives a row the baseline and the notes of its record. A statement from before an upgrade has no columns for notes.
func readNotes(row *history.Row, header, fields []string) (err error) {
	text := func(name string) string {
		if i := slices.Index(header, name); i >= 0 {
			return fields[i]
		}
		return ""
	}
	number := func(name string) float64 {
		n, failure := strconv.ParseFloat(cmp.Or(text(name), "0"), 64)
		err = errors.Join(err, failure)
		return n
	}
	caveats := strings.Fields(text("caveats"))
	row.Baseline = unit.Watts(number("baseline_w"))
	row.Notes = history.Notes{
		Given:         text("assumed_j") != "",
		CutShort:      slices.Contains(caveats, "cut_short"),
		Unsettled:     slices.Contains(caveats, "unsettled_baseline"),
		Assumed:       unit.FromJoules(number("assumed_j")),
		Unmeasured:    time.Duration(number("unmeasured_ms")) * time.Millisecond,
		WayBack:       time.Duration(number("way_back_ms")) * time.Millisecond,
		WayBackEnergy: unit.FromJoules(number("way_back_j")),
	}
	return err
}
