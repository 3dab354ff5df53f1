package settlement

import (
	"testing"
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Frequency is under the trigger of nordic-ffr from 100.5 to 110.5 s, and under the release until 110.75 s. The lease is 20 s.
func TestAnEventOutlastsEveryTimedResponseThatCanHaveBegunInIt(t *testing.T) {
	var trace Trace
	for second := unit.UTC(90); second < 200; second++ {
		s := Sample{At: 1000 * second, Frequency: 50_000}
		if second > 100 && second <= 110 {
			s.Frequency = 49_400
		}
		trace = append(trace, s)
	}
	watch := func(p contract.Product, second unit.UTC) Watch {
		return WatchOf(0, contract.Contract{Terms: contract.Terms{Product: p, Lease: 20 * time.Second}, Shares: map[string]unit.Watts{"north": 1}}, 1000*second)
	}
	ffr, static := contract.NordicFFR, contract.Static
	for name, c := range map[string]struct {
		watches Watches
		end     unit.UTC
	}{
		"it is sold throughout":           {Watches{watch(ffr, 0)}, 140_500},
		"it is first sold in the dip":     {Watches{watch(ffr, 105)}, 140_500},
		"its hour has just ended":         {Watches{watch(ffr, 0), watch(static, 95)}, 140_500},
		"its last plans end in the dip":   {Watches{watch(ffr, 0), watch(static, 85)}, 135_000},
		"its plans ended before that dip": {Watches{watch(ffr, 0), watch(static, 80)}, 110_750},
	} {
		if stays := c.watches.stays(trace); len(stays) != 1 || stays[0].End != c.end {
			t.Errorf("if %s, the stays are %+v, want one until %d ms", name, stays, c.end)
		}
	}
}
