package virtual

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/unit"
)

func setShare(region string, share unit.Watts) chore {
	return func(o *operator) error {
		status, err := o.client.Contract(o.ctx)
		if err != nil {
			return err
		}
		status.Contract.Shares[region] = share
		_, err = o.client.SetContract(o.ctx, status.Contract)
		return err
	}
}

// inForce demands that the fleet's share is the given one, and is armed, with no change under way.
func inForce(share unit.Watts) chore {
	return func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if f := c.Fleet; err == nil && (f.Share != share || f.Armed < share.Percent(97) || f.Armed > share.Percent(105) || c.Change != nil) {
			err = fmt.Errorf("%d W were confirmed; %d W are due, %d W are armed, and the change is %+v", share, f.Share, f.Armed, c.Change)
		}
		return err
	}
}

func acceptLoss(o *operator) error {
	_, err := o.client.Decide(o.ctx, api.Decision{AcceptLoss: true})
	return err
}

func pass(d time.Duration) chore {
	return func(*operator) error {
		time.Sleep(d)
		return nil
	}
}

// Nodes 0 to 4 hold the fleet group. The two that are left never saw the last
// two contracts, which the shard's nodes still hold.
func TestAfterTheFleetGroupLosesEntriesTheConfirmedContractIsInForce(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: lost-fleet config, duration: 85s, cluster: {nodes: 10}, contract: {lease: 12s},
  regions: [{name: north, devices: 300, mw: 0.18}]}`)
	o := play(t, s, powerLoss,
		at(time.Second), on(kill, 3, 4), at(3*time.Second), setShare("north", 170_000), at(13*time.Second), setShare("north", 160_000),
		at(23*time.Second), on(destroy, 0, 1, 2), on(start, allFive...), pass(5*time.Second), acceptLoss,
		at(55*time.Second), inForce(160_000), setShare("north", 120_000),
		at(80*time.Second), inForce(120_000), audited(1, "began epoch 2, because fleet"))
	o.demand(t, o.Kept(), "broken: %v", o.Broken())
}

// Nodes 5 to 9 hold the north's shard, and 10 to 14 the south's. Two nodes are down
// while the south lends to the north, and then the other three disks are lost.
func TestAfterAShardLosesEntriesNoLoanIsSpentTwice(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for name, first := range map[string]int{"the borrower": 5, "the lender": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := parsed(t, `{name: lost-loan, duration: 105s, cluster: {nodes: 15}, contract: {lease: 12s},
  regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 300, mw: 0.18}],
  faults: [{at: 4s, do: cut_region, region: south, for: 60s}]}`)
			lent := func(o *operator) error {
				c, err := o.client.Capacity(o.ctx)
				if err == nil && c.Regions[1].Lent == 0 {
					err = fmt.Errorf("the south has lent nothing, and its ceiling is %d W", c.Regions[1].Ceiling)
				}
				return err
			}
			play(t, s, powerLoss,
				at(time.Second), on(kill, first+3, first+4), at(60*time.Second), lent,
				on(destroy, first, first+1, first+2), on(start, first, first+1, first+2, first+3, first+4), pass(5*time.Second), acceptLoss,
				at(103*time.Second), inForce(360_000), audited(1, "began epoch"),
			).demandRecovery(t)
		})
	}
}

// Nodes 5 to 9 hold the north's shard, and 10 to 14 the south's, which stops. The north's homes lose their plans in the outage.
func TestAfterAShardsLossTheOthersAreArmedThoughOneStaysDown(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, `{name: loss-beside-a-dead-shard, duration: 200s, cluster: {nodes: 15}, contract: {lease: 12s},
  regions: [{name: north, devices: 300, mw: 0.18}, {name: south, devices: 100, mw: 0.04}]}`)
	var without api.Capacity
	o := play(t, s, powerLoss,
		at(time.Second), on(kill, 8, 9, 10, 11, 12), at(3*time.Second), on(destroy, 5, 6, 7),
		at(20*time.Second), on(start, 5, 6, 7, 8, 9), pass(5*time.Second), acceptLoss,
		at(120*time.Second), readCapacity(&without), on(start, 10, 11, 12), at(195*time.Second), inForce(220_000))
	// The south's cover comes off the north's order. As much again is withheld, since the south may have taken over the north's lapsed share.
	north := without.Shards[0]
	withheld := slices.ContainsFunc(without.Warnings, func(w api.Warning) bool { return w.Code == "share_withheld" })
	o.demand(t, north.Ordered == 170_000 && withheld && north.Armed >= unit.Watts(160_000).Percent(97), "without the south, the north was %+v: %v", north, without.Warnings)
}

// recoverFrom makes a new cluster from some machines' disks, and puts it on every machine.
func (o *operator) recoverFrom(d bootstrap.Disaster, machines ...int) (*bootstrap.Recovery, error) {
	for _, i := range machines {
		d.Survivors = append(d.Survivors, bootstrap.Survivor{Disk: o.machines[i].disk, Dir: nodedir.DataPath(folder, site(i).Name)})
	}
	disk := vfs.NewCrashableMem()
	recovery, err := bootstrap.Recover(d, disk, o.authority, folder)
	if err != nil {
		return nil, err
	}
	return recovery, o.install(disk)
}

// changeUnderWay waits until a change of contract is under way, or until none is.
func changeUnderWay(want bool) chore {
	return func(o *operator) error {
		return o.insist(3*time.Second, func() error {
			status, err := o.client.Contract(o.ctx)
			if err == nil && status.Changing != want {
				err = fmt.Errorf("the contract is %+v", status)
			}
			return err
		})
	}
}

// Three machines are gone, with their identities. Of the two disks left, one
// missed the first storm and a change of contract.
//
// A change that is still under way cannot end while a forgotten plan may be
// responding: that is until 50 s after the second dip, which ends at 24 s.
func TestAClusterIsRecoveredFromTwoDisksAndTheAuthority(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	fromTwoDisks := func(o *operator) error {
		recovery, err := o.recoverFrom(bootstrap.Disaster{}, 3, 4)
		if err != nil {
			return err
		}
		for id, g := range recovery.Groups {
			if g.Complete() || g.Node != site(4).Name || g.Until.Time().Sub(o.zero) < 7*time.Second {
				return fmt.Errorf("group %d was recovered as %+v", id, g)
			}
		}
		return nil
	}
	t.Run("after a change", func(t *testing.T) {
		t.Parallel()
		s := upkeep("recover")
		s.Duration = time.Minute
		play(t, s, powerLoss,
			at(time.Second), on(kill, 3),
			at(7*time.Second), setShare("north", 69_000),
			at(9*time.Second), changeUnderWay(false), pass(100*time.Millisecond),
			on(destroy, 0, 1, 2), on(kill, 4), fromTwoDisks, on(start, allFive...),
			at(58*time.Second), inForce(109_000), audited(1, "set the contract"),
		).demandHistory(t)
	})
	t.Run("during a change", func(t *testing.T) {
		t.Parallel()
		s := upkeep("recover-changing")
		s.Duration = 85 * time.Second
		play(t, s, powerLoss,
			at(time.Second), on(kill, 3),
			at(9*time.Second), setShare("north", 60_000), pass(100*time.Millisecond), changeUnderWay(true),
			on(destroy, 0, 1, 2), on(kill, 4), fromTwoDisks, on(start, allFive...),
			at(58*time.Second), changeUnderWay(true),
			at(83*time.Second), inForce(100_000), audited(1, "set the contract"),
		).demandHistory(t)
	})
}

func TestARecoveryCanDropAnEntryThatCannotBeApplied(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	dropIt := func(o *operator) error {
		_, matched, err := o.warning("seat_halted", `fleet cannot apply entry (\d+)`)
		if err != nil {
			return err
		}
		index, _ := strconv.ParseInt(matched[1], 10, 64)
		if err := on(kill, allFive...)(o); err != nil {
			return err
		}
		recovery, err := o.recoverFrom(bootstrap.Disaster{DropFrom: map[string]int64{"fleet": index}}, allFive...)
		if err == nil && (recovery.Groups[0].Complete() || !recovery.Groups[1].Complete()) {
			err = fmt.Errorf("the groups were recovered as %+v", recovery.Groups)
		}
		return err
	}
	s := upkeep("drop")
	s.Duration = time.Minute
	play(t, s, powerLoss,
		at(8*time.Second), plantBug(once(topology.Fleet, contains(`"Propose"`), func([]byte) []byte { panic("a bug") }), allFive...),
		setShareInVain, dropIt, on(start, allFive...),
		at(58*time.Second), inForce(110_000), audited(0, "set the contract"),
	).demandHistory(t)
}
