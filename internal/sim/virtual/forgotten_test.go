package virtual

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
)

// Every home is told that its report is saved, and keeps it on flash as a receipt. The cluster is then restored
// from an older backup, or goes on from two disks that were away.
func TestReportsThatHomesStillHoldAreSavedAgainAfterADisaster(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, chores := range map[string][]chore{
		"restore": {at(8 * time.Second), backUp, at(30 * time.Second), on(destroy, allFive...), restore, on(start, allFive...)},
		"restore-twice": {
			at(8 * time.Second), backUp, at(12 * time.Second), on(destroy, allFive...), restore, on(start, allFive...),
			at(40 * time.Second), on(destroy, allFive...), restore, on(start, allFive...),
		},
		"accepted-loss": {
			at(8 * time.Second), on(kill, 3, 4),
			at(30 * time.Second), on(destroy, 0, 1, 2), on(start, allFive...), pass(5 * time.Second), acceptLoss,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := upkeep("receipts-" + name)
			s.Duration = 110 * time.Second
			play(t, s, powerLoss, append(chores, excuse("the meter's recording is forgotten, and nobody imports it again", "settlement", "energy"))...)
		})
	}
}

// Homes come back with old disks while the cluster is being restored, so they do not name their last versions.
func TestARestoreGrantsNoVersionAgainToAHomeWithAnOldDisk(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: restore-and-old-disks, duration: 60s, contract: {lease: 12s}, regions: [{name: north, devices: 100, mw: 0.06}],
  faults: [{at: 31s, do: rollback_devices, age: 25s, share: 0.2}]}`)
	o := play(t, s, powerLoss,
		at(2*time.Second), backUp, at(30*time.Second), on(destroy, allFive...), at(33*time.Second), restore, on(start, allFive...))
	o.demand(t, o.Promises.Version.Broken == 0, "%d times a version went back: %v", o.Promises.Version.Broken, o.Promises.Version.Examples)
}

func setLease(lease time.Duration) chore {
	return func(o *operator) error {
		status, err := o.client.Contract(o.ctx)
		if err != nil {
			return err
		}
		status.Contract.Lease = api.InSeconds(lease)
		_, err = o.client.SetContract(o.ctx, status.Contract)
		return err
	}
}

// The lease is lengthened after the backup. Homes are then cut off with such plans, and the cluster is restored.
// It must not give their watts to others while those are valid (promise 5).
func TestARestoreAllowsForALeaseThatWasLengthenedAfterTheBackup(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, c := range map[string]struct {
		scenario string
		chores   []chore
	}{
		"half of a region": {
			`{name: restore-and-lease-after-the-backup, duration: 190s, contract: {lease: 30s, longest_lease: 5m},
  regions: [{name: north, devices: 300, mw: 0.1}, {name: south, devices: 100, mw: 0.04}],
  frequency: {points: [[0s, 50], [160s, 50], [161s, 49.6], [165s, 49.6], [166s, 50]]},
  faults: [{at: 30s, do: cut_region, region: north, share: 0.5, for: 140s}]}`,
			[]chore{at(time.Second), backUp, at(8 * time.Second), setLease(5 * time.Minute), at(32 * time.Second)},
		},
		"a whole region": {
			`{name: longer-lease, duration: 200s, contract: {lease: 12s, longest_lease: 5m},
  regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 300, mw: 0.18}],
  frequency: {points: [[0s, 50], [150s, 50], [151s, 49.6], [156s, 49.6], [157s, 50]]},
  faults: [{at: 20s, do: cut_region, region: south, for: 150s}]}`,
			[]chore{at(time.Second), backUp, at(2 * time.Second), setLease(5 * time.Minute), at(25 * time.Second)},
		},
		"shortened again": {
			`{name: longer-lease-for-a-while, duration: 150s, contract: {lease: 12s, longest_lease: 2m},
  regions: [{name: north, devices: 300, mw: 0.18}],
  faults: [{at: 20s, do: cut_region, region: north, share: 0.3, for: 100s}]}`,
			[]chore{at(2 * time.Second), backUp, setLease(2 * time.Minute), at(21 * time.Second), setLease(12 * time.Second), at(40 * time.Second)},
		},
		"a few homes": {
			`{name: longer-lease-and-restore, duration: 170s, contract: {lease: 12s, longest_lease: 2m},
  regions: [{name: north, devices: 300, mw: 0.18}],
  faults: [{at: 59s, do: cut_region, region: north, share: 0.3, for: 60s}]}`,
			[]chore{at(2 * time.Second), backUp, setLease(2 * time.Minute), at(time.Minute)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := play(t, parsed(t, c.scenario), powerLoss, append(c.chores, on(destroy, allFive...), restore, on(start, allFive...))...)
			o.demand(t, o.Kept(), "%.1f%% of the contract was in force; broken: %v", 100*o.InForceMax, o.Broken())
		})
	}
}

// fallBack restores a backup twice. The later restore is started first, and is then given up for the earlier one,
// whose directory no home may take any more.
func fallBack(t *testing.T, then ...chore) outcome {
	earlier := vfs.NewCrashableMem()
	restoreAside := func(o *operator) error {
		backup, err := bootstrap.OpenBackup(bytes.NewReader(o.backup.Bytes()), int64(o.backup.Len()), o.authority)
		if err != nil {
			return err
		}
		return backup.Restore(earlier, o.authority, backup.Sites(), folder)
	}
	s := parsed(t, `{name: superseded, duration: 100s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.03}]}`)
	return play(t, s, powerLoss, append([]chore{
		at(3 * time.Second), backUp, restoreAside,
		at(5 * time.Second), on(destroy, allFive...), restore, on(start, allFive...),
		at(20 * time.Second), notWarned("directory_superseded", 0),
		on(destroy, allFive...), func(o *operator) error { return o.install(earlier) }, on(start, allFive...),
	}, then...)...)
}

// The operator is told so, and restores again.
func TestARestoreThatALaterOneHasSupersededSaysSo(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := fallBack(t, warned("directory_superseded", "newer directory", 20*time.Second),
		on(destroy, allFive...), restore, on(start, allFive...), allLeased(30*time.Second))
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}

// callHomes does what the warning says.
func callHomes(o *operator) error {
	w, _, err := o.warning("directory_superseded", "newer directory")
	if err != nil {
		return err
	}
	var held uint64
	if _, err := fmt.Sscanf(w.Remedy[strings.LastIndex(w.Remedy, "call-homes"):], "call-homes %d", &held); err != nil {
		return err
	}
	if _, err := o.authority.CallHomes(o.ctx, o.client, math.MaxUint64); err == nil {
		return errors.New("the authority signed above a forged serial")
	}
	_, err = o.authority.CallHomes(o.ctx, o.client, held)
	return err
}

// O5.
func TestHomesComeBackToARestoreThatALaterOneHasSuperseded(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	o := fallBack(t, callHomes, allLeased(30*time.Second), notWarned("directory_superseded", 0))
	o.demand(t, o.UnleasedAtEnd == 0 && o.Kept(), "%d devices hold no plan; broken: %v", o.UnleasedAtEnd, o.Broken())
}

// O164. The first restore is dated a day ahead, and the second has an authority's file from before it.
func TestHomesComeBackFromARestoreThatWasMadeByAFastClock(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	restoreAhead := func(o *operator) error {
		defer func(founded uint64) { o.authority.Founded = founded }(o.authority.Founded)
		o.authority.Founded = uint64(time.Now().Add(24 * time.Hour).UnixMilli())
		return restore(o)
	}
	s := parsed(t, `{name: fast-restore, duration: 100s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.03}]}`)
	o := play(t, s, powerLoss, at(3*time.Second), backUp, at(5*time.Second), on(destroy, allFive...), restoreAhead, on(start, allFive...),
		at(20*time.Second), on(destroy, allFive...), restore, on(start, allFive...), callHomes, allLeased(30*time.Second))
	o.demand(t, o.UnleasedAtEnd == 0 && o.Kept(), "%d devices hold no plan; broken: %v", o.UnleasedAtEnd, o.Broken())
}

// The backup is taken while a share is being halved. The restored cluster cannot know that the change was finished.
func TestARestorePublishesNoCoverOfAContractThatHasEnded(t *testing.T) {
	t.Parallel()
	s := parsed(t, `{name: restore-in-a-change, duration: 45s, contract: {lease: 12s},
  regions: [{name: north, devices: 40, mw: 0.02}, {name: south, devices: 20, mw: 0.01}], amendments: [{at: 5s, mw: {north: 0.01}}]}`)
	o := play(t, s, powerLoss, at(5200*time.Millisecond), backUp, at(25*time.Second), on(destroy, allFive...), restore, on(start, allFive...))
	o.demand(t, o.Promises.Overshoot.Broken == 0, "%v", o.Promises.Overshoot.Examples)
}

// The share is halved just after the restore, so the forgotten time was all under the old cover.
func TestARestorePublishesNoCoverOfAContractThatEndsAsItLearns(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	s := parsed(t, `{name: change-in-a-restore, duration: 60s, contract: {lease: 12s},
  regions: [{name: north, devices: 40, mw: 0.02}, {name: south, devices: 20, mw: 0.01}], amendments: [{at: 16s, mw: {north: 0.01}}],
  faults: [{at: 9s, do: cut_region, region: north, for: 40s}]}`)
	o := play(t, s, powerLoss, at(5*time.Second), backUp, at(10*time.Second), on(destroy, allFive...), restore, on(start, allFive...))
	o.demand(t, o.Promises.Overshoot.Broken == 0, "%v", o.Promises.Overshoot.Examples)
}

// addAroundALoss adds a node while two are down. The cluster goes on from those two, and another node is added.
func addAroundALoss(t *testing.T) (lost, later bootstrap.Change) {
	sign := func(i int, made *bootstrap.Change) chore {
		return func(o *operator) error {
			return o.insist(30*time.Second, func() (err error) {
				*made, err = o.authority.Admit(o.ctx, o.client, api.JoinRequest{Site: site(i)}, vfs.NewCrashableMem(), folder)
				return err
			})
		}
	}
	accept := func(o *operator) error {
		_, err := o.client.Decide(o.ctx, api.Decision{AcceptLoss: true})
		return err
	}
	s := parsed(t, `{name: lost-directory, duration: 90s, contract: {lease: 12s}, regions: [{name: north, devices: 20, mw: 0.01}]}`)
	play(t, s, powerLoss, at(5*time.Second), on(kill, 3, 4), at(10*time.Second), sign(5, &lost),
		at(30*time.Second), on(destroy, 0, 1, 2), on(start, allFive...), at(45*time.Second), accept, at(60*time.Second), sign(6, &later))
	if lost.Added == nil || later.Added == nil {
		t.Fatal("a node was not added")
	}
	return lost, later
}

func TestADirectoryAfterAnAcceptedLossIsNewerThanOneThatWasLost(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if lost, later := addAroundALoss(t); later.Serial <= lost.Serial {
		t.Errorf("directory %d is no newer than the lost %d, so no home will fetch it", later.Serial, lost.Serial)
	}
}

func TestANodeAddedAfterAnAcceptedLossHasAKeyOfItsOwn(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if lost, later := addAroundALoss(t); later.Added.Key == lost.Added.Key {
		t.Errorf("%s has the key of the forgotten %s", later.Added.Name, lost.Added.Name)
	}
}

// North covers for south when a dip begins, and its share is lowered in the dip. The restored cluster has
// forgotten the loan, on which responses still run. So it may not publish the new contract's cover (promise 5).
func TestARestorePublishesALoanThatResponsesStillHold(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: loan-in-a-dip, duration: 75s, contract: {lease: 12s},
  regions: [{name: north, devices: 200, mw: 0.1}, {name: south, devices: 150, mw: 0.1}], amendments: [{at: 32s, mw: {north: 0.06}}],
  frequency: {points: [[0s, 50], [30s, 50], [31s, 49.6], [70s, 49.6], [71s, 50]]},
  faults: [{at: 3s, do: cut_region, region: south, for: 70s}]}`)
	o := play(t, s, powerLoss, at(40*time.Second), backUp, at(42*time.Second), on(destroy, allFive...), restore, on(start, allFive...))
	o.demand(t, o.Promises.Overshoot.Broken == 0, "%v", o.Promises.Overshoot.Examples)
}

// goBack has a first restore run, and get a chore done. A second takes over, and is then given up for the first.
func goBack(t *testing.T, inFirst, then chore) {
	var putBack []func()
	setAside := func(m *machine) error {
		m.Kill()
		disk, identity := m.disk, m.identity
		putBack = append(putBack, func() { m.disk, m.identity = disk, identity })
		return nil
	}
	insisting := func(o *operator) error { return o.insist(20*time.Second, func() error { return inFirst(o) }) }
	putAllBack := func(*operator) error {
		for _, one := range putBack {
			one()
		}
		return nil
	}
	s := parsed(t, `{name: called-back, duration: 140s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.03}]}`)
	play(t, s, powerLoss, at(3*time.Second), backUp, at(5*time.Second), on(destroy, allFive...), restore, on(start, allFive...), insisting,
		at(20*time.Second), on(setAside, allFive...), restore, on(start, allFive...),
		at(45*time.Second), on(destroy, allFive...), putAllBack, on(start, allFive...), then)
}

func TestHomesAreNotCalledBackToARestoreThatWasConfirmed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	goBack(t, func(o *operator) error { return o.client.Confirm(o.ctx, api.Confirmation{Roster: true}) }, func(o *operator) error {
		w, _, err := o.warning("directory_superseded", "newer directory")
		if err != nil || !strings.Contains(w.Remedy, "restore a backup again") {
			return errors.Join(fmt.Errorf("the remedy is %q", w.Remedy), err)
		}
		if _, err := o.authority.CallHomes(o.ctx, o.client, 0); err == nil || !strings.Contains(err.Error(), "restore a backup again") {
			return errors.Join(errors.New("the call was not refused"), err)
		}
		return nil
	})
}

// B1150. The first restore runs, and has its contract set. A second takes over, sees a dip, and is then given up for the first.
func TestARestoreThatHomesAreCalledBackToAssumesTheContractThatItMissed(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	var putBack []func()
	setAside := func(m *machine) error {
		m.Kill()
		disk, identity := m.disk, m.identity
		putBack = append(putBack, func() { m.disk, m.identity = disk, identity })
		return nil
	}
	goBack := func(*operator) error {
		for _, one := range putBack {
			one()
		}
		return nil
	}
	settleMissedDip := func(o *operator) error {
		var samples []api.Sample
		for i, hz := range []float64{50, 50, 49.6, 49.6, 49.6, 50, 50, 50, 50, 50, 50, 50} {
			samples = append(samples, api.Sample{Time: o.zero.Add(time.Duration(i+38) * time.Second), Hz: hz})
		}
		return o.insist(20*time.Second, func() error {
			if err := o.client.PostMeter(o.ctx, samples); err != nil {
				return err
			}
			events, err := o.client.Events(o.ctx)
			if err != nil || len(events) != 1 {
				return errors.Join(fmt.Errorf("the events are %v", events), err)
			}
			statement, err := o.client.Settle(o.ctx, events[0].ID)
			if err == nil && statement.ShareSource != api.ShareAssumed {
				return fmt.Errorf("the contract of the missed dip is %q, and not assumed", statement.ShareSource)
			}
			return err
		})
	}
	s := parsed(t, `{name: called-back-to-a-contract, duration: 170s, contract: {lease: 12s}, regions: [{name: north, devices: 60, mw: 0.03}]}`)
	play(t, s, powerLoss, at(3*time.Second), backUp, at(5*time.Second), on(destroy, allFive...), restore, on(start, allFive...),
		at(10*time.Second), setShare("north", 20_000), at(25*time.Second), on(setAside, allFive...), restore, on(start, allFive...),
		at(55*time.Second), on(destroy, allFive...), goBack, on(start, allFive...), callHomes, settleMissedDip,
		excuse("the dip that is posted never was", "settlement"))
}
