package virtual

import (
	"math"
	"testing"

	"prearm/internal/sys/depth"
)

// L3550. One region sells FCR-D, and frequency rests at its release between dips. So the meter ends each event, and most homes go on.
func TestEachDipIsSettledByItselfThoughFrequencyRestsAtTheRelease(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, between := range map[string]string{
		"each-shallower": "[9s, 49.55], [15s, 49.55], [15.4s, 49.95], [38s, 49.95], [39s, 49.74], [43s, 49.74], [43.4s, 49.95], [56s, 49.95], [57s, 49.76], [66s, 49.76]",
		"each-deeper":    "[9s, 49.88], [15s, 49.88], [15.4s, 49.95], [28s, 49.95], [29s, 49.74], [43s, 49.74], [43.4s, 49.95], [56s, 49.95], [57s, 49.55], [66s, 49.55]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, `
name: rest-at-the-release-`+name+`
seed: 61
duration: 110s
contract: {product: droop, lease: 120s, sustain: 15m}
regions: [{name: north, devices: 450, mw: 0.27}, {name: south, devices: 150, mw: 0.09, product: nordic-fcr-d-up-static}]
fleet: {noise_hz: 0.005}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [8s, 49.95], `+between+`, [66.4s, 49.95], [80s, 49.95], [81s, 50]]}`), crash)
			o.demand(t, o.Events == 3 && o.MissingRecords+o.UnplacedRecords == 0, "%d events have %d records missing and %d unplaced", o.Events, o.MissingRecords, o.UnplacedRecords)
			for _, s := range o.Statements {
				o.demand(t, s.DeliveredJ > 0 && math.Abs(s.SettledJ-s.DeliveredJ) <= 0.02*s.DeliveredJ, "the event at %v s is settled for %.0f J of %.0f J", s.AtS, s.SettledJ, s.DeliveredJ)
			}
		})
	}
}

// V2232. After the turn, batteries hold the larger response of an earlier dip, and step down from it on their way back. The next dip ends that early.
func TestAWayBackThatTheNextDipEndsHasItsTrueEnergy(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: way-back-after-close-dips
duration: 170s
contract: {lease: 12s}
regions: [{name: east, devices: 600, mw: 0.4}]
frequency: {points: [[0s, 50], [0.5s, 50], [1s, 49.75], [6s, 49.75], [6.5s, 50], [40.5s, 50], [41s, 49.6], [44.7s, 49.6], [45.2s, 50],
  [70.4s, 50], [70.9s, 49.6], [72.2s, 49.6], [72.7s, 50], [93.4s, 50], [93.9s, 49.6], [98s, 49.6], [98.5s, 50]]}
amendments: [{at: 9.5s, mw: {east: 0.2}, product: nordic-fcr-d-up-static}]`), crash)
	o.demand(t, o.Events == 4 && o.Kept(), "%d events, and these are broken: %v", o.Events, o.Broken())
}
