package apiserver

import (
	"testing"

	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
)

func TestAPagePassesOverNoMatchThoughTheCountsHaveChanged(t *testing.T) {
	listed := func(n, of int) roster.Found {
		return roster.Found{Devices: make([]roster.Device, n), Next: n, Onward: of}
	}
	for name, c := range map[string]struct {
		found     []roster.Found
		next      string
		fromThird int
	}{
		"as counted":            {[]roster.Found{listed(2, 2), listed(3, 3), listed(1, 4)}, "3-1", 1},
		"the second has gained": {[]roster.Found{listed(2, 2), listed(3, 5), listed(1, 4)}, "2-3", 0},
		"the second has none":   {[]roster.Found{listed(0, 0), listed(0, 0), listed(0, 4)}, "3-0", 0},
	} {
		if next := endPage([]shard.ID{1, 2, 3}, c.found); next != c.next || len(c.found[2].Devices) != c.fromThird {
			t.Errorf("%s: the next page is at %q, and this has %d of the third shard's", name, next, len(c.found[2].Devices))
		}
	}
}
