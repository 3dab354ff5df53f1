// Package chaos draws scenarios in which several things break at once, at the worst moments, and then
// everything heals. It is pure: one seed always gives the same schedule.
package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
)

const (
	// maxDamagedDisks is how many damaged disks promise 6 tolerates at once. A schedule cannot know
	// when a node has caught up, so a damaged disk counts until the end of the run.
	maxDamagedDisks = 2

	// recovery is the calm that a run allows after the last fault is undone or dip released. Every
	// reachable device must have recovered within it.
	recovery = 30 * time.Second
	// recoveryAfterLoans is the longer calm that a run allows after homes come back, since their region may
	// have to recall budget that it has lent.
	recoveryAfterLoans = 60 * time.Second
)

// Small returns a scenario for Draw to start from: a few thousand devices,
// with a product and a lease that depend on the seed.
func Small(seed uint64) *scenario.Scenario {
	rng := rand.New(rand.NewPCG(seed, 1))
	s := scenario.Default()
	s.Name = "small"
	s.Regions = []scenario.Region{
		{Name: "north", Devices: 2400, MW: 1.8},
		{Name: "south", Devices: 1200, MW: 0.9},
		{Name: "islands", Devices: 400, MW: 0.3},
	}
	s.Contract.Product = pick(rng, contract.Static, contract.Static, contract.Droop)
	// Short leases run out while the faults last.
	s.Contract.Lease = pick(rng, 12*time.Second, 24*time.Second, 2*time.Minute)
	s.Fleet.Chatty = scenario.Chatty{Share: 0.01, Factor: 20}
	s.Fleet.Clock = scenario.Clocks{Skew: time.Minute, DriftPPM: 100}
	return &s
}

// Draw returns base with its faults replaced by drawn ones. It keeps base's
// dips and lossy network, draws them if there are none, and lengthens the run
// until the fleet has had time to recover in full.
func Draw(base *scenario.Scenario, seed uint64) *scenario.Scenario {
	s := *base
	s.Name = fmt.Sprintf("%s-chaos-%d", base.Name, seed)
	s.Seed = seed
	s.Faults = nil
	d := &drawing{Scenario: &s, rng: rand.New(rand.NewPCG(seed, 2))}
	d.homes()
	d.zones()
	if s.Network.Loss == 0 {
		d.network()
	}
	if len(d.storms()) == 0 {
		d.frequency()
		d.handOver(rand.New(rand.NewPCG(seed, 3)))
	}
	actions := d.actions()
	for _, dip := range d.storms() {
		d.last(dip.Release + recovery)
		for range 2 + d.rng.IntN(4) {
			d.fault(pick(d.rng, actions...), dip)
		}
	}
	slices.SortStableFunc(s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	d.upgrade(rand.New(rand.NewPCG(seed, 0x75706772)))     // "upgr"
	d.rebootMeter(rand.New(rand.NewPCG(seed, 0x626f6f74))) // "boot"
	d.narrowCuts(rand.New(rand.NewPCG(seed, 0x63757473)))  // "cuts"
	d.amend(rand.New(rand.NewPCG(seed, 0x616d656e)))       // "amen"
	d.varyDraws(rand.New(rand.NewPCG(seed, 0x64726177)))   // "draw"
	return &s
}

type drawing struct {
	*scenario.Scenario
	rng     *rand.Rand
	damaged []scenario.Target
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (d *drawing) between(lo, hi time.Duration) time.Duration {
	return (lo + time.Duration(d.rng.Int64N(int64(hi-lo)+1))).Round(10 * time.Millisecond)
}

func (d *drawing) oneIn(n int) bool { return d.rng.IntN(n) == 0 }

// last lengthens the run, if need be, so that it lasts beyond t.
func (d *drawing) last(t time.Duration) {
	d.Duration = max(d.Duration, t.Truncate(time.Second)+time.Second)
}

func (d *drawing) storms() []scenario.Dip {
	return slices.DeleteFunc(d.Dips(), func(dip scenario.Dip) bool { return dip.Release == scenario.Never })
}

// homes gives liars to one fleet in three, and faulty sensors to as many.
func (d *drawing) homes() {
	if d.oneIn(3) && d.Fleet.Hostile.Share == 0 {
		d.Fleet.Hostile.Share = pick(d.rng, 0.005, 0.02)
	}
	if d.oneIn(3) && d.Fleet.Stuck.Share == 0 {
		d.Fleet.Stuck.Share = pick(d.rng, 0.005, 0.02)
	}
}

// varyDraws gives one fleet in three heaters and chargers whose draw varies.
func (d *drawing) varyDraws(rng *rand.Rand) {
	if rng.IntN(3) == 0 && d.Fleet.Unsteady.Share == 0 {
		d.Fleet.Unsteady.Share = pick(rng, 0.3, 1)
	}
}

// zones spreads one cluster in three over three zones, any of which it can afford to lose.
func (d *drawing) zones() {
	if d.oneIn(3) && d.Cluster.Zones == 0 {
		d.Cluster.Zones, d.Cluster.ZoneRTT = 3, pick(d.rng, 2*time.Millisecond, 30*time.Millisecond, 80*time.Millisecond)
	}
}

func (d *drawing) network() {
	rtt := pick(d.rng, 10*time.Millisecond, 40*time.Millisecond, 120*time.Millisecond)
	d.Network = scenario.Network{
		RTT:       rtt,
		RTTP99:    rtt * 15 / 2,
		Loss:      pick(d.rng, 0.01, 0.01, 0.03, 0.08),
		Duplicate: pick(d.rng, 0.005, 0.05),
	}
	if d.oneIn(3) { // the field network
		d.Network.Loss = 0.01
		d.Network.Sticky = 0.8
		d.Network.Burst = 2 * time.Second
		d.Network.Rebind = pick(d.rng, 30*time.Second, 10*time.Minute)
	}
}

// frequency draws one or two dips. The second often comes while the first one's faults are still in
// effect, and its loads not yet restored.
func (d *drawing) frequency() {
	points := []scenario.Point{{At: 0, Hz: scenario.NominalHz}}
	t := d.between(3*time.Second, 6*time.Second)
	for range 1 + d.rng.IntN(2) {
		nadir := pick(d.rng, 49.7, 49.6, 49.45)
		low := t + d.between(500*time.Millisecond, 2*time.Second)
		rise := low + d.between(2*time.Second, 5*time.Second)
		back := rise + 400*time.Millisecond
		points = append(points,
			scenario.Point{At: t, Hz: scenario.NominalHz}, scenario.Point{At: low, Hz: nadir},
			scenario.Point{At: rise, Hz: nadir}, scenario.Point{At: back, Hz: scenario.NominalHz})
		t = back + d.between(2*time.Second, 12*time.Second)
	}
	d.Frequency = scenario.Frequency{Points: points}
	d.last(t)
}

// actions draws which kinds of fault the run has. A run that leaves some kinds out tests
// the others more deeply.
func (d *drawing) actions() []scenario.Action {
	all := []scenario.Action{
		scenario.Kill, scenario.Kill, scenario.Pause, scenario.Isolate, scenario.Isolate,
		scenario.Wipe, scenario.Rollback, scenario.Clock, scenario.Clock, scenario.Starve,
		scenario.CutRegion, scenario.RebootDevices, scenario.RollbackDevices, scenario.Meter, scenario.Meddle,
	}
	d.rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:3+d.rng.IntN(len(all)-2)]
}

func (d *drawing) fault(do scenario.Action, dip scenario.Dip) {
	f := scenario.Fault{At: d.moment(dip), Do: do, For: new(d.length())}
	calm := recovery
	switch do {
	case scenario.Kill, scenario.Pause:
		f.Node = d.nodesOrAll(6)
	case scenario.Starve:
		f.Node, f.Share = d.nodesOrAll(6), pick(d.rng, 0.5, 0.9)
	case scenario.Isolate:
		f.Node, f.OneWay = d.nodes(), d.oneIn(2)
	case scenario.Wipe, scenario.Rollback:
		var ok bool
		f.Node, ok = d.disks()
		if !ok {
			f.Do, f.Node = scenario.Kill, d.nodes()
		} else if do == scenario.Rollback {
			f.Age = d.between(100*time.Millisecond, min(f.At, 30*time.Second)+100*time.Millisecond)
		}
	case scenario.Clock:
		f.Node, f.By = d.nodesOrAll(3), d.clockError()
		d.coverDip(&f, dip)
	case scenario.Meter:
		switch d.rng.IntN(3) {
		case 0:
			f.By = d.clockError()
		case 1:
			f.Hz = pick(d.rng, 49.0, 49.7, 49.82, 50)
		}
		d.coverDip(&f, dip)
	case scenario.Meddle:
		d.coverDip(&f, dip)
	case scenario.RollbackDevices:
		f.Share, f.Region, calm = pick(d.rng, 0.02, 0.2, 1), pick(d.rng, "", d.region()), recoveryAfterLoans
		f.Age = d.between(100*time.Millisecond, pick(d.rng, 3*time.Second, f.At+100*time.Millisecond, time.Minute))
	case scenario.CutRegion:
		f.Region = d.region()
		calm = recoveryAfterLoans
	case scenario.RebootDevices:
		f.Share, f.Region, calm = pick(d.rng, 0.02, 0.2, 1), pick(d.rng, "", d.region()), recoveryAfterLoans
	case scenario.Upgrade, scenario.RebootMeter: // each is drawn separately
	case scenario.Throttle: // only the schedules of uneven clusters draw it
	}
	d.Faults = append(d.Faults, f)
	d.last(f.Until() + calm)
}

// clockError draws an error of 3 s to 3 days, in either direction.
func (d *drawing) clockError() time.Duration {
	size := pick(d.rng, 3*time.Second, 12*time.Second, 40*time.Second, 90*time.Second, time.Hour, 25*time.Hour, 72*time.Hour)
	return size * pick[time.Duration](d.rng, -1, 1)
}

// coverDip makes one fault in two begin before the crossing, since a clock or a meter does most harm
// if it is wrong by then. Such faults often outlast the release.
func (d *drawing) coverDip(f *scenario.Fault, dip scenario.Dip) {
	if d.oneIn(2) {
		f.At = d.between(max(0, dip.Crossing-10*time.Second), dip.Crossing)
		f.For = new(d.between(time.Second, dip.Release-f.At+15*time.Second))
	}
}

// moment draws when a fault begins: two times in three at the peak of the storm, while
// reports are being saved.
func (d *drawing) moment(dip scenario.Dip) time.Duration {
	switch d.rng.IntN(6) {
	case 0:
		return d.between(max(0, dip.Crossing-2*time.Second), dip.Release)
	case 1:
		return d.between(dip.Release, dip.Release+8*time.Second)
	}
	return d.between(dip.Release-200*time.Millisecond, dip.Release+1200*time.Millisecond)
}

// length draws how long a fault lasts: less than an election (up to 500 ms), about as long (up to
// 4 s), or longer than a short lease (up to 16 s).
func (d *drawing) length() time.Duration {
	return d.between(50*time.Millisecond, pick(d.rng, 500*time.Millisecond, 4*time.Second, 4*time.Second, 16*time.Second))
}

func (d *drawing) region() string { return pick(d.rng, d.Regions...).Name }

func (d *drawing) node() scenario.Target { return scenario.Number(d.rng.IntN(d.Cluster.Nodes)) }

func (d *drawing) target() scenario.Target {
	if d.oneIn(2) {
		return scenario.LeaderOf(d.region())
	}
	return d.node()
}

// nodesOrAll names every node one time in n.
func (d *drawing) nodesOrAll(n int) scenario.Targets {
	if d.oneIn(n) {
		return scenario.Targets{scenario.All}
	}
	return d.nodes()
}

func (d *drawing) nodes() scenario.Targets {
	if d.Cluster.Zones > 1 && d.oneIn(3) {
		return scenario.Targets{scenario.InZone(d.rng.IntN(d.Cluster.Zones))}
	}
	var targets scenario.Targets
	for range pick(d.rng, 1, 1, 2, 2, 3) {
		if t := d.target(); !slices.Contains(targets, t) {
			targets = append(targets, t)
		}
	}
	return targets
}

// disks picks nodes whose disks are damaged, at most maxDamagedDisks in a run. A numbered node may be
// picked again. A leader may not, since it could be a different node the second time.
func (d *drawing) disks() (scenario.Targets, bool) {
	var targets scenario.Targets
	for range 1 + d.rng.IntN(2) {
		if len(d.damaged) < maxDamagedDisks {
			d.damaged = append(d.damaged, d.target())
			targets = append(targets, d.damaged[len(d.damaged)-1])
		} else if again := pick(d.rng, d.damaged...); len(targets) == 0 {
			if _, numbered := again.Number(); numbered {
				targets = append(targets, again)
			}
		}
	}
	return slices.Compact(targets), len(targets) > 0
}
