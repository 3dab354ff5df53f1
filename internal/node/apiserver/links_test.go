package apiserver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
)

type link [2]topology.NodeID

func (w *world) cut(l link) {
	w.bench.Net.Cut(l[0], l[1])
	w.bench.Net.Cut(l[1], l[0])
}

// leaders returns each group's leader, by its own word.
func (w *world) leaders() []topology.NodeID {
	var leaders []topology.NodeID
	for id := range w.nodes {
		groups := must(w.At(int(id) - 1).Cluster(w.ctx)).Groups
		if leaders == nil {
			leaders = make([]topology.NodeID, len(groups))
		}
		for i, g := range groups {
			if g.Leader != nil && *g.Leader == int(id) {
				leaders[i] = id
			}
		}
	}
	return leaders
}

// demandGatheredLeaders breaks links, and demands that the leaders come to rest where all reach each other.
func (w *world) demandGatheredLeaders(broken ...link) {
	for _, l := range broken {
		w.cut(l)
	}
	time.Sleep(20 * time.Second)
	leaders := w.leaders()
	for _, l := range broken {
		if slices.Contains(leaders, l[0]) && slices.Contains(leaders, l[1]) {
			w.Fatalf("the leaders have not gathered: they are at %v", leaders)
		}
	}
	w.demandLeadersRest(leaders)
}

// demandLeadersInTouch breaks links that calls can go round. It demands that the
// leaders come to rest, and that every node reaches them all, and can make a change.
func (w *world) demandLeadersInTouch(broken ...link) {
	for _, l := range broken {
		w.bench.Net.Break(l[0], l[1])
		w.bench.Net.Break(l[1], l[0])
	}
	time.Sleep(20 * time.Second)
	w.demandLeadersRest(w.leaders())
	for i := range len(w.nodes) {
		if unknown := must(w.At(i).Capacity(w.ctx)).Fleet.Unknown; unknown > 0 {
			w.Fatalf("node %d does not reach the leaders of %d shards", i+1, unknown)
		}
		must(w.At(i).Enroll(w.ctx, append(applicants("north", 1+i), applicants("coast", 1+i)...), nil))
	}
}

func (w *world) demandLeadersRest(leaders []topology.NodeID) {
	for range 10 {
		time.Sleep(time.Second)
		if now := w.leaders(); !slices.Equal(now, leaders) || slices.Contains(now, topology.Nobody) {
			w.Fatalf("the leaders have not gathered: they were at %v, and are at %v", leaders, now)
		}
	}
}

func TestLeadersGatherThoughEveryNodeHasLostALink(t *testing.T) {
	for _, broken := range [][]link{{{1, 2}, {3, 4}}, {{1, 3}, {2, 4}}, {{1, 4}, {2, 3}}} {
		t.Run(fmt.Sprint(broken), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.stop(5)
				w.demandGatheredLeaders(broken...)
				w.Prefer(int(w.leaders()[topology.Fleet]) - 1)
				must(w.Enroll(w.ctx, append(applicants("north", 10), applicants("coast", 1)...), nil))
			})
		})
	}
}

// The fleet group's leader has lost two links, and two shards' leaders the one between them. No node is then better
// connected than any of the three. An election comes to the rescue about one time in eight, so it is played ten times.
func TestLeadersAreInTouchThoughThreeLinksAreBroken(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for i := range 10 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				time.Sleep(time.Duration(i) * 170 * time.Millisecond)
				w.stop(4, 5) // so that nodes 1 to 3 lead
				time.Sleep(5 * time.Second)
				w.start(4)
				w.start(5)
				time.Sleep(10 * time.Second)
				w.demandLeadersInTouch(link{1, 4}, link{1, 5}, link{2, 3})
			})
		})
	}
}

// The links that are left form a ring. With no detours each node would miss two others, so no play can pass by luck.
func TestLeadersAreInTouchThoughHalfOfTheLinksAreBroken(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for i := range 10 {
		t.Run(fmt.Sprint(i), func(t *testing.T) { // this waits for the play, which is parallel
			t.Run("ring", func(t *testing.T) {
				inWorld(t, 5, func(w *world) {
					time.Sleep(time.Duration(i) * 170 * time.Millisecond)
					w.demandLeadersInTouch(link{1, 4}, link{1, 5}, link{2, 3}, link{2, 5}, link{3, 4})
				})
			})
		})
	}
}

func TestSeatsBeyondABrokenLinkAreKnownFromTheirHolder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.cut(link{1, 2})
		time.Sleep(20 * time.Second)
		unknown := func(c api.Cluster) (n int) {
			for _, g := range c.Groups {
				for _, seat := range g.Seats {
					if !seat.CaughtUp() {
						n++
					}
				}
			}
			return n
		}
		if unknown(must(w.At(0).Cluster(w.ctx))) == 0 {
			w.Fatal("node 1 knows of every seat")
		}
		if n := unknown(must(w.At(0).Seats(w.ctx))); n != 0 {
			w.Errorf("a drain would wait for %d seats that have caught up", n)
		}
		w.stop(2)
		if unknown(must(w.At(0).Seats(w.ctx))) == 0 {
			w.Error("the seats of a node that is down count as caught up")
		}
	})
}
