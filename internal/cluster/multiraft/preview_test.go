package multiraft

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Two seats are down, so the entry is saved only once the follower that was to have a preview has all of it.
func TestAFollowerIsSentTheEndOfAnEntryOnlyIfItLacksIt(t *testing.T) {
	end := strings.Repeat("x", 1000)
	for name, test := range map[string]struct {
		kept  []string
		sends int32
	}{
		"it has the preview":   {[]string{end}, 0},
		"and some later ones":  {[]string{end, "a", "b", "c"}, 0},
		"and too many of them": {[]string{end, "a", "b", "c", "d"}, 1},
		"it has another":       {[]string{end + "x"}, 1},
		"it has none":          {nil, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, roomy, func(c *cluster) {
				leader, f := c.settle()
				c.kill(f[2], f[3])
				var sends atomic.Int32
				c.net.hold(func(m message) bool {
					if m.to == f[0] && m.method == methodAppend && bytes.Contains(m.body, []byte(end)) {
						sends.Add(1)
					}
					return false
				})
				for _, kept := range test.kept {
					c.node(f[0]).Replica(group).KeepPreview([]byte(kept))
				}
				c.node(leader).Replica(group).NotePreview([]byte(end), []NodeID{f[0]})
				if !c.saveEntry(leader, fmt.Sprint("front", end), 2*time.Second) || sends.Load() != test.sends {
					t.Errorf("the end was sent %d times, want %d:%s", sends.Load(), test.sends, c)
				}
				c.recover()
			})
		})
	}
}
