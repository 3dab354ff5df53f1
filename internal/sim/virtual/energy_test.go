package virtual

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// An awkwardDip is frequency's corners, as seconds and hertz in turn, for a product with the given trigger and release.
// The products for rises get its mirror image.
type awkwardDip struct {
	corners func(trigger, release float64) []float64
	block   string
}

var awkwardDips = map[string]awkwardDip{
	"slow-fall": {corners: func(t, r float64) []float64 {
		return []float64{5, 50, 8, t + 0.06, 33, t - 0.04, 36, t - 0.04, 76, r + 0.03, 78, 50}
	}},
	"near-miss": {corners: func(t, _ float64) []float64 {
		return []float64{5, 50, 7, t + 0.003, 11, t + 0.003, 13, 50, 110, 50, 111, t - 0.1, 115, t - 0.1, 116, 50}
	}},
	"near-miss-then-dip": {corners: func(t, _ float64) []float64 {
		return []float64{5, 50, 7, t + 0.003, 10, t + 0.003, 11, 50, 25, 50, 26, t - 0.2, 29, t - 0.2, 30, 50}
	}},
	"dip-then-near-miss": {corners: func(t, _ float64) []float64 {
		return []float64{5, 50, 6, t - 0.2, 16, t - 0.2, 17, 50, 40, 50, 41, t + 0.003, 44, t + 0.003, 45, 50}
	}},
	"close-dips": {corners: func(t, _ float64) (corners []float64) {
		for _, s := range []float64{5, 11, 20, 29, 38, 47} {
			corners = append(corners, s, 50, s+0.5, t-0.15, s+2.5, t-0.15, s+3, 50)
		}
		return corners
	}},
	"block-edges": {
		block: "amendments: [{at: 20s, for: 100s, mw: {north: 0.02, south: 0}}]",
		corners: func(t, _ float64) []float64 {
			return []float64{20, 50, 21, t - 0.2, 26, t - 0.2, 27, 50, 117, 50, 118, t - 0.2, 126, t - 0.2, 127, 50}
		},
	},
}

// Promise 10. The sums are the homes' own physics, and nothing is excused from them.
func TestEveryPresetIsSettledForWhatItsHomesGave(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, north := range contract.Presets {
		for _, south := range contract.Presets {
			if north.Side != south.Side {
				continue
			}
			for shape, dip := range awkwardDips {
				name := fmt.Sprintf("%s-of-%v-beside-%v", shape, south, north)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					o := play(t, parsed(t, dip.scenario(name, north, south)), crash)
					var total float64
					for _, s := range o.Statements {
						given := s.DeliveredJ + s.CappedJ
						total += given
						o.demand(t, math.Abs(s.SettledJ-given) <= 0.02*given+1, "the event at %v s is settled for %.0f J of %.0f J", s.AtS, s.SettledJ, given)
					}
					o.demand(t, total > 0, "no home gave anything")
					o.demand(t, o.Kept(), "broken: %v", o.Broken())
				})
			}
		}
	}
}

// Promise 8.
func TestLiarsGetNoMoreFromANearMissThanHonestHomesCould(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, shape := range []string{"slow-fall", "near-miss", "near-miss-then-dip", "dip-then-near-miss"} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			text := awkwardDips[shape].scenario("liars-in-"+shape, contract.Static, contract.NordicFFR)
			o := play(t, parsed(t, strings.Replace(text, "fleet: {}", "fleet: {hostile: {share: 0.02, strategy: report_giants}}", 1)), crash)
			o.demand(t, o.Liars > 0 && o.Kept(), "%d homes lied, and these are broken: %v", o.Liars, o.Broken())
		})
	}
}

// scenario draws the dip round the south's levels, and lasts until every response has been reported.
func (d awkwardDip) scenario(name string, north, south contract.Product) string {
	corners := d.corners(south.Rules.Trigger().Hz(), south.Rules.Release().Hz())
	points := []string{"[0s, 50]"}
	for i := 0; i < len(corners); i += 2 {
		hz := corners[i+1]
		if south.Side == plan.High {
			hz = 100 - hz
		}
		points = append(points, fmt.Sprintf("[%vs, %.3f]", corners[i], hz))
	}
	fleet := "{}"
	if south.Side == plan.High {
		fleet = "{mix: {battery: 1, water_heater: 0, ev_charger: 0}}"
	}
	var timed time.Duration
	for _, p := range []contract.Product{north, south} {
		if p.Rules.Manner == plan.Timed {
			timed = max(timed, p.Endurance)
		}
	}
	return fmt.Sprintf(`
name: %s
seed: 51
duration: %v
contract: {product: %v, lease: 60s}
regions: [{name: north, devices: 150, mw: 0.04}, {name: south, devices: 150, mw: 0.04, product: %v}]
fleet: %s
frequency: {points: [%s]}
%s`, name, time.Duration(corners[len(corners)-2]+30)*time.Second+timed, north, south, fleet, strings.Join(points, ", "), d.block)
}
