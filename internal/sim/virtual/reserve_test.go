package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
)

func TestAGlitchIsNoEvent(t *testing.T) {
	t.Parallel()
	o := play(t, parsed(t, `
name: glitch
duration: 20s
regions: [{name: north, devices: 100, mw: 0.06}]
frequency: {points: [[0s, 50], [2s, 50], [2s, 49], [2.05s, 49], [2.05s, 50], [9s, 50], [9s, 49], [10s, 49], [10s, 50]]}
`), crash)
	o.demandRecovery(t)
	o.demand(t, o.Events == 1 && o.MissingRecords == 0, "%d events, and %d records missing", o.Events, o.MissingRecords)
}

// sustainEnds is a dip that outlasts the sustain time.
func sustainEnds(t *testing.T) {
	o := play(t, parsed(t, `
name: sustain-ends
duration: 150s
contract: {sustain: 60s}
regions: [{name: north, devices: 4000, mw: 3}]
frequency: {points: [[0s, 50], [2s, 50], [3s, 49.6], [120s, 49.6], [120.4s, 50]]}
`), crash)
	o.demandRecovery(t)
	// All at once would be 0.1.
	o.demand(t, o.ReturnRateMax <= 0.025, "load came back at %v of the contract a second", o.ReturnRateMax)
	t.Logf("return rate %v", o.ReturnRateMax)
}

// justOutlasted is a dip that ends as the responses begin to, so that restore slots and own moments would overlap.
func justOutlasted(t *testing.T) {
	o := play(t, parsed(t, `
name: just-outlasted
duration: 120s
contract: {sustain: 60s}
regions: [{name: north, devices: 12000, mw: 9}]
frequency: {points: [[0s, 50], [4s, 50], [5s, 49.6], [66s, 49.6], [66.4s, 50]]}
`), crash)
	o.demandRecovery(t)
	o.demand(t, o.RestoreRateMax <= 0.025, "load came back at %v of the contract a second", o.RestoreRateMax)
	t.Logf("restore rate %v", o.RestoreRateMax)
}

// No shard evens out the moments at which responses that outlast the sustain time end.
func TestLoadComesBackNoFasterThanPromisedAfterTheSustainTime(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: outlasted-by-few
duration: 120s
contract: {sustain: 60s}
regions: [{name: north, devices: 400, mw: 0.3}]
frequency: {points: [[0s, 50], [4s, 50], [5s, 49.6], [66s, 49.6], [66.4s, 50]]}
`), crash)
	o.demand(t, o.RestoreRateMax <= 0.025, "load came back at %v of the contract a second", o.RestoreRateMax)
}

// drained is a dip of nearly the sustain time, in a fleet of batteries that offers only 120% of its contract.
// A battery that cannot hold its share again keeps its room under the ceiling until its load is restored.
func drained(t *testing.T) {
	o := play(t, parsed(t, `
name: drained
seed: 42
duration: 950s
contract: {product: static, lease: 120s, sustain: 15m}
regions: [{name: north, devices: 1000, mw: 1.4}]
fleet: {mix: {battery: 1, water_heater: 0, ev_charger: 0}}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01, duplicate: 0.005}
frequency: {points: [[0s, 50], [4s, 50], [6s, 49.5], [12s, 49.5], [16s, 49.76], [889s, 49.76], [892s, 50]]}
`), crash)
	o.demandWhole(t)
	least := o.Regions[0].DeliverableMin
	o.demand(t, least >= 0.98, "deliverable power fell to %v of the share, which leaves no margin", least)
	t.Logf("deliverable power fell to %v of the share", least)
}

// dipAsItHeals catches the neighbours with their loads off, and the north's share on loan.
func dipAsItHeals(t *testing.T) {
	o := play(t, parsed(t, `
name: dip-as-it-heals
duration: 260s
regions: [{name: north, devices: 1440, mw: 1.08}, {name: central, devices: 2000, mw: 1.5}, {name: south, devices: 1360, mw: 1.02}]
fleet: {drift: 0.15}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [190s, 50], [191s, 49.6], [196s, 49.6], [196.4s, 50]]}
faults: [{at: 1s, do: cut_region, region: north, for: 189s}]
`), crash)
	o.demandWhole(t)
	o.demand(t, o.Regions[1].BorrowedMax > 0.2, "nobody covered for the north")
	t.Logf("the north was at %v after its grace, and back in %v; restore rate %v", o.Regions[0].DeliverableMin, o.Recoveries[0].ReportedMS, o.RestoreRateMax)
}
