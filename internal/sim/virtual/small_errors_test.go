package virtual

import (
	"fmt"
	"testing"
)

// Chaos moves clocks by 3 s or more, which the cluster notices. A smaller error
// must not shift the power that is scored either.
func TestClocksThatAreSlightlyWrongShiftNoScore(t *testing.T) {
	for _, by := range []string{"900ms", "-900ms", "1800ms", "-1800ms"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			play(t, parsed(t, fmt.Sprintf(`
name: slightly-wrong%s
duration: 45s
contract: {lease: 12s}
regions: [{name: north, devices: 100, mw: 0.05}]
frequency: {points: [[25s, 50], [25.5s, 49.6], [30s, 49.6], [30.5s, 50]]}
faults: [{at: 1s, do: clock, node: all, by: %[1]s}]`, by)), crash).demandRecovery(t)
		})
	}
}
