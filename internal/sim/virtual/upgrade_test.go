package virtual

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/format"
	"prearm/internal/core/shard"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/next"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

var (
	shippedFormat = int(format.Shipped.Newest().Number)
	nextFormat    = int(next.Build.Newest().Number)
	tooNew        = fmt.Sprintf("has format %d, and this program's newest is %d", nextFormat, shippedFormat)
)

// The first storm meets a mix of builds, and the second the change of format. Then one
// node is refilled and the rest restart, so the next format's snapshots and logs are read.
func TestEachNodeIsUpgradedInTurnThroughAStorm(t *testing.T) {
	t.Parallel()
	s := upkeep("upgrade")
	for n, at := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 11 * time.Second, 17 * time.Second, 23 * time.Second} {
		s.Faults = append(s.Faults, scenario.Fault{At: at, Do: scenario.Upgrade, Node: scenario.Targets{scenario.Number(n)}, For: new(500 * time.Millisecond)})
	}
	play(t, s, crash,
		at(22*time.Second), inFormat(shippedFormat), homesSpeakNewer(false),
		at(32*time.Second), inFormat(nextFormat), homesSpeakNewer(true), audited(1, "committed the upgrade"),
		on(destroy, 0), on(start, 0), spread(5*time.Second, allFive...),
		on(kill, 1, 2), unreadableAsShipped(1), on(start, 1, 2), spread(5*time.Second, allFive...),
	).demandNoLapse(t)
}

// A read waits for a shard's next entry, so the node stops in the middle of it.
func TestAStoppingNodeDoesNotSayThatNothingIsArmed(t *testing.T) {
	t.Parallel()
	s := parsed(t, `{name: stop, duration: 4s, regions: [{name: north, devices: 20, mw: 0.01}]}`)
	askWhileStopping := func(o *operator) error {
		stopped := make(chan struct{})
		time.AfterFunc(20*time.Millisecond, func() {
			o.machines[0].stop()
			close(stopped)
		})
		o.client.Prefer(0)
		c, err := o.client.Capacity(o.ctx)
		<-stopped
		if err == nil && c.Fleet.Armed == 0 {
			return fmt.Errorf("node %d answered, with %d W armed", c.Node, c.Fleet.Armed)
		}
		return err
	}
	nextBeat := func(*operator) error {
		time.Sleep(shard.UntilCommit(unit.FromTime(time.Now()), shard.CommitInterval) + 30*time.Millisecond)
		return nil
	}
	play(t, s, crash, at(time.Second), nextBeat, askWhileStopping, on(start, 0)).demandRecovery(t)
}

// Both dips' reports are saved by new builds, and must be read by old ones.
func TestAnUpgradeCanBeTakenBackUntilItIsCommitted(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, upkeep("take-back"), crash,
		roll(next.Build, 0, 1, 2, 3), warns("upgrade_unfinished", "4 of the 5"), cannotCommit(nextFormat, `"node-4" has no format`),
		on((*machine).Upgrade, 4), cannotCommit(nextFormat, `"node-4" does not answer`),
		on(start, 4), spread(5*time.Second, allFive...), warns("upgrade_uncommitted", "Every node"),
		at(26*time.Second), roll(format.Shipped, allFive...), inFormat(shippedFormat), homesSpeakNewer(false),
	).demandNoLapse(t)
}

// Homes that have changed over must find their way back to the restored cluster's protocol.
func TestAfterTheCommitOnlyABackupLeadsBack(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := upkeep("committed")
	s.Duration = 80 * time.Second
	s.Frequency.Points = s.Frequency.Points[:4] // one dip, which the backup holds
	refusesItsFolder := func(m *machine) error {
		if err := m.Start(); err == nil || !strings.Contains(err.Error(), tooNew) {
			return errors.Join(err, errors.New("the old build did not refuse its folder"))
		}
		m.doomed.Store(true)
		return nil
	}
	play(t, s, crash,
		at(8*time.Second), backUp, roll(next.Build, allFive...), commitUpgrade, commitUpgrade, cannotCommit(shippedFormat, "cannot go back"),
		pass(6*time.Second), homesSpeakNewer(true),
		on(installing(format.Shipped), 4), on(refusesItsFolder, 4),
		on(destroy, 4), on(start, 4), stopsItself(4, tooNew),
		on(installing(format.Shipped), allFive...), restore, on(start, allFive...),
	).demandRecovery(t)
}

// installing stops a machine's node, and gives it a build.
func installing(build format.Build) func(*machine) error {
	return func(m *machine) error {
		m.stop()
		m.build = build
		return nil
	}
}

// roll does what the operating guide says: one node at a time, each caught up before the next.
func roll(build format.Build, machines ...int) chore {
	return func(o *operator) (err error) {
		for _, i := range machines {
			err = errors.Join(err, on(installing(build), i)(o), on(start, i)(o), spread(5*time.Second, allFive...)(o))
		}
		return err
	}
}

func commitUpgrade(o *operator) error { return o.client.CommitUpgrade(o.ctx, nextFormat) }

func inFormat(want int) chore {
	return func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		if err == nil && cluster.Format != want {
			return fmt.Errorf("the cluster is in format %d, not %d", cluster.Format, want)
		}
		return err
	}
}

func cannotCommit(to int, why string) chore {
	return func(o *operator) error {
		if err := o.client.CommitUpgrade(o.ctx, to); err == nil || !strings.Contains(err.Error(), why) {
			return errors.Join(err, fmt.Errorf("format %d was not refused with %q", to, why))
		}
		return nil
	}
}

// homesSpeakNewer demands that about half of the next second's replies are in the next protocol, or that none has ever been.
func homesSpeakNewer(want bool) chore {
	return func(o *operator) error {
		before := o.devices.Stats()
		if !want {
			if before.Newer > 0 {
				return fmt.Errorf("%d replies were to homes in the next protocol", before.Newer)
			}
			return nil
		}
		time.Sleep(time.Second)
		after := o.devices.Stats()
		newer := after.Newer - before.Newer
		if all := after.Received - before.Received; newer < all/5 || newer > all*4/5 || all == 0 {
			return fmt.Errorf("%d of %d replies were to homes in the next protocol", newer, all)
		}
		return nil
	}
}

// unreadableAsShipped shows that the log of a stopped machine really is in the next format.
func unreadableAsShipped(i int) chore {
	return func(o *operator) error {
		m := o.machines[i]
		err := node.Inspect(m.disk, nodedir.DataPath(folder, m.name), format.Shipped, func(checkin.DeviceID, checkin.ReportNumber, int) {})
		if err == nil || !strings.Contains(err.Error(), tooNew) {
			return errors.Join(err, errors.New("the shipped build did not refuse the log"))
		}
		return nil
	}
}
