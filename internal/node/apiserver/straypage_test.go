package apiserver

import (
	"testing"

	"prearm/internal/core/filing"
	"prearm/protocol/checkin"
)

// A liar gives its reports one number, and a busy leader saves them in one log entry.
func TestPagesOfStraysListReportsThatShareANumberAndAnEntry(t *testing.T) {
	reports := []checkin.Report{{Number: 1, Energy: 5}, {Number: 1, Energy: 6}, {Number: 1, Energy: 6, Nonce: 2}}
	listed := map[checkin.ReportNumber]int{}
	for page := (strayPage{More: true}); page.More; page.After = page.Found[0].Key {
		page = strayPage{After: page.After, Limit: 1}
		for i, r := range reports {
			s := stray{Key: strayKeyOf(&filing.Filed{Device: 7, Index: 9, Report: r})}
			s.Activation.Number = checkin.ReportNumber(i)
			page.add(s)
		}
		if page.trim(); len(page.Found) == 0 {
			break
		}
		listed[page.Found[0].Activation.Number]++
	}
	for i := range reports {
		if times := listed[checkin.ReportNumber(i)]; times != 1 {
			t.Errorf("report %d is on %d pages", i, times)
		}
	}
}
