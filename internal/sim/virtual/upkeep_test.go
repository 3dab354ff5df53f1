package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/chaos"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/host"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// An operator changes a cluster through its API while a scenario is played.
type operator struct {
	*cluster
	ctx     context.Context
	zero    time.Time
	devices *host.Host
	note    func(fault.Blow) // writes a fault in the history
	joined  []*machine
	backup  bytes.Buffer
}

// A chore is one thing that an operator does.
type chore func(*operator) error

// operate does the chores in order. What it returns waits for the last.
func (c *cluster) operate(ctx context.Context, zero time.Time, devices *host.Host, note func(fault.Blow), chores []chore) (finish func() error) {
	o, done := &operator{cluster: c, ctx: ctx, zero: zero, devices: devices, note: note}, make(chan error, 1)
	go func() {
		defer close(done)
		for i, do := range chores {
			if err := do(o); err != nil {
				done <- fmt.Errorf("chore %d, at %v: %w", i+1, time.Since(zero), err)
				return
			}
		}
	}()
	return func() error {
		err := <-done
		c.machines = append(c.machines, o.joined...)
		return err
	}
}

// insist repeats a step until it works.
func (o *operator) insist(within time.Duration, step func() error) error {
	for deadline := time.Now().Add(within); ; time.Sleep(200 * time.Millisecond) {
		if err := step(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// outlast is longer than any drawn fault.
const outlast = 5 * time.Minute

func at(when time.Duration) chore {
	return func(o *operator) error {
		if late := time.Since(o.zero.Add(when)); late > 0 && when > 0 {
			return fmt.Errorf("the chores before it took %v too long", late)
		}
		time.Sleep(time.Until(o.zero.Add(when)))
		return nil
	}
}

// add starts the i-th machine as a new node, in place of another if one is named.
func add(i int, replaces string) chore {
	return admit(i, api.JoinRequest{Site: site(i), Replaces: replaces})
}

func admit(i int, newcomer api.JoinRequest) chore {
	return func(o *operator) error {
		if o.layout.Zones > 1 && newcomer.Zone == "" && newcomer.Replaces == "" {
			newcomer.Zone = rig.ZoneName(o.layout.Zone(i))
		}
		disk := vfs.NewCrashableMem()
		err := o.insist(outlast, func() error {
			_, err := o.authority.Admit(o.ctx, o.client, newcomer, disk, folder)
			return err
		})
		if err != nil {
			return err
		}
		m, err := o.newMachine(i, disk)
		if err != nil {
			return err
		}
		m.build = o.newcomers
		o.joined = append(o.joined, m)
		return m.Start()
	}
}

// spread waits until the seats are even among the given machines, and all have caught up.
func spread(within time.Duration, machines ...int) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			cluster, err := o.client.Cluster(o.ctx)
			if err != nil {
				return err
			}
			held := make([]int, len(machines))
			for _, g := range cluster.Groups {
				for _, seat := range g.Seats {
					i := slices.Index(machines, seat.Node-1)
					if i < 0 || seat.State != api.SeatLeading && seat.State != api.SeatFollowing {
						return fmt.Errorf("group %d has the seat %+v", g.ID, seat)
					}
					held[i]++
				}
			}
			if slices.Max(held)-slices.Min(held) > 1 {
				return fmt.Errorf("the nodes hold %v seats", held)
			}
			return nil
		})
	}
}

// brickUp drops every packet for the given machines' gateways from now on.
func brickUp(machines ...int) chore {
	return func(o *operator) error {
		for _, i := range machines {
			o.udp.sockets.Delete(netip.MustParseAddrPort(site(i).Gateway))
		}
		return nil
	}
}

func drain(i int) chore {
	return func(o *operator) error {
		return o.insist(outlast, func() error { return o.client.DrainNode(o.ctx, site(i).Name) })
	}
}

func remove(i int) chore {
	return func(o *operator) error {
		o.machines[i].doomed.Store(true)
		_, err := o.authority.Dismiss(o.ctx, o.client, site(i).Name)
		return err
	}
}

// stopsItself demands that a machine's node has given up, for the given reason.
func stopsItself(i int, why string) chore {
	return func(o *operator) error {
		return o.insist(3*time.Second, func() error {
			if err := o.machines[i].life.node.Err(); err == nil || !strings.Contains(err.Error(), why) {
				return fmt.Errorf("machine %d's failure is %w", i, err)
			}
			return nil
		})
	}
}

func on(do func(*machine) error, machines ...int) chore {
	return func(o *operator) (err error) {
		for _, i := range machines {
			err = errors.Join(err, do(o.machines[i]))
		}
		return err
	}
}

func start(m *machine) error { return m.Start() }

func kill(m *machine) error {
	m.Kill()
	return nil
}

// destroy leaves nothing of a machine for the checker to count.
func destroy(m *machine) error {
	m.Kill()
	return m.WipeDisk()
}

// upkeep is a fleet on short leases, with dips that end at about 5 s and 25 s.
func upkeep(name string) *scenario.Scenario {
	s := scenario.Default()
	s.Name, s.Duration, s.Contract.Lease = name, 45*time.Second, 12*time.Second
	s.Regions = []scenario.Region{{Name: "north", Devices: 120, MW: 0.07}, {Name: "south", Devices: 80, MW: 0.04}}
	for _, from := range []time.Duration{time.Second, 21 * time.Second} {
		for i, hz := range []float64{50, 49.6, 49.6, 50} {
			s.Frequency.Points = append(s.Frequency.Points, scenario.Point{At: from + time.Duration(i)*time.Second, Hz: hz})
		}
	}
	return &s
}

// demandHistory demands recovery, and a record of every device in both dips.
func (o outcome) demandHistory(t *testing.T) {
	t.Helper()
	o.demandRecovery(t)
	o.demand(t, o.Events == 2 && o.Records == 2*o.Devices && o.MissingRecords == 0 && o.Promises.Saved.Checked >= o.Records,
		"%d events have %d records, %d missing, from %d saved reports", o.Events, o.Records, o.MissingRecords, o.Promises.Saved.Checked)
}

func (o outcome) demandNoLapse(t *testing.T) {
	t.Helper()
	o.demandHistory(t)
	o.demand(t, o.LapsedDevices == 0, "%d devices' leases ran out", o.LapsedDevices)
	o.demand(t, o.Counts, "a region's deliverable power fell short")
}

// Every seat moves, so the first dip's reports reach the end only by being copied.
func TestAClusterMovesToNewMachinesUnnoticed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, upkeep("move"), crash,
		at(6*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""), add(9, ""),
		spread(12*time.Second, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9),
		at(22*time.Second), drain(0), drain(1), drain(2), drain(3), drain(4),
		spread(12*time.Second, 5, 6, 7, 8, 9),
		remove(0), stopsItself(0, "removed"),
		at(40*time.Second),
	).demandNoLapse(t)
}

func TestDevicesFollowAClusterToNewMachines(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := upkeep("follow")
	s.Duration = 130 * time.Second
	play(t, s, crash,
		at(6*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""), add(9, ""),
		drain(0), drain(1), drain(2), drain(3), drain(4), spread(25*time.Second, 5, 6, 7, 8, 9),
		at(110*time.Second), brickUp(0, 1, 2, 3, 4),
	).demandNoLapse(t)
}

func TestTwoDeadMachinesAreReplacedInAStorm(t *testing.T) {
	t.Parallel()
	play(t, upkeep("replace"), powerLoss,
		at(15*time.Second), on(destroy, 1, 3),
		at(22*time.Second), add(5, site(1).Name), add(6, site(3).Name),
		spread(8*time.Second, 0, 2, 4, 5, 6),
		on(destroy, 0, 2), at(34*time.Second), add(7, site(0).Name), add(8, site(2).Name),
		spread(8*time.Second, 4, 5, 6, 7, 8),
	).demandNoLapse(t)
}

func TestANodeThatWasOnlyPausedIsShutOutOnceReplaced(t *testing.T) {
	t.Parallel()
	pause := func(m *machine) error { m.doomed.Store(true); m.Pause(); return nil }
	resume := func(m *machine) error { m.Resume(); return nil }
	play(t, upkeep("zombie"), crash,
		at(10*time.Second), on(pause, 2), add(5, site(2).Name), spread(8*time.Second, 0, 1, 3, 4, 5),
		at(24*time.Second), on(resume, 2), stopsItself(2, "removed"),
	).demandNoLapse(t)
}

// With three disks full the other two must say "saved" to nobody, or the reports
// of the second dip would be lost with them.
func TestFullDisksStopTheirNodesAndLoseNothing(t *testing.T) {
	t.Parallel()
	fill := func(m *machine) error { m.doomed.Store(true); m.life.full.Store(true); return nil }
	const why = "no space left on device; make room"
	play(t, upkeep("full"), powerLoss,
		at(24500*time.Millisecond), on(fill, 0, 1, 2), stopsItself(0, why), stopsItself(1, why), stopsItself(2, why),
		at(30*time.Second), on(kill, 0, 1, 2), on(destroy, 3, 4), on(start, 0, 1, 2, 3, 4),
	).demandHistory(t)
}

// waitsFor demands that the cluster has stopped, and says for which machine.
func waitsFor(i int) chore {
	return func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		for _, g := range cluster.Groups {
			for _, seat := range g.Seats {
				if seat.Node != i+1 && (seat.State != api.SeatInCensus || !slices.Equal(seat.WaitingFor, []int{i + 1}) || seat.Waiting == "") {
					return fmt.Errorf("group %d has the seat %+v", g.ID, seat)
				}
			}
		}
		return err
	}
}

func TestAfterABlackoutTheOperatorGivesUpADeadMachine(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	decide := func(o *operator) error {
		if _, err := o.client.Decide(o.ctx, api.Decision{Stopped: []string{site(1).Name}}); err == nil {
			return errors.New("a running node was declared stopped")
		}
		_, err := o.client.Decide(o.ctx, api.Decision{Stopped: []string{site(4).Name}})
		return err
	}
	play(t, upkeep("decide"), powerLoss,
		at(8*time.Second), on(kill, 0, 1, 2, 3), on(destroy, 4), on(start, 0, 1, 2, 3),
		at(14*time.Second), waitsFor(4), decide, add(5, site(4).Name), spread(8*time.Second, 0, 1, 2, 3, 5),
	).demandHistory(t)
}

// The two disks that are left happen to hold everything, which no node can know.
func TestWithThreeDisksGoneTheClusterWaitsUntilTheLossIsAccepted(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	accept := func(o *operator) error {
		if cluster, err := o.client.Cluster(o.ctx); err != nil || slices.ContainsFunc(cluster.Groups, func(g api.Group) bool { return g.Leader != nil }) {
			return errors.Join(err, errors.New("the cluster has gone on by itself"))
		}
		_, err := o.client.Decide(o.ctx, api.Decision{AcceptLoss: true})
		return err
	}
	play(t, upkeep("accept"), powerLoss,
		at(8*time.Second), on(destroy, 0, 1, 2), on(start, 0, 1, 2),
		at(14*time.Second), accept, spread(5*time.Second, 0, 1, 2, 3, 4),
	).demandHistory(t)
}

func backUp(o *operator) error { return o.client.Backup(o.ctx, &o.backup) }

func rotateKeys(o *operator) error {
	_, err := o.client.RotateKeys(o.ctx, api.Rotation{})
	return err
}

// restore puts the backup on the disks of every machine.
func restore(o *operator) error {
	backup, err := bootstrap.OpenBackup(bytes.NewReader(o.backup.Bytes()), int64(o.backup.Len()), o.authority)
	if err != nil {
		return err
	}
	disk := vfs.NewCrashableMem()
	if err := backup.Restore(disk, o.authority, backup.Sites(), folder); err != nil {
		return err
	}
	return o.install(disk)
}

// install gives every machine its folder of a new cluster.
func (o *operator) install(disk *vfs.MemFS) (err error) {
	for _, m := range o.machines {
		m.disk = m.image(disk, 0)
		if m.identity, err = nodedir.LoadIdentity(m.disk, nodedir.IdentityPath(folder, m.name)); err != nil {
			return err
		}
	}
	return nil
}

// Between the backup and the disaster, every device gets newer plans and newer keys.
func TestARestoreTakesNoDeviceBackAndLocksNoneOut(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s := upkeep("restore")
	s.Duration = time.Minute
	play(t, s, powerLoss,
		at(8*time.Second), backUp, rotateKeys,
		at(17*time.Second), on(destroy, 0, 1, 2, 3, 4), restore, on(start, 0, 1, 2, 3, 4),
	).demandHistory(t)
}

// movingFaults draws faults for a cluster whose seats move, and returns the time
// of the first. A seat on the move is one damaged disk, so these damage none.
func movingFaults(t *testing.T, seed uint64, nodes int) (*scenario.Scenario, time.Duration) {
	base := upkeep("moves")
	base.Cluster.Nodes = nodes
	s := keptOr(t, chaos.Draw(base, seed))
	first := s.Duration
	for i := range s.Faults {
		f := &s.Faults[i]
		if f.Do == scenario.Wipe || f.Do == scenario.Rollback {
			f.Do, f.Age = scenario.Kill, 0
		}
		if f.Do != scenario.Upgrade {
			first = min(first, f.At)
		}
	}
	return s, first
}

func TestSeatsMoveThroughFaults(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	last := depth.Choose[uint64](1, 20, 100)
	for seed := uint64(1); seed <= last; seed++ {
		how, early := []death{crash, powerLoss, tornWrite}[seed%3], time.Duration(seed%4)*time.Second
		t.Run(fmt.Sprint("grow-", seed), func(t *testing.T) {
			t.Parallel()
			s, first := movingFaults(t, seed, 5)
			play(t, s, how, at(max(first-early, 0)), add(5, ""), add(6, ""), drain(0), drain(1), spread(outlast, 2, 3, 4, 5, 6)).demandRecovery(t)
		})
		t.Run(fmt.Sprint("shrink-", seed), func(t *testing.T) {
			t.Parallel()
			s, first := movingFaults(t, seed, 7)
			play(t, s, how, at(max(first-early, 0)), drain(0), drain(1), spread(outlast, 2, 3, 4, 5, 6)).demandRecovery(t)
		})
	}
}
