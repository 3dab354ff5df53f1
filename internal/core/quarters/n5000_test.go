package quarters

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/deposit"
	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// Promises 4 and 8. The second home's tally may be saved or not.
func TestOneHomesFutureTallyKeepsNoOtherFromTheExport(t *testing.T) {
	if known.Bug(t, "N5000", "the export lacks the first home's tally") {
		return
	}
	const century = 100 * 365 * 24 * time.Hour
	r := newRig(t, 1, 1, 2)
	r.runUntil(quarter)
	r.send(0, r.tally(1, 0, quarter, 3000))
	r.take(1, checkin.Request{Tallies: []checkin.Tally{r.tally(1, century, quarter, 3000)}})
	r.runUntil(4 * quarter)

	var file strings.Builder
	table, expired := NewTalliesCSV(&file), deposit.Expiry{Dated: deposit.Minute(noon.Add(time.Hour))}.Minutes()
	kept := func(key int64) bool {
		return !slices.ContainsFunc(expired, func(keys [2]int64) bool { return keys[0] <= key && key <= keys[1] })
	}
	for _, d := range r.archive {
		if deposit.HasRecords(d.Minutes) && !slices.ContainsFunc(d.Minutes, kept) && table.Write(5, d.Data) != nil {
			t.Fatal("a deposit cannot be read")
		}
	}
	if table.Close() != nil || !strings.Contains(file.String(), checkin.DeviceID(1).String()) {
		t.Errorf("the export lacks the first home's tally:\n%s", &file)
	}
}
