package virtual

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// Beyond five, each node lacks a seat in some groups. The node that died stays away until leases would have lapsed.
func TestRestartsNeedNobodyOnSixToNineNodes(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for nodes := 6; nodes <= 9; nodes++ {
		var rest []int
		for i := 1; i < nodes; i++ {
			rest = append(rest, i)
		}
		for name, end := range map[string]chore{"crash": on(kill, rest...), "stop": stopTogether(rest...)} {
			t.Run(fmt.Sprint(nodes, "-", name), func(t *testing.T) {
				t.Parallel()
				s := restarting(fmt.Sprint("large-", nodes, "-", name))
				s.Cluster.Nodes = nodes
				play(t, s, crash, at(15*time.Second), on(kill, 0), at(stormPeak), end, on(start, rest...), at(s.Duration-8*time.Second), on(start, 0)).demandNoLapse(t)
			})
		}
	}
}
