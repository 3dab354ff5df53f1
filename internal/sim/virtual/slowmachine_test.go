package virtual

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// A slowness is what one machine keeps of its network, its processor or its disk.
type slowness struct {
	of   string
	left float64
}

// soundSync is how long a sync takes on a disk that has all of its speed.
const soundSync = 30 * time.Millisecond

// withDeadNode returns two storms, for each of which the links need under 2 s. So a node that is left in the way shows. One is killed at a time.
func withDeadNode(seed uint64, nodes, victim int, from time.Duration) *scenario.Scenario {
	s := new(scenario.Default())
	s.Name, s.Seed, s.Duration = fmt.Sprint(brief, "-dead-machine-", seed), seed, 100*time.Second
	s.Cluster.Nodes, s.Cluster.PacketsPerS, s.Regions = nodes, slices.Repeat([]int{1000}, nodes), shardForEachNode(nodes, 300)
	s.Network = scenario.Network{RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01}
	s.Frequency.Points = []scenario.Point{{At: 0, Hz: 50}}
	for _, dip := range []time.Duration{10 * time.Second, 30 * time.Second} {
		s.Frequency.Points = append(s.Frequency.Points, []scenario.Point{
			{At: dip, Hz: 50}, {At: dip + time.Second, Hz: 49.6}, {At: dip + 4*time.Second, Hz: 49.6}, {At: dip + 4400*time.Millisecond, Hz: 50},
		}...)
	}
	s.Faults = []scenario.Fault{{At: from, For: new(45*time.Second - from), Do: scenario.Kill, Node: scenario.Targets{scenario.Number(victim)}}}
	return s
}

// gatherWarnings asks a node for its warnings once a second.
func gatherWarnings(node int, until time.Duration, into map[api.Warning]bool) chore {
	return func(o *operator) error {
		for ; time.Since(o.zero) < until; time.Sleep(time.Second) {
			cluster, err := o.client.At(node).Cluster(o.ctx)
			if err != nil {
				return err
			}
			for _, w := range cluster.Warnings {
				into[w] = true
			}
		}
		return nil
	}
}

// instead plays a scenario of withDeadNode's with that node slow, and holds it to the cost of the dead one. It reports whether the node was named.
func (w slowness) instead(t *testing.T, dead scenario.Scenario, victim int, deadCost float64) (named bool) {
	s, f, warnings := dead, dead.Faults[0], map[api.Warning]bool{}
	s.Name, s.Faults = strings.Replace(s.Name, "dead", w.of, 1), nil
	chores := []chore{gatherWarnings((victim+1)%s.Cluster.Nodes, f.Until(), warnings)}
	switch w.of {
	case "network":
		f.Do, f.PacketsPerS = scenario.Throttle, int(w.left*float64(s.Cluster.Rate(victim)))
		s.Faults = append(s.Faults, f)
	case "processor":
		f.Do, f.Share = scenario.Starve, 1-w.left
		s.Faults = append(s.Faults, f)
	case "disk":
		chores = []chore{at(f.At), func(o *operator) error {
			o.machines[victim].drag.Store(new(steady(time.Duration(float64(soundSync) / w.left))))
			return nil
		}, chores[0], mendDisks}
	}
	must(t, s.Validate())
	o := play(t, &s, crash, chores...)
	t.Logf("with %.0f%% of a %s from %v, the worst storm took %.0f ms, and %.0f with that node dead", 100*w.left, w.of, f.At, o.worstStorm(), deadCost)
	o.demand(t, o.worstStorm() <= 1.25*deadCost, "that is over a quarter more")
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
	o.demandTimelyRecovery(t)
	for warning := range warnings {
		right := warning.Subject == rig.NodeName(victim) && strings.Contains(warning.Message, w.of)
		o.demand(t, warning.Code != "node_slow" || right, "it was said wrongly: %s", warning.Message)
		o.demand(t, !strings.Contains(warning.Remedy, "cluster skip"), "the operator was told: %s", warning.Remedy)
		named = named || warning.Code == "node_slow"
	}
	return named
}

// The machine slows as the first storm breaks, so nothing could have been measured beforehand.
func TestASlowMachineIsNamedAndCostsLittleMoreThanADeadOneInItsFirstStorm(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const victim = 3
	dead := withDeadNode(1, 7, victim, 14500*time.Millisecond)
	cost := play(t, new(*dead), crash).worstStorm()
	for _, w := range []slowness{{"network", 0.3}, {"network", 0.1}, {"processor", 0.3}, {"disk", 0.01}} {
		t.Run(fmt.Sprint(w.of, "-", w.left), func(t *testing.T) {
			t.Parallel()
			if !w.instead(t, *dead, victim, cost) {
				t.Error("it was never named")
			}
		})
	}
}

// If both are passed over, five nodes do the work of seven.
func TestMachinesThatAreALittleSlowKeepTheirHomesAndCostLittleMoreThanSoundOnes(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	sound, warnings := withDeadNode(1, 7, 0, 5*time.Second), map[api.Warning]bool{}
	s, f := *sound, sound.Faults[0]
	f.Do, f.Share, f.Node = scenario.Starve, 0.33, scenario.Targets{scenario.Number(2), scenario.Number(3)}
	s.Name, s.Faults, sound.Faults = brief+"-mildly-slow", []scenario.Fault{f}, nil
	cost, o := play(t, sound, crash).worstStorm(), play(t, &s, crash, gatherWarnings(0, f.Until(), warnings))
	t.Logf("the worst storm took %.0f ms, and %.0f on sound machines", o.worstStorm(), cost)
	o.demand(t, o.worstStorm() <= 1.15*cost, "that is over 15%% more")
	o.demand(t, o.LapsedDevices == 0, "%d leases lapsed", o.LapsedDevices)
	for warning := range warnings {
		o.demand(t, warning.Code != "node_slow", "it was said: %s", warning.Message)
	}
}

// TestSlowMachineSchedules leaves one machine from 2 to 70% of each of the three in turn. Half of the time that begins within a storm.
func TestSlowMachineSchedules(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSeedUpTo(t, depth.Choose[uint64](1, 3, 200), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 61))
		w, nodes := slowness{[]string{"network", "processor", "disk"}[seed%3], 0.02 * math.Pow(35, random.Float64())}, 5+random.IntN(3)
		from := []int{random.IntN(34_000), 14_400 + random.IntN(2000)}[random.IntN(2)]
		victim := random.IntN(nodes)
		dead := keptOr(t, withDeadNode(seed, nodes, victim, time.Duration(from)*time.Millisecond))
		w.instead(t, *dead, victim, play(t, new(*dead), crash).worstStorm())
	})
}
