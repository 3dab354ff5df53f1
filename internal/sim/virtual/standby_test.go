package virtual

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/internal/sys/depth"
)

// reserveIs demands that the fleet reports 97% of its contract while so many shards are unknown.
func reserveIs(t *testing.T, unknown int, within time.Duration) chore {
	return func(o *operator) error {
		defer func(began time.Time) { t.Logf("97%% with %d shards unknown took %v", unknown, time.Since(began)) }(time.Now())
		return o.insist(within, func() error {
			c, err := o.client.Capacity(o.ctx)
			if f := c.Fleet; err == nil && (f.Unknown != unknown || f.Armed < f.Share.Percent(97) || unknown == 0 && f.Lent > 0) {
				return fmt.Errorf("%v of %v is armed and %v lent, with %d shards unknown", f.Armed, f.Share, f.Lent, f.Unknown)
			}
			return err
		})
	}
}

// A site and one more node take the majorities of the fleet group, and of two shards of six.
func TestALostSiteAndOneMoreNodeNeedNoOperator(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, err := scenario.Load("testdata/cut-site.yaml")
	must(t, err)
	s = s.Scaled(4)
	const lease = 30 * time.Second
	s.Name, s.Duration, s.Contract.Lease, s.Faults = "lost-site", 135*time.Second, lease, nil
	s.Frequency.Points = s.Frequency.Points[:1]
	play(t, s, powerLoss,
		at(30*time.Second), on(kill, 0, 3, 4, 6), reserveIs(t, 2, lease+10*time.Second),
		at(90*time.Second), reserveIs(t, 2, 0), on(start, 0, 3, 4, 6), reserveIs(t, 0, shareBackWithin),
	).demandRecovery(t)
}

// Four nodes of seven are lost. The other three hold a majority of both shards.
func TestShardsThatKeepTheirMajoritiesKeepTheirReserve(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	var lost []int
	loseTheOthers := func(o *operator) error {
		c, err := o.client.Cluster(o.ctx)
		if err != nil {
			return err
		}
		seats := make([]int, len(c.Nodes))
		for _, g := range c.Groups[1:] {
			for _, seat := range g.Seats {
				seats[seat.Node-1]++
			}
		}
		lost = slices.SortedStableFunc(slices.Values([]int{0, 1, 2, 3, 4, 5, 6}), func(a, b int) int { return seats[a] - seats[b] })[:4]
		return on(kill, lost...)(o)
	}
	chores := []chore{at(30 * time.Second), loseTheOthers}
	for second := time.Duration(40); second < 80; second++ {
		chores = append(chores, at(second*time.Second), armedFor(100_000))
	}
	play(t, parsed(t, `
name: most-nodes-lost
duration: 110s
cluster: {nodes: 7}
contract: {lease: 30s}
regions: [{name: north, devices: 90, mw: 0.05}, {name: south, devices: 90, mw: 0.05}]`),
		crash, append(chores, func(o *operator) error { return on(start, lost...)(o) })...).demandRecovery(t)
}

// Nodes 5 to 9 hold the north's shard, and are the only ones left. The south's could take 10 kW of the north's share.
func TestPlansOutlastALeaseAsFarAsNobodyCanTakeIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	lost := []int{0, 1, 2, 3, 4, 10, 11, 12, 13, 14}
	o := play(t, parsed(t, `{name: lease-without-a-taker, duration: 150s, cluster: {nodes: 15}, contract: {lease: 30s},
  regions: [{name: north, devices: 200, mw: 0.1}, {name: south, devices: 80, mw: 0.04}]}`),
		crash, at(30*time.Second), on(kill, lost...), at(85*time.Second), on(start, lost...))
	north := o.Series.Regions[0].Deliverable
	least := slices.Min(north[int(30/o.Series.StepS):int(85/o.Series.StepS)])
	o.demand(t, least >= 0.97*0.09-0.1*o.Regions[0].DeviceRating, "the north could deliver only %v MW", least)
	o.demandRecovery(t)
}

// TestSiteSchedules takes a minority of nine nodes away again and again, mostly for longer than a lease, while dips come and the contract changes.
func TestSiteSchedules(t *testing.T) {
	depth.SkipUnlessLong(t)
	eachSeed(t, 1, func(t *testing.T, seed uint64) {
		o := play(t, keptOr(t, parsed(t, siteSchedule(seed))), powerLoss)
		o.demandTimelyRecovery(t)
		t.Logf("at most %v of the contract was in force", o.InForceMax)
	})
}

func siteSchedule(seed uint64) string {
	const calmFrom = 120 // seconds; every dip and fault is over by then
	random := rand.New(rand.NewPCG(seed, 41))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }

	var faults []string
	for at := 35 + random.IntN(10); at < calmFrom-10; at += 1 + random.IntN(15) {
		length := min([]int{11, 13, 14, 15, 17, 30, 40}[random.IntN(7)], calmFrom-at)
		nodes := strings.ReplaceAll(fmt.Sprint(random.Perm(9)[:4]), " ", ", ")
		faults = append(faults, fmt.Sprintf("{at: %dms, for: %ds, node: %s, do: %s}",
			at*1000+random.IntN(900), length, nodes, pick("isolate", "isolate", "isolate", "isolate, one_way: true", "kill", "pause")))
		at += length
	}
	if random.IntN(3) == 0 {
		faults = append(faults, fmt.Sprintf("{at: %ds, for: %ds, do: cut_region, region: %s}", random.IntN(70), 10+random.IntN(40), pick("north", "west")))
	}
	points := "[0s, 50]"
	if at := 45 + random.IntN(65); random.IntN(2) == 0 {
		points += fmt.Sprintf(", [%ds, 50], [%[1]d.5s, 49.6], [%ds, 49.6], [%[2]d.5s, 50]", at, at+6)
	}
	var amendment string
	if random.IntN(2) == 0 {
		amendment = fmt.Sprintf("{at: %ds, for: %s, mw: {north: %s, west: %s}}", 20+random.IntN(50), pick("0s", "20s", "45s"), pick("0.03", "0.06"), pick("0.03", "0.06"))
	}
	return fmt.Sprintf(`
name: site-%d
seed: %[1]d
duration: 180s
cluster: {nodes: 9, zones: 3}
contract: {product: %s, lease: 12s, cover_percent: %s}
regions: [{name: north, devices: 90, mw: 0.05}, {name: south, devices: 90, mw: 0.05}, {name: east, devices: 90, mw: 0.05}, {name: west, devices: 90, mw: 0.05}]
frequency: {points: [%s]}
faults: [%s]
amendments: [%s]
`, seed, pick("static", "static", "droop"), pick("25", "100", "100"), points, strings.Join(faults, ", "), amendment)
}
