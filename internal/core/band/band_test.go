package band

import (
	"slices"
	"testing"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Most tests of the band are in settlement, which has the traces and the events that it is drawn for.

// Frequency rests between the release and the trigger, and then falls. Four seconds of the dip are not measured.
func TestAProductForARiseOnAGridOf60HzIsScoredAlike(t *testing.T) {
	mirror := func(f unit.Millihertz) unit.Millihertz { return 60_000 + plan.Nominal - f }
	var fall, rise Doubt
	for tick := range 1200 {
		f := plan.Nominal - unit.Millihertz(min(max(tick-200, 0)*10, 170)+min(max(tick-540, 0)*23, 230)-min(max(tick-800, 0)*20, 400))
		least, most := f, f
		if 640 <= tick && tick < 720 {
			least, most = 0, 1<<20
		}
		fall = Doubt{append(fall.Least, least), append(fall.Likely, f), append(fall.Most, most)}
		rise = Doubt{append(rise.Least, mirror(most)), append(rise.Likely, mirror(f)), append(rise.Most, mirror(least))}
	}
	draw := func(p product, frequency Doubt) Band {
		only := stage{duties: []duty{{product: p, share: unit.Megawatt, until: unit.LastUTC}}, until: unit.LastUTC}
		return (&event{Event{Frequency: frequency, Response: make([]unit.Watts, len(fall.Likely))}, []stage{only}}).draw()
	}
	for _, sold := range []contract.Product{contract.Static, contract.Droop} {
		p := productOf(sold)
		want := draw(p, fall)
		p.Trigger, p.Full, p.Release = mirror(p.Trigger), mirror(p.Full), mirror(p.Release)
		if got := draw(p, rise); !slices.Equal(got.Lower, want.Lower) || !slices.Equal(got.Upper, want.Upper) || slices.Max(got.Lower) == 0 {
			t.Errorf("%v has another band when it is mirrored", sold)
		}
	}
}
