package virtual

import (
	"testing"

	"prearm/internal/sys/depth"
)

// Every round trip takes three times as long as a request usually lives.
func TestHomesOnVerySlowLinesAreArmedAndSettled(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	o := play(t, parsed(t, `
name: slow-lines
duration: 330s
contract: {lease: 120s}
regions: [{name: north, devices: 60, mw: 0.03}]
network: {rtt: 30s, rtt_p99: 30s, loss: 0.01}
frequency: {points: [[210s, 50], [211s, 49.6], [216s, 49.6], [217s, 50]]}`), crash)
	o.demandRecovery(t)
	o.demand(t, o.Dips[0].OnFallback == 0 && o.MissingRecords+o.UnplacedRecords == 0,
		"%d homes had no plan; %d records are missing and %d unplaced", o.Dips[0].OnFallback, o.MissingRecords, o.UnplacedRecords)
}
