package virtual

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// TestIncidents plays the scenarios in testdata. Each is aimed at some of the
// safeguards, which TestPlantedBugs takes out.
func TestIncidents(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.yaml")
	must(t, err)
	if !depth.Long() {
		paths = []string{"testdata/amnesia.yaml", "testdata/blackout.yaml"}
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path)
			must(t, err)
			if s.Network.RTTP99 >= s.Contract.Lease/2 {
				playOnHopelessLinks(t, s)
				return
			}
			var chores []chore
			switch all := []int{0, 1, 2, 3, 4}; s.Name { // a scenario has no words for these
			case "slow-disks":
				chores = []chore{slowCase{machines: all, sync: time.Second}.strike, at(s.Duration / 2), mendDisks}
			case "slow-saves":
				chores = []chore{slowCase{machines: all, sync: 100 * time.Millisecond}.strike}
			case "stalled-disks":
				chores = []chore{at(29 * time.Second), slowCase{machines: all, sync: 12 * time.Second}.strike, at(35 * time.Second), mendDisks}
			case "far-leader":
				chores = []chore{distanceLastLeader}
			}
			o := play(t, s, powerLoss, chores...)
			o.demandRecovery(t)
			switch s.Name {
			case "fcr-n-short":
				o.demandLineHeld(t)
			case "fcr-n-strays":
				o.demand(t, o.Continuous.Scores > 0 && o.Continuous.Error > 0.05, "no score of a fleet that strays was judged: %v", o.Continuous)
			}
		})
	}
}

// distanceLastLeader puts the second shard's leader far from two nodes that lead neither shard.
func distanceLastLeader(o *operator) error {
	cluster, err := o.client.Cluster(o.ctx)
	if err != nil {
		return err
	}
	first, second := *cluster.Groups[1].Leader-1, *cluster.Groups[2].Leader-1
	distances := []time.Duration{350 * time.Millisecond, 600 * time.Millisecond}
	for i, m := range o.machines {
		if i != first && i != second && len(distances) > 0 {
			o.tcp.SetDistance(m.id, o.machines[second].id, distances[0])
			distances = distances[1:]
		}
	}
	return nil
}

// playOnHopelessLinks is for links on which a lease may lapse at any moment, the
// last one too. While they stay bad the fleet must recover but for two leases,
// and once they are mended, in full.
func playOnHopelessLinks(t *testing.T, s *scenario.Scenario) {
	mended := *s
	mended.Name += "-mended"
	mended.Duration += s.Contract.Lease / 2

	bad := play(t, s, powerLoss)
	if bad.UnleasedAtEnd <= 2 {
		bad.UnleasedAtEnd = 0
	}
	bad.demandRecovery(t)
	play(t, &mended, powerLoss, at(s.Duration), func(o *operator) error { o.devices.Mend(); return nil }).demandRecovery(t)
}
