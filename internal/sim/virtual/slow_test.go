package virtual

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"prearm/internal/node/nodedir"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// A drag says how long a sync that begins now takes.
type drag func() time.Duration

func steady(d time.Duration) drag { return func() time.Duration { return d } }

// stalling is a disk that stops for 1 to 5 s in every ten. Those with the same seed stop together.
func stalling(seed uint64, zero time.Time) drag {
	const period, usual = 10 * time.Second, 5 * time.Millisecond
	return func() time.Duration {
		start := time.Since(zero).Truncate(period)
		dice := rand.New(rand.NewPCG(seed, uint64(start)))
		from := zero.Add(start + time.Duration(dice.IntN(1000))*time.Millisecond)
		if time.Now().Before(from) {
			return usual
		}
		return usual + max(0, time.Until(from.Add(time.Duration(1000+dice.IntN(4000))*time.Millisecond)))
	}
}

// linger makes a sync take its time. Virtual time stands still while anyone waits for a mutex,
// and Pebble syncs under one. So that sync is charged to the snapshot that would wait for it.
func (l *life) linger(file string) {
	slow, syncs := l.drag.Load(), 1
	if slow != nil && l.allSlow.Load() && l.isNodesOwn(file) {
		time.Sleep((*slow)())
	}
	if slow == nil || !strings.Contains(file, "/raft/") {
		return
	}
	if strings.Contains(file, "snapshot") {
		syncs++ // the archive's
	}
	for range syncs {
		select {
		case <-time.After((*slow)()):
		case <-l.dead:
		}
	}
}

func (m *machine) isNodesOwn(file string) bool {
	return file == nodedir.DataPath(folder, m.name) || strings.Contains(file, "fleet-config") || strings.Contains(file, nodedir.SecretsFile)
}

// slowEverySync slows the syncs of the fleet config and the secrets too.
func slowEverySync(d time.Duration) func(*machine) error {
	return func(m *machine) error {
		m.allSlow.Store(true)
		m.drag.Store(new(steady(d)))
		return nil
	}
}

// The storm breaks as the stalling disks stop.
const slowStorm = `
duration: 100s
cluster: {nodes: 5}
contract: {lease: 60s}
regions: [{name: north, devices: 200, mw: 0.14}, {name: south, devices: 120, mw: 0.07}]
frequency: {points: [[0s, 50], [25s, 50], [26s, 49.6], [29s, 49.6], [29.4s, 50]]}
`

// A slowCase slows some machines' disks, counting from the one that leads the north.
type slowCase struct {
	who      string
	machines []int
	sync     time.Duration // or, if zero, they stall
	together bool
	kill     bool // the north's leader, at the storm's peak
}

func (c slowCase) String() string {
	return fmt.Sprintf("%s-%v-together=%v-kill=%v", c.who, c.sync, c.together, c.kill)
}

func (c slowCase) strike(o *operator) error {
	cluster, err := o.client.Cluster(o.ctx)
	if err != nil {
		return err
	}
	for _, i := range c.machines {
		i = (*cluster.Groups[1].Leader - 1 + i) % len(o.machines)
		how := steady(c.sync)
		if c.together {
			how = stalling(7, o.zero)
		} else if c.sync == 0 {
			how = stalling(uint64(i), o.zero)
		}
		o.machines[i].drag.Store(&how)
	}
	return nil
}

// limit is the longest that re-arming may take.
func (c slowCase) limit() time.Duration {
	switch {
	case len(c.machines) <= 2:
		return 200 * time.Millisecond
	case c.sync == 0:
		return 7 * time.Second
	case c.kill:
		return time.Second + 25*c.sync
	}
	return 500*time.Millisecond + 8*c.sync
}

func mendDisks(o *operator) error {
	for _, m := range o.machines {
		m.drag.Store(nil)
	}
	return nil
}

func slowCases() (cases []slowCase) {
	all, leader, followers := []int{0, 1, 2, 3, 4}, []int{0}, []int{1, 2}
	if !depth.Long() {
		return []slowCase{{who: "all", machines: all, sync: time.Second, kill: true}, {who: "leader", machines: leader, sync: time.Second}}
	}
	for _, ms := range []time.Duration{0, 50, 200, 500, 1000, 2000} {
		sync := ms * time.Millisecond
		cases = append(cases,
			slowCase{who: "all", machines: all, sync: sync}, slowCase{who: "all", machines: all, sync: sync, kill: true},
			slowCase{who: "leader", machines: leader, sync: sync}, slowCase{who: "followers", machines: followers, sync: sync})
	}
	return append(cases, slowCase{who: "all", machines: all, together: true})
}

func TestSlowDisksCostOnlyTime(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	for _, c := range slowCases() {
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			text := "name: " + c.String() + slowStorm
			if c.kill {
				text += `faults: [{at: 30.6s, do: kill, node: "leader:north", for: 15s}]`
			}
			s := parsed(t, text)
			o := play(t, s, powerLoss, c.strike, at(s.Duration), mendDisks)
			p99 := float64(o.Storms[0].WaitMS.P99)
			t.Logf("p99 %.0f ms, %d lapsed, %.0f%% of capacity calls lacked a shard", p99, o.LapsedDevices, 100*o.unheard)
			o.demandRecovery(t)
			o.demand(t, o.Counts && o.LapsedDevices == 0, "the reserve fell short")
			o.demand(t, p99 <= float64(c.limit().Milliseconds()), "re-arming took over %v", c.limit())
			o.demand(t, c.kill || o.unheard < 0.05, "capacity was not reported")
		})
	}
}

// slowDisk gives a machine's disk a time for each sync. One of 100 ms or more is
// a fault in the history, until the next call for that machine.
func (o *operator) slowDisk(n int, sync time.Duration, standing map[int]fault.Blow) {
	if last, slow := standing[n]; slow {
		last.At, last.Undone = time.Now(), true
		o.note(last)
		delete(standing, n)
	}
	o.machines[n].drag.Store(new(steady(sync)))
	if sync >= 100*time.Millisecond {
		unique := 1000 + int(time.Since(o.zero).Milliseconds()) // and clear of the scenario's own
		standing[n] = fault.Blow{Fault: scenario.Fault{Do: "slow_disk", By: sync}, Index: unique, Node: n, At: time.Now()}
		o.note(standing[n])
	}
}

// TestSlowSchedules plays drawn faults on disks whose speed keeps changing, so
// that nodes die with entries sent but not synced, and in slow elections.
func TestSlowSchedules(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 5))
		s := keptOr(t, drawFaults(2<<32+seed))
		var until time.Duration
		for _, f := range s.Faults {
			until = max(until, f.Until())
		}
		play(t, s, drawDeath(seed), func(o *operator) error {
			standing := map[int]fault.Blow{}
			for ; time.Since(o.zero) < until; time.Sleep(time.Second) {
				most := []int{5, 50, 200, 2000}[random.IntN(4)]
				o.slowDisk(random.IntN(len(o.machines)), time.Duration(random.IntN(most))*time.Millisecond, standing)
			}
			for n := range standing {
				o.slowDisk(n, 0, standing)
			}
			return nil
		}, mendDisks).demandTimelyRecovery(t)
	})
}
