package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
)

// The borrowers' responses hold the loan (C7), but enough of them end within 30 s of the healing. No time may be lost in passing it back.
func TestALoanComesBackAsFastAsItsLoads(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, parsed(t, `
name: loan-follows-its-loads
seed: 2
duration: 80s
contract: {lease: 24s, cover_percent: 100}
regions: [{name: north, devices: 2400, mw: 1.6}, {name: south, devices: 1600, mw: 1}, {name: east, devices: 1200, mw: 0.8}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [40s, 50], [40.5s, 49.6], [56s, 49.6], [56.5s, 50]]}
faults: [{at: 4s, do: cut_region, region: south, for: 35.7s}]`), crash).demandWholeRegions(t)
}
