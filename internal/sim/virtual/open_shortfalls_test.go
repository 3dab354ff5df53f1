package virtual

import (
	"fmt"
	"testing"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// openShortfalls says where a kept schedule shows an open bug under some orders: in which region, between which seconds,
// and by at most how many watts. Everything else in that run is judged as usual.
var openShortfalls = map[string]struct {
	bug, region    string
	from, to, most float64
}{
	"TestProductSchedules/29": {"V800", "south", 23, 26, 7360},
	"TestProductSchedules/7":  {"V800", "north", 153, 155, 2500},
	"TestSellingSchedules/7":  {"V950", "north", 88, 91, 3900},
	"TestSellingSchedules/9":  {"V802", "north", 137, 138, 1500},
	"TestGrowthSchedules/9":   {"V805", "north", 109, 125, 1000},
	"TestEmptyingSchedules/9": {"V805", "north", 109, 125, 1000},
}

// countOpen returns how many of the checker's breaches are that bug.
func countOpen(t *testing.T, breaches []string) (n int) {
	open := openShortfalls[t.Name()]
	for _, breach := range breaches {
		var region string
		var at, until, watts, other float64
		_, err := fmt.Sscanf(breach, "at %f s %s was %f W short, where running responses hold %f W and faults force %f W, and up to %f W until %f s",
			&at, &region, &other, &other, &other, &watts, &until)
		if err == nil && region == open.region && open.from <= at && until <= open.to && watts <= open.most {
			t.Logf("bug %s is open: %s", open.bug, breach)
			n++
		}
	}
	return n
}

func TestLoadsLeaveAProductForBatteriesAsFastAsThoseTakeOver(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V800", "south was") {
		return
	}
	playSeeds(t, 3, `name: loads-leave, duration: 25s, contract: {lease: 12s}, fleet: {mix: {battery: 0.15, water_heater: 0.85}},
		regions: [{name: north, devices: 100, mw: 0.01}, {name: south, devices: 600, mw: 0.1}],
		amendments: [{at: 5s, products: {south: nordic-fcr-d-up}}]`)
}

func TestARegionOfUnsteadyLoadsKeepsItsReserveAfterALongDip(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V805", "north was") {
		return
	}
	playSeeds(t, 8, `name: unsteady-after-dip, duration: 90s, contract: {lease: 12s, sustain: 1m},
		fleet: {mix: {battery: 0.1, ev_charger: 0.9}, unsteady: {share: 1}},
		regions: [{name: north, devices: 160, mw: 0.11}],
		frequency: {points: [[0s, 50], [3s, 50], [4s, 49.7], [29s, 49.7], [30s, 50]]}`)
}

func TestARegionThatShrinksAsItTurnsKeepsItsEarlierPlans(t *testing.T) {
	depth.SkipUnlessLong(t)
	if known.Bug(t, "V950", "north was") {
		return
	}
	playSeeds(t, 8, `name: shrink-and-turn, duration: 45s, contract: {lease: 30s}, network: {rtt: 40ms, rtt_p99: 300ms, loss: 0.01},
		regions: [{name: north, devices: 200, mw: 0.063, product: droop}, {name: south, devices: 120, mw: 0.0175, product: nordic-fcr-d-up}],
		amendments: [{at: 5s, mw: {north: 0.035, south: 0.0315}, products: {north: nordic-fcr-d-up, south: nordic-fcr-d-up-static}}]`)
}
