package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"prearm/api/topology"
)

// A plodder is a machine whose every entry takes 25 ms of its node's only core.
type plodder struct {
	core    chan struct{}
	applied *atomic.Int64
}

func (m plodder) Apply(_, _ uint64, _ []byte) (Applied, error) {
	m.core <- struct{}{}
	time.Sleep(25 * time.Millisecond)
	<-m.core
	m.applied.Add(1)
	return Applied{}, nil
}

func (plodder) NoteLoss(uint64)      {}
func (plodder) Snapshot() []byte     { return nil }
func (plodder) Restore([]byte) error { return nil }

// Each node has five logs of 1 s each to replay, and leads one of the groups.
func TestLeadersReplayBeforeFollowers(t *testing.T) {
	const entries = 40
	groups := []GroupID{2, 3, 4, 5, 6}
	inCluster(t, roomy, func(c *cluster) {
		layout := *c.layout.Load()
		for range groups {
			layout.Groups = append(layout.Groups, topology.Seats(everyone))
		}
		c.layout.Store(&layout)
		var applied atomic.Int64
		openAll := func() {
			for _, id := range everyone {
				machine := plodder{core: make(chan struct{}, 1), applied: &applied}
				for _, g := range groups {
					_, err := c.node(id).Open(g, func() Machine { return machine }, nil)
					c.must(err)
				}
			}
		}
		propose := func(g GroupID) {
			leader, _ := c.node(1).Leader(g)
			rep := c.node(leader).Replica(g)
			rep.awaitLeading(c.t.Context())
			_, err := rep.Propose([]byte("entry")).Wait()
			c.must(err)
		}
		for _, id := range everyone {
			for _, g := range groups {
				c.must(Storage{c.disks[id], "raft"}.Seed(g))
			}
		}
		openAll()
		time.Sleep(5 * time.Second)
		for range entries {
			for _, g := range groups {
				propose(g)
			}
		}

		c.kill(everyone...)
		applied.Store(0)
		began := time.Now()
		c.start(everyone...)
		openAll()
		time.Sleep(2 * time.Second)
		for _, g := range groups {
			propose(g)
		}
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("every group served again only after %v", took)
		}
		time.Sleep(10 * time.Second)
		if want := (entries + 1) * len(groups) * len(everyone); applied.Load() != int64(want) {
			t.Errorf("%d entries were applied after the restart, want %d", applied.Load(), want)
		}
	})
}
