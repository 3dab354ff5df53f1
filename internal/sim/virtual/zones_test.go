package virtual

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// inStatus demands something of the cluster's status, within a few seconds.
func inStatus(demand func(api.Cluster) error) chore {
	return func(o *operator) error {
		return o.insist(5*time.Second, func() error {
			cluster, err := o.client.Cluster(o.ctx)
			if err != nil {
				return err
			}
			return demand(cluster)
		})
	}
}

func everyGroupIsLed(c api.Cluster) error {
	if i := slices.IndexFunc(c.Groups, func(g api.Group) bool { return g.Leader == nil }); i >= 0 {
		return fmt.Errorf("group %d has no leader: %+v", i, c.Groups[i].Seats)
	}
	return nil
}

func anyZoneMayBeLost(c api.Cluster) error {
	if len(c.Zones) != 3 || c.CanLose != 2 || len(c.Warnings) > 0 {
		return fmt.Errorf("the zones are %+v, and the warnings %+v", c.Zones, c.Warnings)
	}
	return nil
}

func noNodeLeadsMoreThan(most int) func(api.Cluster) error {
	return func(c api.Cluster) error {
		leads := make([]int, len(c.Nodes)+1)
		for _, g := range c.Groups {
			if g.Leader != nil {
				leads[*g.Leader]++
			}
		}
		if slices.Max(leads) > most {
			return fmt.Errorf("the nodes lead %v groups", leads[1:])
		}
		return everyGroupIsLed(c)
	}
}

// manyRegions returns a fleet with a shard for each region, on nodes in three zones.
func manyRegions(name string, nodes, regions int) *scenario.Scenario {
	s := upkeep(name)
	s.Cluster = scenario.Cluster{Nodes: nodes, Zones: 3, ZoneRTT: 30 * time.Millisecond}
	s.Regions = nil
	for i := range regions {
		s.Regions = append(s.Regions, scenario.Region{Name: fmt.Sprint("region-", i), Devices: 60, MW: 0.03})
	}
	return s
}

// The nodes are listed site by site, so that dealing the seats in that order would
// give each group to one site. The zone dies as the second dip's reports arrive.
func TestFifteenNodesBearTheLossOfEachZone(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	for zone := range 3 {
		t.Run(rig.ZoneName(zone), func(t *testing.T) {
			t.Parallel()
			var lost []int
			for i := range 5 {
				lost = append(lost, 5*zone+i)
			}
			s := manyRegions(fmt.Sprint("lose-zone-", zone), 15, 5)
			s.Cluster = scenario.Cluster{Nodes: 15}
			siteBySite := func(node int) string { return rig.ZoneName(node / 5) }
			playInZones(t, s, siteBySite, powerLoss,
				at(10*time.Second), inStatus(anyZoneMayBeLost), inStatus(noNodeLeadsMoreThan(1)),
				at(25*time.Second), on(kill, lost...),
				at(28*time.Second), inStatus(everyGroupIsLed), warns("zone_needed", "Losing zone .* would stop .*shards of"),
				at(44*time.Second), on(start, lost...),
			).demandNoLapse(t)
		})
	}
}

// Nodes 0, 3 and 6 are the first zone. It is lost for good, and their successors take its name.
func TestAClusterThatHasGrownBearsTheLossOfAZone(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	play(t, manyRegions("grow-zones", 5, 3), powerLoss,
		at(6*time.Second), add(5, ""), add(6, ""), add(7, ""), add(8, ""),
		spread(12*time.Second, 0, 1, 2, 3, 4, 5, 6, 7, 8), inStatus(anyZoneMayBeLost),
		at(25*time.Second), on(destroy, 0, 3), func(o *operator) error { return destroy(o.joined[1]) },
		at(28*time.Second), inStatus(everyGroupIsLed),
		add(9, site(0).Name), add(10, site(3).Name), add(11, site(6).Name),
		spread(12*time.Second, 1, 2, 4, 5, 7, 8, 9, 10, 11), inStatus(anyZoneMayBeLost),
	).demandNoLapse(t)
}

// The alarm must come first, and what it foretells must be so.
func TestARestartThatWouldWaitIsForetold(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	stopped := func(c api.Cluster) error {
		if everyGroupIsLed(c) == nil {
			return fmt.Errorf("the groups have gone on: %+v", c.Groups)
		}
		return nil
	}
	s := manyRegions("foretold", 5, 2)
	s.Duration = time.Minute
	play(t, s, powerLoss,
		at(6*time.Second), inStatus(anyZoneMayBeLost), hasMetric(`restart_would_wait 0`),
		on(kill, 4), warns("power_cut_would_wait", "waits for node-4"), hasMetric(`restart_would_wait 0`),
		warns("zone_needed", "zone-0 would stop the fleet group and 2 of the shards of region-0, region-1"),
		hasMetric(`zone_loss_stops_groups\{zone="zone-0"\} 3`), hasMetric(`zone_loss_stops_groups\{zone="zone-2"\} 0`),
		on(kill, 0), on(start, 0), pass(4*time.Second), inStatus(everyGroupIsLed),
		// The others pledge before a second question could be put, so this loss is played three times.
		on(kill, 1), warns("restart_would_wait", "any of node-0, node-2, node-3 restarts.* wait for node-1, node-4"), on(start, 1), pass(4*time.Second),
		on(kill, 1), hasMetric(`restart_would_wait 1`), on(start, 1), pass(4*time.Second),
		on(kill, 1, 0), on(start, 0), pass(4*time.Second), inStatus(stopped),
		on(start, 1), pass(4*time.Second), inStatus(stopped),
		on(start, 4), pass(4*time.Second), inStatus(anyZoneMayBeLost),
		on(kill, 1, 4), pass(time.Second), warns("power_cut_would_wait", "waits for node-1, node-4"), hasMetric(`restart_would_wait 0`),
		on(kill, 0), on(start, 0), pass(4*time.Second), inStatus(everyGroupIsLed),
		on(start, 1, 4), pass(4*time.Second), inStatus(anyZoneMayBeLost),
	).demandHistory(t)
}

func TestTheZoneLossScenarioKeepsEveryPromise(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/zone-loss.yaml")
	must(t, err)
	s = s.Scaled(0.005)
	o := play(t, s, powerLoss,
		at(45*time.Second), inStatus(anyZoneMayBeLost),
		at(60*time.Second), warns("power_cut_would_wait", "waits for node-0, node-3"),
		at(110*time.Second), inStatus(anyZoneMayBeLost))
	o.demandRecovery(t)
	o.demand(t, o.Events == 3 && o.MissingRecords == 0 && o.LapsedDevices == 0,
		"%d events, %d records missing, %d leases lapsed", o.Events, o.MissingRecords, o.LapsedDevices)
	for _, storm := range o.Storms {
		t.Logf("the storm at %v s: waits of %+v ms", storm.AtS, storm.WaitMS)
	}
}
