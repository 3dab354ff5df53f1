package shardserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestACopyIsAnsweredButNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		homes := c.enroll(3)
		c.send(homes[1].untagged())
		before := c.proofs().Signatures
		answers := c.checkIn(slices.Concat(homes[0].report(), homes[1].untagged(), homes[2].report()))
		for i, want := range []shard.Verdict{shard.Accepted, shard.Repeated, shard.Accepted} {
			verdict, body, rest := answers.Next()
			var reply checkin.Reply
			if answers = rest; reply.Decode(body) != nil || verdict != want || reply.Saved != 1 {
				t.Errorf("request %d got the verdict %d, and %+v", i, verdict, reply)
			}
		}
		stats := c.leader().server.Stats()
		if checks := c.proofs().Signatures - before; stats.CheckIns != 3 || stats.Copies != 1 || checks != 0 || len(c.saved()) != 3 {
			t.Errorf("the leader counts %+v, %d more signatures were checked, and %d reports are saved", stats, checks, len(c.saved()))
		}
	})
}

func TestACopyIsNotToldAnOldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h := c.enroll(1)[0]
		c.send(h.report())
		for range 20 {
			time.Sleep(350 * time.Millisecond)
			asked := c.gateway.Time()
			var reply checkin.Reply
			_, body, _ := c.checkIn(h.report()).Next()
			if c.must(reply.Decode(body)); asked.Sub(reply.Time) > shard.CommitInterval+10*time.Millisecond {
				t.Fatalf("it was told a time %v before it asked", asked.Sub(reply.Time))
			}
		}
	})
}

// Promise 3. Another leader may have served the home since.
func TestALeaderThatCannotCommitAnswersNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		h := c.enroll(1)[0]
		p := c.leader()
		c.send(h.report())
		for _, node := range c.nodes {
			if id := node.cfg.Mesh.Self(); node != p.server {
				c.net.Pause(id)
				defer c.net.Resume(id)
			}
		}
		if j := (&job{batch: h.report(), count: 1}); p.do(t.Context(), j) == nil || len(j.answers) > 0 {
			t.Errorf("it answered %x", j.answers)
		}
	})
}
