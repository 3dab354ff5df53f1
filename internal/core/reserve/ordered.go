package reserve

import (
	"slices"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/protocol/unit"
)

// stoodDownSale returns what a region has sold for now, and is not asked for because it is stood down.
func stoodDownSale(config *fleet.Config, region string, now unit.UTC) unit.Watts {
	if !slices.Contains(config.Schedule.StoodDown, region) {
		return 0
	}
	return max(config.Schedule.AsSold().At(now).Shares[region]-config.Rollout.Due.Shares[region], 0)
}

// warnOfStandDown is more than a notice if the region has sold anything, however small a part of the fleet's sales that is.
func warnOfStandDown(w *health.Warnings, r api.Region) {
	switch {
	case r.StoodDownSales > 0:
		w.Add("stood_down", api.Degraded, r.Name, "When it should serve again, run prearm arm. If the buyer releases you, book 0 MW for it.",
			"%s is stood down, and will not deliver the %.3f MW that it has sold for now.", r.Name, r.StoodDownSales.MW())
	case r.StoodDown:
		w.Add("stood_down", api.Notice, r.Name, "When it should serve again, run prearm arm.", "%s is stood down, and has sold nothing for now.", r.Name)
	}
}

// testWarnings tells of a region that an operator has put under test.
func testWarnings(config *fleet.Config, now unit.UTC) (w health.Warnings) {
	if test := config.Test; test.Pending(now) {
		w.Add("under_test", api.Notice, test.Region, "Nothing: a real dip ends it. To end it now, run prearm prequalify stop.",
			"%s follows a test's signal from %v to %v.", test.Region, test.Start, test.End)
	}
	return w
}
