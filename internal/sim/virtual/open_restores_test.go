package virtual

import (
	"testing"
	"time"

	"prearm/internal/sys/depth"
	"prearm/internal/sys/known"
)

// Promise 9 and line 63. All five nodes are replaced while the homes are cut off.
func TestHomesGetBackInThoughEveryNodeThatTheyKnewIsGone(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if known.Bug(t, "K64", "the devices are") {
		return
	}
	s := parsed(t, `{name: all-replaced, duration: 180s, contract: {lease: 12s}, regions: [{name: north, devices: 20, mw: 0.01}],
		faults: [{at: 2s, do: cut_region, region: north, for: 80s}]}`)
	play(t, s, crash, at(3*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""), add(9, ""),
		drain(0), drain(1), drain(2), drain(3), drain(4), spread(25*time.Second, 5, 6, 7, 8, 9), brickUp(0, 1, 2, 3, 4),
		at(82*time.Second), allLeased(time.Minute))
}
