package reserve

import (
	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/protocol/unit"
)

// orderedWarnings tells of the regions that an operator has stood down, or put under test.
func orderedWarnings(config *fleet.Config, now unit.UTC) (w health.Warnings) {
	sold := config.Schedule.AsSold().At(now)
	for _, region := range config.Schedule.StoodDown {
		w.Add("stood_down", api.Notice, region, "When it should serve again, run prearm arm.", "%s is stood down, and has sold %.3f MW for now.", region, sold.Shares[region].MW())
	}
	if test := config.Test; test.Pending(now) {
		w.Add("under_test", api.Notice, test.Region, "Nothing: a real dip ends it. To end it now, run prearm prequalify stop.",
			"%s follows a test's signal from %v to %v.", test.Region, test.Start, test.End)
	}
	return w
}
