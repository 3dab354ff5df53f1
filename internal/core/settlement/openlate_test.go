package settlement

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// Promise 1 allows a second, however long the product may take.
func TestABatteryThatBeginsAfterFiveSecondsIsLateUnderFCRD(t *testing.T) {
	if known.Bug(t, "K3004", "is not called late") {
		return
	}
	report := checkin.Report{
		Curve:  plan.Curve{Shape: plan.Line, Watts: 1000, Rules: contract.FCRDUp.Rules},
		ToFull: 6 * time.Second, Power: []checkin.Breakpoint{{After: 5 * time.Second, Watts: 1000}},
	}
	r := Revision{Event: Event{Band: contract.FCRDUp.Rules.Band()}}
	if r.Due = checkin.Prompt; !r.late(&report) {
		t.Fatal("it is in time even for a product that is due at once")
	}
	if r.Due = contract.FCRDUp.FullWithin(); !r.late(&report) {
		t.Error("a battery that gave nothing for 5 s is not called late")
	}
}
