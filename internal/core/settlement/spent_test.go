package settlement

import (
	"testing"

	"pgregory.net/rapid"

	"prearm/protocol/contract"
)

// touchThenFall touches 49.708 Hz from 11 s, rests, and falls through 49.7 Hz 0.23 s after the given second.
func touchThenFall(rest, s float64) Trace {
	return corners(0, 50, 10, 50, 11, 49.708, 12, 49.708, 13, rest, s, rest, s+1, 49.6, s+10, 49.6, s+11, 50, s+2000, 50)
}

// A sensor that reads 10 mHz low responds from 11 s to 41 s, and any other from 50 s.
func TestEveryHomeOwesOneResponseAfterATouchOfTheTrigger(t *testing.T) {
	checkPay(t, selling(contract.NordicFFR), contract.NordicFFR, touchThenFall(49.73, 50), map[string]payCase{
		"from the touch":                {[]float64{11.3, 100, 41.3, 0}, 1},
		"from the fall":                 {[]float64{50.6, 100, 80.6, 0}, 1},
		"some from each":                {[]float64{11.3, 30, 41.3, 0, 50.6, 68, 80.6, 0}, 1},
		"nothing at all":                {nil, 0},
		"a tenth from each":             {[]float64{11.3, 10, 41.3, 0, 50.6, 10, 80.6, 0}, 0},
		"the two are short together":    {[]float64{11.3, 30, 41.3, 0, 50.6, 60, 80.6, 0}, 0},
		"too briefly from the touch":    {[]float64{11.3, 100, 35, 0}, 0},
		"too briefly from the fall":     {[]float64{50.6, 100, 75, 0}, 0},
		"late after the fall":           {[]float64{53, 100, 83, 0}, 0},
		"half, with no second crossing": {[]float64{11.3, 50, 60, 0}, 0},
	})
	checkPay(t, selling(contract.NordicFFR), contract.NordicFFR, touchThenFall(49.73, 30), map[string]payCase{
		"half from each":         {[]float64{11.3, 50, 30.6, 100, 41.3, 50, 60.6, 0}, 1},
		"the second half is cut": {[]float64{11.3, 50, 30.6, 100, 41.3, 0}, 0},
	})
	checkPay(t, selling(contract.GBStaticFFR), contract.GBStaticFFR, touchThenFall(49.73, 1900), map[string]payCase{
		"half from each": {[]float64{11.3, 50, 1811.3, 0, 1900.6, 50, 3700.6, 0}, 1},
		"only one half":  {[]float64{11.3, 50, 1811.3, 0}, 0},
	})
}

// The sustain time is 15 minutes.
func TestAStaticShareIsOwedAfterATouchAndASustainTime(t *testing.T) {
	trace := corners(0, 50, 10, 50, 11, 49.808, 12, 49.808, 13, 49.83, 1000, 49.83, 1001, 49.6, 1010, 49.6, 1011, 50, 1200, 50)
	checkPay(t, selling(contract.Static), contract.Static, trace, map[string]payCase{
		"some from each": {[]float64{11.3, 20, 911.3, 0, 1000.5, 80}, 1},
		"short":          {[]float64{11.3, 20, 911.3, 0, 1000.5, 70}, 0},
		"nothing at all": {nil, 0},
	})
}

// The first event's responses end at 41 s, when the second has passed the release, so those homes owe no other.
func TestAnEarlierEventsNearMissExcusesOnlyWhatItBegan(t *testing.T) {
	trace := corners(0, 50, 10, 50, 11, 49.704, 13, 49.704, 14, 50, 39.7, 50, 40.7, 49.6, 50, 49.6, 51, 50, 200, 50)
	checkPay(t, selling(contract.NordicFFR), contract.NordicFFR, trace, map[string]payCase{
		"from the near miss": {[]float64{11.3, 100, 41.3, 0}, 1},
		"half from each":     {[]float64{11.3, 50, 40.8, 100, 41.3, 50, 70.8, 0}, 1},
		"only one half":      {[]float64{11.3, 50, 41.3, 0}, 0},
		"nothing at all":     {nil, 0},
	})
}

// Frequency hovers 6 mHz over the trigger from 11 s to 100 s, so noise may start a home at any time.
func TestAFleetIsPaidHoweverAHoverSpreadsItsResponses(t *testing.T) {
	trace := corners(0, 50, 10, 50, 11, 49.706, 100, 49.706, 101, 49.6, 140, 49.6, 141, 50, 300, 50)
	rapid.Check(t, func(rt *rapid.T) {
		starts := rapid.SliceOfN(rapid.Float64Range(11.3, 100.5), 10, 10).Draw(rt, "starts")
		gives := func(starts []float64) (gives []float64) {
			for s := 11.0; s < 140; s += 0.25 {
				gives = append(gives, s, 0)
				for _, start := range starts {
					if start <= s && s < start+30 {
						gives[len(gives)-1] += 10
					}
				}
			}
			return gives
		}
		checkPay(t, selling(contract.NordicFFR), contract.NordicFFR, trace, map[string]payCase{
			"ten tenths": {gives(starts), 1}, "eight tenths": {gives(starts[:8]), 0},
		})
	})
}

// C1021. Frequency is 10 mHz under the trigger from 11 s to 13 s, and later falls to 49.5 Hz for 20 s.
func TestALineIsOwedAfreshAfterARest(t *testing.T) {
	for _, p := range []contract.Product{contract.FCRDUp, contract.StaticFCRDUp, contract.Droop} {
		trigger := p.Rules.Trigger().Hz()
		trace := func(rest float64) Trace {
			return corners(0, 50, 10, 50, 11, trigger-0.01, 13, trigger-0.01, 14, rest, 2000, rest, 2000.2, 49.5, 2020, 49.5, 2020.2, 50, 2200, 50)
		}
		checkPay(t, selling(p), p, trace(trigger+0.03), map[string]payCase{
			"it answers the dip": {[]float64{11.3, 2, 13.5, 0, 2000.4, 100, 2020.4, 0}, 1},
			"it does not":        {[]float64{11.3, 2, 13.5, 0}, 0},
		})
		checkPay(t, selling(p), p, trace(trigger-0.01), map[string]payCase{
			"with no rest, its endurance is over": {[]float64{11.3, 2, 1900, 0}, 1},
		})
	}
}
