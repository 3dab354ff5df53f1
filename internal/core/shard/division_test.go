package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// dividing makes a world's two shards one region. It returns what the fleet group's leader does in a tick, if it hears of the second shard so late.
func dividing(t *testing.T, w *world, lag time.Duration) func() {
	_, divide := dividingConfig(t, w, lag)
	return divide
}

// dividingConfig is [dividing], and also returns the fleet config.
func dividingConfig(t *testing.T, w *world, lag time.Duration) (*fleet.Config, func()) {
	var sites []topology.Site
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		sites = append(sites, topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3"})
	}
	layout, err := topology.New(sites, []topology.Region{{Name: "north", Devices: topology.ShardSize + 1}})
	if err != nil {
		t.Fatal(err)
	}
	sold := contract.Contract{Terms: static, Shares: map[string]unit.Watts{"north": 2 * w.regions[0].assignment.Share}}
	config, err := fleet.Found("test", layout, sold, "secret", 1)
	if err != nil {
		t.Fatal(err)
	}
	config.Epoch = w.regions[0].assignment.Epoch
	late := make([]shard.Summary, lag/tick+1)
	return config, func() {
		for _, r := range w.regions {
			if next := config.AssignmentAt(r.id, fleet.Now{Cluster: 1}); next.Supersedes(r.assignment) {
				r.assignment, r.shrinking = next, true
			}
		}
		late = append(late[1:], w.regions[1].Summary())
		heard := map[shard.ID]shard.Summary{1: w.regions[0].Summary(), 2: late[0]}
		if d := config.NextDivision(fleet.Now{Cluster: 1}, func(id shard.ID) (shard.Summary, bool) { return heard[id], true }); d != nil {
			config.Parts = d.Parts
			config.Rollout.Revision++
		}
	}
}

// A summary from just before a shard's homes arrived shows that it can fill nothing: journal/bugs/G4-half-a-share-held-by-nobody.md.
func TestARegionIsWholeOnceItsHomesHaveArrivedThoughOneShardIsHeardLate(t *testing.T) {
	for _, c := range []struct{ lag, behind time.Duration }{{tick, 0}, {2 * time.Second, 0}, {time.Second, 11 * time.Second}} {
		t.Run(fmt.Sprintf("heard %v late, its homes %v behind", c.lag, c.behind), func(t *testing.T) {
			const arrival = 16 * time.Second
			w := newWorld(t, 1, static, 2000, 2000)
			first, second := w.regions[0], w.regions[1]
			share, divide := float64(2*first.assignment.Share), dividing(t, w, c.lag)
			for i, r := range w.regions {
				for _, h := range r.homes {
					h.next = w.now + 3*time.Second + time.Duration(i)*c.behind + w.upTo(arrival)
				}
			}
			w.run(3*time.Second+c.behind+arrival*2/3, divide)
			least := 100.0
			w.run(30*time.Second, divide, func() {
				var watts unit.Watts
				for _, h := range slices.Concat(first.homes, second.homes) {
					watts += min(h.curve(w.now).Watts, h.offer)
				}
				least = min(least, 100*float64(watts)/share)
			})
			if least < 97 {
				t.Errorf("the region could deliver only %.1f%% of its share", least)
			}
		})
	}
}

func TestAShareGoesToTheShardThatCanFillIt(t *testing.T) {
	w := newWorld(t, 1, static, 300, 300)
	offering(w.regions[0], 4000, 0)
	offering(w.regions[1], 500, 50)
	share := 2 * w.regions[0].assignment.Share
	if w.run(5*time.Minute, dividing(t, w, tick)); w.floor() < share.Percent(97) {
		t.Errorf("%d W of %d W are armed", w.floor(), share)
	}
}
