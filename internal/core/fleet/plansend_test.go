package fleet

import (
	"testing"
	"time"
)

func TestAWordOnForgottenPlansHoldsForOneEpoch(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.Lease = time.Hour
	waits := func(c *Config, want time.Duration) {
		t.Helper()
		if got := c.Assignment(1).LongestLease; got != want {
			t.Errorf("shards wait for %v, and not %v", got, want)
		}
	}
	g.must(Command{Change: &Loss{Group: 1, Number: 1}})
	before := g.Config.Assignment(1)
	word := &PlansEnd{Epoch: g.Config.Epoch, Within: time.Minute}
	g.must(Command{Change: &Confirmation{PlansEnd: word}})
	waits(g.Config, time.Minute)
	if !g.Config.Assignment(1).Supersedes(before) {
		t.Error("no shard would take the word")
	}
	waits(g.Config.Restored(g.Config.Topology), time.Hour)

	g.must(Command{Change: &Loss{Group: 1, Number: 2}})
	g.refuses(Command{Change: &Confirmation{PlansEnd: word}}, "has been lost since")
	waits(g.Config, time.Hour)
}
