package cli

import (
	"testing"

	"prearm/api"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Line 255. The region's batteries can give 640 kW for 30 s, but have the charge for only 576 kW for half an hour.
func TestALongerProductIsNotOversold(t *testing.T) {
	childrenAreTests(t)
	if known.Bug(t, "B751", "may be sold") {
		return
	}
	r := api.Region{Product: contract.NordicFFR, Reserve: api.Reserve{Offered: 640_000}}
	if offer := r.OfferFor(contract.GBStaticFFR); offer > 576_000 {
		t.Errorf("%d W may be sold with no question", offer)
	}
}

// Line 346.
func TestAFileVouchesForNoProductThatItLeavesOut(t *testing.T) {
	childrenAreTests(t)
	if known.Bug(t, "B621", "vouches for the restored product") {
		return
	}
	restored := api.Contract{Product: contract.Droop, Shares: map[string]unit.Watts{"north": 7}}
	if !omitsShares([]byte("shares_mw: {north: 1}"), restored) {
		t.Error("a file of shares alone vouches for the restored product")
	}
}

// childrenAreTests undoes clitest.Main, under which the process that plays a marked test would be the program.
func childrenAreTests(t *testing.T) { t.Setenv("PREARM_TEST_BE_PROGRAM", "") }
