package virtual

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
)

// moveTo restarts a node on a machine with another address, on one subnet or another.
func moveTo(subnet int, spoil func(*machine) error) func(*machine) error {
	return func(m *machine) error {
		m.stop()
		m.bind = fmt.Sprintf("127.0.%d.%d", subnet, m.id)
		return spoil(m)
	}
}

func asItIs(*machine) error { return nil }

func movedNodes(want int) chore {
	return inStatus(func(c api.Cluster) error {
		moved := 0
		for _, n := range c.Nodes {
			if n.MovedTo != nil {
				moved++
			}
		}
		if moved != want || c.CanLose != 2 {
			return fmt.Errorf("%d can be lost, and the nodes are %+v", c.CanLose, c.Nodes)
		}
		return nil
	})
}

// The two that have not moved then die, so the homes must have found the others.
func TestThreeNodesComeBackAtNewAddresses(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for disk, spoil := range map[string]func(*machine) error{"sound": asItIs, "old": func(m *machine) error { return m.RestoreDisk(0) }, "empty": (*machine).WipeDisk} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			s := restarting("addresses-" + disk)
			s.Duration = 75 * time.Second
			play(t, s, powerLoss,
				at(3*time.Second), on(func(m *machine) error { return m.CopyDisk(0) }, 0),
				at(stormPeak), on(moveTo(11, spoil), 0), on(moveTo(11, asItIs), 2, 3), on(start, 0, 2, 3), pass(3*time.Second), movedNodes(3),
				warns("node_moved", "node-0 answers at 127.0.11.1"),
				at(48*time.Second), on(kill, 1, 4), at(68*time.Second), on(start, 1, 4),
			).demandNoLapse(t)
		})
	}
}

// Four move in turn. One of them moves again while the fifth is down, and one goes back.
func TestANodeFindsPeersThatHaveAllMoved(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := restarting("moved-again")
	s.Duration = 60 * time.Second
	home := func(m *machine) error { m.stop(); m.bind = ""; return m.Start() }
	play(t, s, crash,
		at(8*time.Second), on(moveTo(11, start), 1, 2), pass(4*time.Second), on(moveTo(11, start), 3, 4), pass(3*time.Second), movedNodes(4),
		at(30*time.Second), on(kill, 0), on(moveTo(12, start), 1), pass(4*time.Second), on(kill, 2),
		at(50*time.Second), on(start, 0), on(home, 2), pass(3*time.Second), movedNodes(3),
	).demandNoLapse(t)
}

func TestTheAuthorityReachesALeaderThatHasMoved(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	moveLeader := func(o *operator) error {
		c, err := o.client.Cluster(o.ctx)
		if err != nil {
			return err
		}
		for i := range 4 { // the one that stays does not lead
			if err := moveTo(11, start)(o.machines[(*c.Groups[0].Leader+i+4)%5]); err != nil {
				return err
			}
			time.Sleep(2 * time.Second)
		}
		return o.insist(20*time.Second, func() error {
			if c, err = o.client.Cluster(o.ctx); err == nil && (c.Groups[0].Leader == nil || c.Nodes[*c.Groups[0].Leader-1].MovedTo == nil) {
				return fmt.Errorf("the fleet group is not led by a node that has moved: %+v", c.Groups[0])
			}
			return err
		})
	}
	s := restarting("moved-leader")
	play(t, s, crash, at(6*time.Second), moveLeader, add(5, ""), at(s.Duration-time.Second)).demandNoLapse(t)
}

// Without a reading of a leader's clock, no report that it saves can be placed.
func TestTheMeterReadsTheClocksOfNodesThatHaveMoved(t *testing.T) {
	t.Parallel()
	readsAll := func(o *operator) error {
		reader := o.client.ClockReader()
		return o.insist(10*time.Second, func() error {
			if trips := reader.Read(o.ctx, time.Now); len(trips) != len(o.machines) {
				return fmt.Errorf("the meter reads only %v", trips)
			}
			return nil
		})
	}
	play(t, restarting("moved-clocks"), crash, at(6*time.Second), on(moveTo(11, start), 0, 3), readsAll)
}

func TestTheAuthorityReachesNodesThatHaveSwappedAddresses(t *testing.T) {
	t.Parallel()
	swap := func(o *operator) error {
		a, b := o.machines[0], o.machines[1]
		a.stop()
		b.stop()
		a.bind, b.bind = netip.MustParseAddrPort(b.site().Mesh).Addr().String(), netip.MustParseAddrPort(a.site().Mesh).Addr().String()
		return errors.Join(a.Start(), b.Start())
	}
	callsBoth := func(o *operator) error {
		_, first := o.client.At(0).Cluster(o.ctx)
		_, second := o.client.At(1).Cluster(o.ctx)
		return errors.Join(first, second)
	}
	play(t, restarting("swapped"), crash, at(6*time.Second), swap, pass(5*time.Second), movedNodes(2), callsBoth)
}
