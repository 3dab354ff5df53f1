package settlement

import (
	"testing"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// B271. The first report of each case has only a later bound, as after a restart of the meter and of every node.
func TestAWellDatedReportShowsHowFarASensorIsOut(t *testing.T) {
	first, deeper, later := square{100, 6, 49.6}, square{200, 6, 49.54}, square{300, 12, 49.6}
	around := surroundingsOf(first, deeper, later)
	out := func(r checkin.Report, by unit.Millihertz) checkin.Report {
		r.Depth += by
		return r
	}
	cut := func(r *checkin.Report) { r.Duration, r.EarlyEnd, r.PowerLost = seconds(1.4), true, true }
	loose, dated := first.between(1, 150), later.dated(later.at, 0.05)
	for name, c := range map[string]struct {
		report, other checkin.Report
		want          EventID
	}{
		"it reads low":                   {out(loose, 55), out(dated, 55), 1},
		"it reads high":                  {out(loose, -150), out(dated, -150), 1},
		"it reads low, and lost power":   {changed(out(loose, 55), cut), out(dated, 55), 1},
		"it was still sound":             {loose, out(dated, 55), 1},
		"as read, it fits another event": {out(first.between(1, 250), 55), out(dated, 55), 0},
		"the other shows it to be sound": {out(loose, 55), dated, 0},
		"the other has a loose date too": {out(loose, 55), out(later.between(250, 350), 55), 0},
		"the other is of a stuck sensor": {out(loose, 55), out(square{0, 40, 49.6}.dated(later.at, 0.05), 55), 0},
		"the other is a part of a dip":   {out(loose, -150), changed(out(dated, -150), cut), 0},
		"a far deeper false trip":        {out(loose, 600), out(dated, 55), 0},
		"a trip that the error caused":   {out(loose, -190), out(dated, 55), 0},
	} {
		if p := place(around, c.report, c.other)[0]; p.Event != c.want {
			t.Errorf("%s: it is placed in event %d, not %d, with the options %v", name, p.Event, c.want, p.options)
		}
	}
}
