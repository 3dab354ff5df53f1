package cli

import (
	"testing"

	"prearm/api"
)

// The owner's page counts a response until its hand-back.
func TestAnActivationIsAlsoShownAsItsOwnerSeesIt(t *testing.T) {
	a := api.Activation{Duration: 30.6, Energy: 54_595, WayBack: 18, Notes: &api.Notes{WayBack: 33_605}, Baseline: -200, BaselineAge: 1.4, Solar: true}
	if got := withWayBack(a) + "; " + describeBaseline(a); got != "48.6 s, 24.5 Wh; -200 W, up to 1.4 s old, moves with the sunshine" {
		t.Error(got)
	}
}
