package health

import (
	"time"

	"prearm/api"
	"prearm/internal/core/measured"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// leastScored is long enough that the start of a sale, when homes are still taking their shares, raises no alarm by itself.
const leastScored = 5 * time.Minute

// OfLine warns if a group of regions has not followed a continuous product's line of late, or if that cannot be told.
func OfLine(product plan.ContinuousProduct, group string, recent measured.Score) (w Warnings) {
	who := "The fleet"
	if group != "" {
		who = "The group " + group
	}
	switch part, known := recent.ErrorPart(); {
	case time.Duration(recent.Seconds)*time.Second < leastScored:
		return nil
	case !known:
		w.Add("line_unscored", api.Degraded, "", "See that the reference meter posts, and that homes are in reach. prearm quarters log shows which has the gaps.",
			"%s cannot be scored for %v, since the log or the meter has a gap in most of the last quarter-hour.", who, product)
	case recent.Strays():
		w.Add("line_strayed", api.Critical, "", "See in prearm status that enough is armed. If it is, look in prearm quarters records for homes with a large error, and suspend them.",
			"%s has strayed from the line of %v by %.0f%% of its sale in the last quarter-hour, and %d%% is allowed.", who, product, 100*part, contract.TolerancePercent)
	default:
		return nil
	}
	w.About(group)
	return w
}
