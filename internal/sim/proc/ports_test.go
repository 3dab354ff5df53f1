package proc

import (
	"slices"
	"testing"
)

func TestPortsLieBelowTheEphemeralRange(t *testing.T) {
	for ephemeralRange, want := range map[string]struct{ lowest, highest int }{
		"32768\t60999\n": {12_700, 32_699},
		"16384\t65535\n": {1100, 16_299},
		"":               {12_700, 32_699},
	} {
		firsts := blocksBelow(ephemeralRange)
		lowest, highest := slices.Min(firsts), slices.Max(firsts)+blockSize-1
		if lowest != want.lowest || highest != want.highest {
			t.Errorf("%q: got ports %d to %d, want %d to %d", ephemeralRange, lowest, highest, want.lowest, want.highest)
		}
	}
	if firsts := blocksBelow("1024\t65535\n"); len(firsts) > 0 {
		t.Errorf("every port is ephemeral, but got the blocks %v", firsts)
	}
}
