package virtual

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// reportedWithin demands that 97% of the contract is reported soon, and stays so for a check-in period.
func reportedWithin(t *testing.T, limit time.Duration) chore {
	return func(o *operator) error {
		began := time.Now()
		covered := func() error {
			c, err := o.client.Capacity(o.ctx)
			if err == nil && c.Fleet.Armed < c.Fleet.Share.Percent(97) {
				err = fmt.Errorf("%d of %d W are reported after %v", c.Fleet.Armed, c.Fleet.Share, time.Since(began))
			}
			return err
		}
		if err := o.insist(time.Minute, covered); err != nil || time.Since(began) > limit {
			return errors.Join(err, fmt.Errorf("97%% was not reported within %v, but after %v", limit, time.Since(began)))
		}
		t.Logf("97%% was reported after %v", time.Since(began))
		for range 25 {
			time.Sleep(time.Second)
			if err := covered(); err != nil {
				return err
			}
		}
		return nil
	}
}

// The machines do not reboot, so their clocks still bound how long the cluster was away.
func TestARestartOfEveryProcessKeepsTheFloor(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	for _, away := range []time.Duration{3 * time.Second, 30 * time.Second} {
		t.Run(away.String(), func(t *testing.T) {
			t.Parallel()
			// A smaller shard would call its devices in so often that it soon relearned its floor anyway.
			s := parsed(t, `{name: restart, contract: {lease: 120s}, duration: 1m, regions: [{name: north, devices: 1000, mw: 0.75}]}`)
			s.Duration += away
			play(t, s, crash,
				at(25*time.Second), on(kill, allFive...), pass(away/2), on(start, 0, 1, 2, 3),
				at(25*time.Second+away), on(start, 4), reportedWithin(t, 5*time.Second),
			).demandRecovery(t)
		})
	}
}

// Every lease ends while the processes are away, and the checker fails any watt that is then reported.
func TestARestartThatOutlastsTheLeasesReportsNoneOfThem(t *testing.T) {
	t.Parallel()
	s := parsed(t, `{name: late-restart, duration: 50s, contract: {lease: 12s}, regions: [{name: north, devices: 200, mw: 0.14}],
  faults: [{at: 5s, do: kill, node: all, for: 13s}, {at: 5s, do: cut_region, region: north, for: 25s}]}`)
	play(t, s, crash).demandRecovery(t)
}
