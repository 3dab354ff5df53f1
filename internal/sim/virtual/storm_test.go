package virtual

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// homeStorm is released at 10.3 s, over the home network.
const homeStorm = `
duration: 45s
cluster: {nodes: 5}
regions: [{name: north, devices: 700, mw: 0.5}, {name: south, devices: 300, mw: 0.2}]
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}
frequency: {points: [[0s, 50], [5s, 50], [6s, 49.6], [9s, 49.6], [9.4s, 50]]}
`

const homeStormPeak = 10400 * time.Millisecond

// An ailment cuts links between machines, and slows a disk. Machine 0 leads the north.
type ailment struct {
	name string
	cuts [][2]int // from, to
	slow int      // the machine whose syncs take sync
	sync time.Duration
}

func linksFrom(machine int, to ...int) (links [][2]int) {
	for _, other := range to {
		links = append(links, [2]int{machine, other})
	}
	return links
}

func linksTo(machine int, from ...int) (links [][2]int) {
	for _, other := range from {
		links = append(links, [2]int{other, machine})
	}
	return links
}

func (a ailment) strike(o *operator) error {
	cluster, err := o.client.Cluster(o.ctx)
	if err != nil {
		return err
	}
	machine := func(i int) int { return (*cluster.Groups[1].Leader - 1 + i) % len(o.machines) }
	if a.sync > 0 {
		o.machines[machine(a.slow)].drag.Store(new(steady(a.sync)))
	}
	time.Sleep(time.Until(o.zero.Add(homeStormPeak)))
	for _, link := range a.cuts {
		o.sever(machine(link[0]), machine(link[1]), true)
	}
	time.Sleep(time.Until(o.zero.Add(40 * time.Second)))
	o.tcp.Heal()
	return mendDisks(o)
}

func ailments() (all []ailment) {
	links := []ailment{
		{name: "a gateway cannot reach the leader", cuts: linksFrom(1, 0), slow: 1},
		{name: "a leader is not heard by two", cuts: linksFrom(0, 1, 2)},
		{name: "a leader is not heard by two, and another is slow", cuts: linksFrom(0, 1, 2), slow: 3},
		{name: "a leader is not heard", cuts: linksFrom(0, 1, 2, 3, 4)},
		{name: "a leader hears nobody", cuts: linksTo(0, 1, 2, 3, 4)},
		{name: "a leader is not heard by one", cuts: linksFrom(0, 1)},
		{name: "a leader is not heard by three", cuts: linksFrom(0, 1, 2, 3)},
		{name: "a gateway is not heard", cuts: linksFrom(1, 0, 2, 3, 4), slow: 1},
		{name: "a gateway hears nobody", cuts: linksTo(1, 0, 2, 3, 4), slow: 1},
	}
	syncs := []time.Duration{0, 200 * time.Millisecond, time.Second, 5 * time.Second}
	if !depth.Long() {
		links, syncs = links[:2], syncs[2:3]
	}
	for _, a := range links {
		for _, a.sync = range syncs {
			all = append(all, a)
		}
	}
	return all
}

func TestAnAilingNodeCostsLittleMoreThanADeadOne(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	kill := fmt.Sprintf(`faults: [{at: %v, do: kill, node: "leader:north", for: 15s}]`, homeStormPeak)
	dead := float64(play(t, parsed(t, "name: dead"+homeStorm+kill), powerLoss).Storms[0].WaitMS.P99)
	for _, a := range ailments() {
		t.Run(fmt.Sprintf("%s, syncs take %v", a.name, a.sync), func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, "name: ailing"+homeStorm), powerLoss, a.strike)
			p99 := float64(o.Storms[0].WaitMS.P99)
			t.Logf("p99 %.0f ms, against %.0f with a kill", p99, dead)
			o.demandRecovery(t)
			o.demand(t, p99 <= dead+1000, "that is over a second more")
		})
	}
}

func TestTheFleetIsDoneSoonAfterAnOutage(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	const ends = 30 * time.Second
	for name, fault := range map[string]string{
		"cut":    "do: cut_region, region: north",
		"outage": "do: kill, node: all",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, "name: "+name+homeStorm+"faults: [{at: 8s, for: 22s, "+fault+"}]"), powerLoss)
			storm := o.Storms[0]
			after := time.Duration(float64(storm.AtS)*1000+float64(storm.WaitMS.P99))*time.Millisecond - ends
			t.Logf("99%% were done %v after it ended", after)
			o.demand(t, o.Kept(), "broken: %v", o.Broken())
			o.demand(t, after <= 4*time.Second, "that is over 4 s")
		})
	}
}

// TestStormsInDrawnWorlds plays networks, distances and disks that no constant was fitted to.
func TestStormsInDrawnWorlds(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 14))
		upTo := func(most time.Duration) time.Duration {
			return time.Duration(1+random.Int64N(most.Milliseconds())) * time.Millisecond
		}
		s := parsed(t, fmt.Sprint("name: drawn-", seed, homeStorm))
		s.Seed = seed
		s.Cluster.Zones, s.Cluster.ZoneRTT = 3, upTo(60*time.Millisecond)
		n := &s.Network
		n.RTT = upTo(300 * time.Millisecond)
		n.RTTP99 = n.RTT * time.Duration(2+random.IntN(6))
		n.Loss, n.Sticky, n.Burst = random.Float64()*0.03, random.Float64(), upTo(3*time.Second)
		s = keptOr(t, s)
		n = &s.Network
		sync := upTo(100 * time.Millisecond)
		o := play(t, s, crash, slowCase{machines: []int{0, 1, 2, 3, 4}, sync: sync}.strike, at(s.Duration), mendDisks)

		// Two slow round trips, a burst, the longest wait for a resend, and two commits that each wait for another.
		limit := 2*n.RTTP99 + n.Burst + 1600*time.Millisecond + 4*(sync+2*s.Cluster.ZoneRTT)
		p99 := time.Duration(o.Storms[0].WaitMS.P99) * time.Millisecond
		t.Logf("p99 %v of %v allowed, on %+v with syncs of %v", p99, limit, *n, sync)
		o.demandTimelyRecovery(t)
		o.demand(t, p99 <= limit, "that is too long")
	})
}
