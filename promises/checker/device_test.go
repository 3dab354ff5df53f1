package main

import "testing"

// A home answers the first of two like dips, hears a reply at 41 s, and has no power through the second.
func TestAPowerCutLosesOnlyTheLastReplies(t *testing.T) {
	w := &world{events: []span{{20 * second, 22 * second}, {45 * second, 47 * second}}}
	for name, c := range map[string]struct{ off, saved, fitting int64 }{
		"before the reply is on its disk":   {41*second + 249*ms, never, 2},
		"after that":                        {41*second + 251*ms, never, 1},
		"or once the report has been saved": {41*second + 19*ms, 41 * second, 1},
	} {
		a := &activation{heardBefore: 11 * second, heardAfter: 41 * second, saved: c.saved}
		if remembered([]int64{a.heardBefore, a.heardAfter}, []*activation{a}, c.off); w.fitting(a) != c.fitting {
			t.Errorf("%s: the report fits %d events, want %d", name, w.fitting(a), c.fitting)
		}
	}
}
