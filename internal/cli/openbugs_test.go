package cli

import (
	"testing"

	"prearm/api"
	"prearm/internal/sys/known"
	"prearm/protocol/contract"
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

// childrenAreTests undoes clitest.Main, under which the process that plays a marked test would be the program.
func childrenAreTests(t *testing.T) { t.Setenv("PREARM_TEST_BE_PROGRAM", "") }
