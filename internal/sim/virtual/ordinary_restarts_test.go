package virtual

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// stopTogether ends some nodes cleanly, in the same instant.
func stopTogether(machines ...int) chore {
	return func(o *operator) error {
		var stopping sync.WaitGroup
		for _, i := range machines {
			stopping.Go(o.machines[i].stop)
		}
		stopping.Wait()
		return nil
	}
}

// Nodes 1 and 4 are one zone. Each restart begins as the second dip's reports arrive, and spoil strikes node 0 while it is down.
var ordinaryRestarts = map[string]struct {
	dead  []int
	steps func(spoil chore) []chore
}{
	"two-restart": {[]int{4}, func(spoil chore) []chore { return []chore{stopTogether(0, 3), spoil, on(start, 0, 3)} }},
	"together": {nil, func(spoil chore) []chore {
		return []chore{on(kill, 0, 1, 4), spoil, pass(2 * time.Second), on(start, 0)}
	}},
	"roll-live": {[]int{1, 4}, func(spoil chore) []chore {
		return []chore{stopTogether(0), spoil, on(start, 0), stopTogether(3), on(start, 3), stopTogether(2), on(start, 2)}
	}},
	"overlap": {[]int{1, 4}, func(spoil chore) []chore {
		return []chore{stopTogether(0), spoil, pass(2 * time.Second), stopTogether(3), on(start, 3), pass(2 * time.Second), on(start, 0)}
	}},
	"twice": {[]int{1, 4}, func(spoil chore) []chore {
		return []chore{on(kill, 0), spoil, on(start, 0), pass(1150 * time.Millisecond), on(kill, 0), on(start, 0)}
	}},
}

// restarting outlasts a lease after the restarts, so that leases would lapse if a group waited.
func restarting(name string) *scenario.Scenario {
	s := manyRegions(name, 5, 2)
	s.Duration = 40*time.Second + s.Contract.Lease
	return s
}

func startIfDown(m *machine) error {
	if m.life != nil {
		return nil
	}
	return m.Start()
}

// The nodes that died stay away until the end. Under powerLoss each start is a reboot, which erases the machine's memory.
func TestOrdinaryRestartsLetNoLeaseLapse(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, restarts := range ordinaryRestarts {
		for machines, how := range map[string]death{"up": crash, "rebooted": powerLoss} {
			if how.silent && (name == "together" || name == "twice") {
				continue // a loss of power at such a moment leaves nothing to go by: see TestARestartThatWouldWaitIsForetold
			}
			for disk, spoil := range map[string]func(*machine) error{
				"sound": func(*machine) error { return nil }, "old": func(m *machine) error { return m.RestoreDisk(0) }, "empty": (*machine).WipeDisk,
			} {
				t.Run(fmt.Sprint(name, "-", machines, "-", disk), func(t *testing.T) {
					t.Parallel()
					s := restarting(fmt.Sprint(name, "-", machines, "-", disk))
					back, demand := s.Duration-8*time.Second, outcome.demandNoLapse
					if disk == "empty" && name != "two-restart" { // three disks are away, and an empty node believes no fewer than three peers
						back, demand = 34*time.Second, outcome.demandHistory
					}
					demand(play(t, s, how, slices.Concat(
						[]chore{at(3 * time.Second), on(func(m *machine) error { return m.CopyDisk(0) }, 0), at(15 * time.Second), on(kill, restarts.dead...), at(stormPeak)},
						restarts.steps(on(spoil, 0)),
						[]chore{at(back), on(startIfDown, 1, 4)},
					)...), t)
				})
			}
		}
	}
}

const stormPeak = 24500 * time.Millisecond

func TestRestartsNeedNobodyAmidOtherTrouble(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	fill := func(m *machine) error { m.doomed.Store(true); m.life.full.Store(true); return nil }
	slow := func(m *machine) error { m.drag.Store(new(steady(300 * time.Millisecond))); return nil }
	nothing := pass(0)
	for name, chores := range map[string][]chore{
		"a-slow-disk": slices.Concat([]chore{on(slow, 3), on(kill, 1, 4), at(stormPeak)}, ordinaryRestarts["roll-live"].steps(nothing)),
		"an-upgrade": {
			on(kill, 1, 4), at(stormPeak), on((*machine).Upgrade, 0), on(start, 0), on((*machine).Upgrade, 3), on(start, 3), on((*machine).Upgrade, 2), on(start, 2),
		},
		"two-full-disks": {
			on(kill, 1, 4), at(stormPeak), on(fill, 0, 3), stopsItself(0, "no space"), stopsItself(3, "no space"), on(kill, 0, 3), on(start, 0, 3),
		},
		"a-moving-seat": slices.Concat([]chore{add(5, ""), drain(2), pass(500 * time.Millisecond), on(kill, 4)}, ordinaryRestarts["two-restart"].steps(nothing)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := restarting(name)
			play(t, s, crash, slices.Concat([]chore{at(15 * time.Second)}, chores, []chore{at(s.Duration - 8*time.Second), on(startIfDown, 1, 4)})...).demandNoLapse(t)
		})
	}
}
