package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
)

// The recordings are not ours to ship, so this needs PREARM_DATA.
func TestEachProductKeepsEveryPromiseOnMeasuredTraces(t *testing.T) {
	depth.SkipUnlessAudit(t)
	type recording struct {
		name, from string
		lasts      time.Duration
	}
	gb, sixty := recording{"gb-2019-08-09", "145s", 455 * time.Second}, recording{"us-60hz-under", "0s", 150 * time.Second}
	try := func(name, product, mix string, r recording) {
		t.Run(name+"/"+r.name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `
name: measured-trace
seed: 42
duration: %v
regions: [{name: north, devices: 500, mw: 0.1}]
contract: {product: %s, lease: 60s}
fleet: {%s}
frequency: {csv: {path: %s.csv, from: %s}}`, r.lasts, product, mix, r.name, r.from), ".")
			if errors.Is(err, scenario.ErrNoRecording) {
				t.Skip(err)
			}
			must(t, err)
			o := play(t, s, crash)
			o.demand(t, len(o.Dips) > 0 && o.Promises.Act.Checked > 0, "nothing was asked of the fleet")
			t.Logf("%d events; the least deliverable was %v", len(o.Dips), o.Regions[0].DeliverableMin)
		})
	}
	for _, p := range []contract.Product{contract.FCRDUp, contract.StaticFCRDUp, contract.NordicFFR, contract.GBStaticFFR} {
		for _, r := range []recording{gb, {"nordic-2026-06-01", "0s", 92 * time.Second}, {"iberia-2025-04-28", "880s", 60 * time.Second}} {
			try(p.String(), p.String(), "", r)
		}
		if p.Shape == contract.Droop.Shape { // this hour never falls to the steps' 49.7 Hz
			try(p.String(), p.String(), "", recording{"gb-2019-03-04-ordinary", "200s", 400 * time.Second})
		}
	}
	try("sixty", sixtyHertz, "", sixty)
	try("nordic-fcr-d-down", "nordic-fcr-d-down", "mix: {battery: 1, water_heater: 0, ev_charger: 0}", gb) // it overshoots to 50.225 Hz
}
