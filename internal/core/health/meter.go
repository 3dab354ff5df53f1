package health

import (
	"time"

	"prearm/api"
	"prearm/internal/core/fleet"
	"prearm/protocol/unit"
)

// meterSilence is how old the meter's newest reading may be before there is a warning.
const meterSilence = 30 * time.Second

// OfMeter warns if a dip now would not become an event. err says why the meter's state is not known.
func OfMeter(meter fleet.MeterState, err error, now unit.UTC) (w Warnings) {
	if meter.HoldsRefused {
		w.Add("meter_dip_refused", api.Degraded, "", "Look in refused/ in the meter's state folder. Check each recording's times, give it to prearm meter import, and delete it.",
			"The reference meter holds a dip that could not be dated, so it may have no event.")
	}
	if meter.Denied != 0 {
		w.Add("meter_dip_denied", api.Degraded, "", "Check the meter, and replace its token if that may be stolen. Then run prearm meter erase for that time, or prearm meter import if the dip was real.",
			"The reference meter posted a dip at %v, when most homes saw none, so it is no event.", meter.Denied)
	}
	switch {
	case err != nil:
		w.Add("meter_unknown", api.Degraded, "", "Ask again, or ask another node.", "This node could not learn whether the reference meter posts: %v.", err)
	case now.Sub(meter.Newest) <= meterSilence:
	case meter.ImportsOnly:
		w.Add("meter_silent", api.Notice, "", "Import a recording of every dip. If there is a live meter, start it, and run prearm clock trust meter.",
			"The cluster has been told that there is no live meter, so it records no event by itself, and nothing checks the clocks by which blocks begin.")
	default:
		w.Add("meter_silent", api.Degraded, "", "Start prearm-agent meter, and fill the gap with prearm meter import. If you only import recordings, say so with prearm clock trust wall.",
			"The reference meter has no reading from the last %v, so no event is being recorded.", meterSilence)
	}
	return w
}
