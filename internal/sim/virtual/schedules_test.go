package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"prearm/internal/sim/chaos"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// drawFaults draws as prearm sim run --chaos does, for a smaller fleet.
func drawFaults(seed uint64) *scenario.Scenario {
	s := chaos.Small(seed)
	// Calm costs as much to play as trouble does. One seed in four waits out all of it.
	s.Name = brief
	if seed%4 == 0 {
		s.Name = "whole"
	}
	s.Regions = []scenario.Region{{Name: "north", Devices: 200, MW: 0.14}, {Name: "south", Devices: 120, MW: 0.07}}
	return chaos.Draw(s, seed)
}

// drawDeath says what a kill does to a machine, in the schedule with that seed.
func drawDeath(seed uint64) death {
	return []death{crash, powerLoss, powerLoss, tornWrite}[seed/8%4]
}

func TestFaultSchedules(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		s := keptOr(t, drawFaults(seed))
		o := play(t, s, drawDeath(seed))
		o.demandTimelyRecovery(t)
		o.demand(t, o.snapshots > 0, "no snapshot was taken")
		t.Logf("%v, %d faults, %d reports saved, %d snapshots, %d deaths in a write", s.Duration, len(s.Faults), o.Promises.Saved.Checked, o.snapshots, o.torn)
	})
}

// TestHarshSchedules adds what the usual schedules are too short or too tidy to
// meet: budget that is out on loan when the faults strike, and links between
// nodes that fail one by one, one way, and grow slow.
func TestHarshSchedules(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 4))
		s := keptOr(t, drawFaults(1<<32+seed))
		from, until := lendFirst(s, random)
		o := play(t, s, drawDeath(seed), func(o *operator) error {
			o.harass(random, o.zero.Add(from), o.zero.Add(until))
			return nil
		})
		o.demandTimelyRecovery(t)
		t.Logf("%v, %d faults, %d reports saved, %d snapshots, %d deaths in a write, %v borrowed",
			s.Duration, len(s.Faults), o.Promises.Saved.Checked, o.snapshots, o.torn, o.Regions[0].BorrowedMax)
	})
}

// lendFirst puts a schedule off until the south, which is cut off, has lent its
// budget. It returns the time over which things then go wrong.
func lendFirst(s *scenario.Scenario, random *rand.Rand) (from, until time.Duration) {
	const delay = 60 * time.Second // no budget is lent until devices have seen 50 s of calm
	s.Name, s.Contract.Lease = brief+"-harsh-"+fmt.Sprint(s.Seed), 12*time.Second
	for i := range s.Frequency.Points[1:] {
		s.Frequency.Points[1+i].At += delay
	}
	for i := range s.Amendments {
		s.Amendments[i].At += delay
	}
	until = delay + time.Duration(random.IntN(25_000))*time.Millisecond
	cut := scenario.Fault{At: delay / 2, Do: scenario.CutRegion, Region: "south", For: new(until - delay/2)}
	for i := range s.Faults {
		s.Faults[i].At += delay
		until = max(until, s.Faults[i].Until())
	}
	s.Faults = slices.Insert(s.Faults, 0, cut)
	s.Duration = max(s.Duration+delay, until+time.Minute)
	return delay - 15*time.Second, until
}

// harass cuts and slows the links between nodes. Each cut goes in the history, like any fault.
func (o *operator) harass(random *rand.Rand, from, until time.Time) {
	var mending sync.WaitGroup
	upTo := func(ms int) time.Duration { return time.Duration(1+random.IntN(ms)) * time.Millisecond }
	cut := fault.Blow{Fault: scenario.Fault{Do: scenario.Isolate}, Index: 1000} // clear of the scenario's own
	for time.Sleep(time.Until(from)); time.Until(until) > 0; time.Sleep(upTo(800)) {
		a, b, length := random.IntN(len(o.machines)), random.IntN(len(o.machines)), min(upTo(4000), time.Until(until))
		o.tcp.SetDelay(upTo([]int{2, 2, 30, 300}[random.IntN(4)]))
		o.sever(a, b, true)
		cut.Index++
		cut.Node, cut.At = a, time.Now()
		o.note(cut)
		mended := cut
		mending.Go(func() {
			time.Sleep(length)
			o.sever(a, b, false)
			mended.At, mended.Undone = time.Now(), true
			o.note(mended)
		})
	}
	mending.Wait()
	o.tcp.SetDelay(time.Millisecond)
}
