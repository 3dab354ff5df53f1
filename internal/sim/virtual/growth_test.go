package virtual

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sim/chaos"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

func TestGrowthSchedules(t *testing.T) { playGrowth(t, chaos.DrawGrowth) }

func TestEmptyingSchedules(t *testing.T) { playGrowth(t, chaos.DrawEmptying) }

func playGrowth(t *testing.T, draw func(*scenario.Scenario, uint64) *scenario.Scenario) {
	depth.SkipUnlessLongOrRace(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		s := chaos.Small(seed)
		s.Name, s.Contract.Lease = "growth", min(s.Contract.Lease, 24*time.Second)
		s.Regions = []scenario.Region{{Name: "north", Devices: 160, MW: 0.09}, {Name: "south", Devices: 80, MW: 0.04}}
		s = keptOr(t, draw(s, seed))
		o := play(t, s, drawDeath(seed), at(s.Duration-time.Second), hasShards(4))
		o.demandTimelyRecovery(t)
		// The run goes on until its moves can have ended, but the reserve may not wait for those.
		o.demandArmedAt(t, s.Amendments[0].At.Truncate(time.Second)+61*time.Second, s.Sales()[1])
	})
}

func (o outcome) demandArmedAt(t *testing.T, when time.Duration, sold scenario.Sale) {
	t.Helper()
	step := min(int(when.Seconds()/o.Series.StepS), len(o.Series.Hz)-1)
	for i, r := range o.Regions {
		reported, deliverable := o.Series.Regions[i].Reported[step], o.Series.Regions[i].Deliverable[step]
		if lacks := (0.97-r.DeviceRating-r.LiarsRating)*sold.Shares[r.Name].MW() - min(reported, deliverable); lacks > 0 {
			o.lapsed(t, lapse{unarmed, r.Name, when.Seconds(), when.Seconds(), lacks * 1e6},
				"not recovered at %v: %s is reported at %v MW, and could deliver %v", when, r.Name, reported, deliverable)
		}
	}
}

func hasShards(want int) chore {
	return func(o *operator) error {
		c, err := o.client.Capacity(o.ctx)
		if err == nil && len(c.Shards) != want {
			return fmt.Errorf("there are %d shards, not %d", len(c.Shards), want)
		}
		return err
	}
}

func TestNoLeaseLapsesAndTheReserveHoldsWhileAFleetGrows(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	s, err := scenario.Load("testdata/growing.yaml")
	must(t, err)
	o := play(t, s, powerLoss, at(s.Duration-time.Second), hasShards(4))
	o.demandRecovery(t)
	o.demand(t, o.LapsedDevices == 0, "%d devices' leases ran out", o.LapsedDevices)
	o.demand(t, o.Records == 450+720, "there are %d records, not one for each home that was enrolled at each dip", o.Records)
	o.demand(t, o.Counts && o.MissingRecords+o.UnplacedRecords == 0, "a region fell under 97%% of its share, or a record has no report")
}

// grown has a region that has split, and another that has been added.
const grown = `{name: grown, duration: 150s, cluster: {shard_size: 60}, contract: {lease: 12s},
	regions: [{name: north, devices: 80, mw: 0.03}, {name: hill}], amendments: [{at: 20s, mw: {hill: 0.015}}],
	growth: [{at: 1s, enroll: {north: 40, hill: 40}}, {at: 10s, move: {from: north, to: hill, devices: 10}}],
	frequency: {points: [[0s, 50], [120s, 50], [121s, 49.6], [124s, 49.6], [125s, 50]]}}`

func TestAGrownClusterIsRestoredOrRecovered(t *testing.T) {
	depth.SkipUnlessLong(t)
	recovered := func(o *operator) error {
		_, err := o.recoverFrom(bootstrap.Disaster{}, 0, 1)
		return err
	}
	for name, disaster := range map[string][]chore{
		"restored":  {backUp, on(destroy, allFive...), restore},
		"recovered": {on(kill, allFive...), recovered},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chores := append(append([]chore{at(30 * time.Second)}, disaster...), on(start, allFive...), at(60*time.Second), hasShards(3))
			play(t, parsed(t, grown), powerLoss, chores...).demandRecovery(t)
		})
	}
}

// A backup copies one shard after another, so it can have a home in both of its shards, or in neither.
func TestARestoreFinishesAMoveThatItsBackupCaughtHalfDone(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			s := parsed(t, `{name: half-moved, duration: 60s, contract: {lease: 12s},
				regions: [{name: north, devices: 40, mw: 0}, {name: south, devices: 40, mw: 0}, {name: west, devices: 20, mw: 0.01}]}`)
			slowLinks := func(o *operator) error { o.tcp.SetDelay(40 * time.Millisecond); return nil }
			o := play(t, s, powerLoss, slowLinks, moveFirst(30, "north", "south"), moveFirst(20, "south", "north"), pass(delay),
				backUp, on(destroy, allFive...), restore, on(start, allFive...), at(50*time.Second),
				shows("each home in one region", func(_, north, south api.Reserve) bool {
					return north.Devices.Enrolled == 30 && south.Devices.Enrolled == 50 && north.Devices.Leased+south.Devices.Leased == 80
				}))
			o.demand(t, o.Kept() && o.UnleasedAtEnd == 0, "broken: %v; %d homes have no plan", o.Broken(), o.UnleasedAtEnd)
		})
	}
}

func moveFirst(n int, from, to string) chore {
	return func(o *operator) error {
		page, err := o.client.Devices(o.ctx, client.DeviceFilter{Region: from, Limit: n})
		if err != nil {
			return err
		}
		var ids []checkin.DeviceID
		for _, d := range page.Devices {
			ids = append(ids, d.ID)
		}
		return o.client.Move(o.ctx, ids, to)
	}
}

// playLateDevices plays those that each step of growth enrols, from its time until the end.
func playLateDevices(ctx context.Context, s *scenario.Scenario, c *cluster, record history.Folder, zero time.Time) *errgroup.Group {
	playing := new(errgroup.Group)
	for i, step := range s.Growth {
		if step.Devices() == 0 {
			continue
		}
		playing.Go(func() error {
			time.Sleep(time.Until(zero.Add(step.At)))
			devices, err := startDevices(ctx, s, i+1, c, record)
			if err != nil {
				return err
			}
			devices.SetZero(zero)
			devices.Wait(ctx)
			return devices.Close()
		})
	}
	return playing
}

// addNodes returns the chores that add a scenario's later nodes.
func addNodes(s *scenario.Scenario) (chores []chore) {
	for i, step := range s.Growth {
		for node := s.NodesBy(i); node < s.NodesBy(i+1); node++ {
			chores = append(chores, at(step.At), add(node, ""))
		}
	}
	return chores
}

// In a drawn schedule the homes that arrive last can be those that leave. Here every one of the added
// region's own leaves first. So its share is sold only once the moves can have ended.
func TestARegionIsEmptiedAndFilledAgainAmidFaults(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load(failedFolder + "/TestGrowthSchedules/7300003.yaml")
	must(t, err)
	last := len(s.Growth) - 1
	s.Growth[last-1], s.Growth[last] = s.Growth[last], s.Growth[last-1]
	s.Amendments[0].At = s.Duration
	s.Duration += 61 * time.Second
	play(t, s, drawDeath(7300003), at(s.Duration-time.Second), hasShards(4)).demandTimelyRecovery(t)
}

// Some of the homes are cut off, so the run ends before the move does.
func TestAnUnfinishedMoveRecordsTheHomesThatHaveCome(t *testing.T) {
	t.Parallel()
	s := parsed(t, `{name: unfinished, duration: 15s, contract: {lease: 24s}, regions: [{name: north, devices: 60, mw: 0.01}, {name: south, devices: 20, mw: 0.005}],
		growth: [{at: 2s, move: {from: north, to: south, devices: 30}}], faults: [{at: 1s, do: cut_region, region: north, share: 0.3}]}`)
	record := new(history.Memory)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(firstDay))
		c, err := newCluster(s, func(int) string { return "" }, crash, io.Discard)
		must(t, err)
		if err = conduct(t.Context(), s, c, record, io.Discard, nil); err == nil || !strings.Contains(err.Error(), "was not finished") {
			t.Errorf("the run ended with %v", err)
		}
		c.blackout()
		time.Sleep(time.Minute)
	})
	run, err := history.ReadRun(record)
	must(t, err)
	if n := len(run.Moves); n == 0 || n == 30 {
		t.Errorf("the history has %d moves, want some of the 30", n)
	}
}
