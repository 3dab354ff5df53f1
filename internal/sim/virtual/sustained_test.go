package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// A hundred dips in an hour, of uneven depths and lengths. Nothing may be left over from one to the next: no home's
// report or wait, no seat's log, and in the end no statement, though nobody asks for them.
func TestSustainedDipsBuildNoBacklog(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	const dips, apart = 100, 36 * time.Second
	s := parsed(t, `
name: sustained
duration: 92m
contract: {product: droop, lease: 120s}
regions: [{name: north, devices: 40, mw: 0.03}, {name: south, devices: 12, mw: 0.009}]
fleet: {noise_hz: 0.005}
network: {rtt: 120ms, rtt_p99: 900ms, loss: 0.01}`)
	var chores []chore
	for i := range dips {
		begin, low, hz := time.Duration(i)*apart+8*time.Second, time.Duration(3+i*5%8)*time.Second, 49.76-0.03*float64(i*3%8)
		s.Frequency.Points = append(s.Frequency.Points,
			scenario.Point{At: begin, Hz: 49.95}, scenario.Point{At: begin + time.Second, Hz: hz},
			scenario.Point{At: begin + low, Hz: hz}, scenario.Point{At: begin + low + 400*time.Millisecond, Hz: 49.95})
		chores = append(chores, at(begin+apart-2*time.Second), expectNothingLeft(i+1))
	}
	o := play(t, s, crash, append(chores, at(s.Duration-5*time.Second), expectSettled(dips))...)
	o.demandRecovery(t)
	o.demand(t, len(o.Storms) == dips && o.Events == dips && o.Records == dips*s.Devices() && o.MissingRecords+o.UnplacedRecords == 0,
		"%d storms and %d events have %d records, with %d missing and %d unplaced", len(o.Storms), o.Events, o.Records, o.MissingRecords, o.UnplacedRecords)
	var fifths [5]time.Duration
	for i, storm := range o.Storms {
		fifths[i*len(fifths)/len(o.Storms)] += time.Duration(float64(storm.WaitMS.P50)*float64(time.Millisecond)) / time.Duration(dips/len(fifths))
	}
	t.Logf("the median wait, in each fifth of the hour: %v", fifths)
	o.demand(t, fifths[4] <= fifths[0]*5/4, "the median wait grew: %v", fifths)
}

// expectNothingLeft demands that all is done with so many dips.
func expectNothingLeft(dips int) chore {
	return func(o *operator) error {
		cluster, err := o.client.Cluster(o.ctx)
		capacity, unheard := o.client.Capacity(o.ctx)
		if err := errors.Join(err, unheard); err != nil {
			return err
		}
		if rearming := o.devices.Stats().Rearming; rearming > 0 || cluster.CanLose < 2 || capacity.Fleet.Devices.Suspect > 0 {
			return fmt.Errorf("after dip %d, %d homes still wait, %d are past a bound, and %d nodes may be lost",
				dips, rearming, capacity.Fleet.Devices.Suspect, cluster.CanLose)
		}
		return nil
	}
}

func expectSettled(dips int) chore {
	return func(o *operator) error {
		events, err := o.client.Events(o.ctx)
		for _, e := range events {
			if e.Statement != nil && e.Statement.Missing == 0 {
				dips--
			}
		}
		if err == nil && dips != 0 {
			err = fmt.Errorf("%d events did not settle by themselves", dips)
		}
		return err
	}
}
