package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

func discardKeys(o *operator) error {
	_, err := o.client.RotateKeys(o.ctx, api.Rotation{Discard: true})
	return err
}

// allRenewed demands that every device comes to hold a key of the newest epoch.
func allRenewed(within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			keys, err := o.client.Keys(o.ctx)
			if err != nil || len(keys.Secrets) == 0 {
				return errors.Join(err, errors.New("there is no secret"))
			}
			newest, epochs := keys.Secrets[len(keys.Secrets)-1].Epoch, o.devices.Epochs()
			if epochs[newest] != o.devices.Stats().Devices {
				return fmt.Errorf("the devices' keys are of the epochs %v, and not all of %d", epochs, newest)
			}
			return nil
		})
	}
}

// withoutHellos demands that no device begins a handshake during some chores.
func withoutHellos(chores ...chore) chore {
	return func(o *operator) error {
		before := o.devices.Stats().Hellos
		for _, do := range chores {
			if err := do(o); err != nil {
				return err
			}
		}
		if hellos := o.devices.Stats().Hellos - before; hellos > 0 {
			return fmt.Errorf("the devices sent %d hellos", hellos)
		}
		return nil
	}
}

func TestKeysRotateWithNobodyDisarmedAndNeverInAStorm(t *testing.T) {
	t.Parallel()
	const secondDip, secondStormOver = 22500 * time.Millisecond, 26 * time.Second
	play(t, upkeep("rotate"), crash,
		at(8*time.Second), rotateKeys, allRenewed(5*time.Second),
		at(14*time.Second), discardKeys, allRenewed(5*time.Second),
		at(secondDip), withoutHellos(rotateKeys, at(secondStormOver)), allRenewed(8*time.Second),
	).demandNoLapse(t)
}

func TestNeitherABlackoutNorWrongClocksCostAHandshake(t *testing.T) {
	t.Parallel()
	all := []int{0, 1, 2, 3, 4}
	setClock := func(ahead time.Duration) chore {
		return on(func(m *machine) error { return m.SetClock(ahead) }, all...)
	}
	play(t, upkeep("blackout"), powerLoss,
		at(7*time.Second), withoutHellos(
			on(kill, all...), setClock(72*time.Hour), on(start, all...),
			at(14*time.Second), setClock(0), at(40*time.Second),
		),
	).demandHistory(t)
}

// A year away is, to a device, that its epoch is gone and the directory has changed.
func TestAWholeFleetThatWasAwayGetsBackIn(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s := upkeep("long-away")
	s.Duration = 70 * time.Second
	for _, region := range s.Regions {
		s.Faults = append(s.Faults, scenario.Fault{At: 8 * time.Second, Do: scenario.CutRegion, Region: region.Name, For: new(30 * time.Second)})
	}
	play(t, s, crash,
		at(9*time.Second), discardKeys, add(5, ""), add(6, ""), drain(0), drain(1), spread(12*time.Second, 2, 3, 4, 5, 6),
		remove(0), remove(1), discardKeys,
		at(38*time.Second), allRenewed(12*time.Second),
	).demandHistory(t)
}

// allLeased demands that the cluster comes to be sure of every device's plan.
func allLeased(within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			capacity, err := o.client.Capacity(o.ctx)
			if devices := capacity.Fleet.Devices; err == nil && devices.Leased < o.devices.Stats().Devices {
				err = fmt.Errorf("the devices are %+v", devices)
			}
			return err
		})
	}
}

// The thief holds on through a dip, and goes on at its old address to the end.
func TestAStolenNodeIsShutOutWithNoHomeTouched(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, th := upkeep("stolen"), new(thieves)
	s.Contract.LongestLease = time.Hour
	s.Duration = 110 * time.Second
	// The thief swallows the second dip's reports. Half of the homes then reboot before they hear of the theft.
	s.Faults = []scenario.Fault{{At: 27 * time.Second, Do: scenario.RebootDevices, Share: 0.5, For: new(time.Second)}}
	o := play(t, s, crash,
		at(8*time.Second), th.stealNode, th.impersonate,
		at(30*time.Second), th.impersonate, th.shutOutNode, th.impersonate, allLeased(2*s.Contract.Lease), th.noteHeard,
		th.impersonate, at(100*time.Second), allLeased(0), allRenewed(0),
	)
	th.demandHeardOnlyUntilShutOut(t, o)
	o.demand(t, o.Promises.Envelope.Checked > 0, "no envelope was put to the test")
	o.demandHistory(t)
}

// The keys are rotated, as they are every day, while syncs are slow. The fleet config that names the new
// secret then reaches its maker long after the commit.
func TestARotationOnSlowDisksLapsesNobody(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for i, c := range []struct {
		sync  time.Duration
		whose string
	}{{time.Second, "the leader's"}, {550 * time.Millisecond, "the leader's"}, {800 * time.Millisecond, "all"}} {
		t.Run(fmt.Sprintf("%s at %v", c.whose, c.sync), func(t *testing.T) {
			if i > 0 {
				depth.SkipUnlessLong(t)
			}
			t.Parallel()
			var leader int
			slowDown := func(o *operator) error {
				if c.whose == "all" {
					return on(slowEverySync(c.sync), allFive...)(o)
				}
				return on(slowEverySync(c.sync), leader)(o)
			}
			s := parsed(t, `{name: slow-rotation, duration: 240s, contract: {lease: 60s}, regions: [{name: north, devices: 60, mw: 0.035}]}`)
			o := play(t, s, crash, at(10*time.Second), noteLeader(topology.Fleet, &leader), slowDown,
				at(20*time.Second), rotateKeys, at(180*time.Second), mendDisks)
			o.demand(t, o.LapsedDevices == 0, "%d of %d devices' leases ran out", o.LapsedDevices, o.Devices)
		})
	}
}
