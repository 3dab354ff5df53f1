package device

import (
	"slices"
	"testing"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// Promise 4. A merged report is in no statement.
func TestAHomeThatIsOfflineForManyDipsKeepsAReportOfEach(t *testing.T) {
	if known.Bug(t, "B60", "it has merged some") {
		return
	}
	r := armedRig(1, plan.Curve{})
	for range 1100 {
		r.trip()
	}
	if slices.ContainsFunc(r.stored().Reports, func(report checkin.Report) bool { return report.Merged > 0 }) {
		t.Error("of 1,100 reports, it has merged some")
	}
}
