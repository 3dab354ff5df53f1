// Package observe plays the operator's part in a scenario, through the API alone. It waits until the
// fleet is armed, acts as the reference meter, polls the capacity, and fetches the settlement. So it
// works the same on a cluster of processes, of machines, or of goroutines in virtual time.
package observe

import (
	"context"
	"errors"
	"io"
	"log"
	"slices"
	"sync"
	"time"

	"prearm/api/client"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
)

// An Observer watches one run.
type Observer struct {
	// PollEvery is the time between questions about capacity.
	PollEvery time.Duration
	// Reboots says that a node which a fault stops loses power, and with it its monotonic clock.
	Reboots bool
	// AddNode, unless nil, admits and starts a node that the scenario adds.
	AddNode func(ctx context.Context, node int) error

	scenario *scenario.Scenario
	client   *client.Client
	meter    *Meter
	log      *log.Logger
	epoch    time.Time
	begun    chan struct{}

	mu       sync.Mutex
	zero     time.Time // zero until Begin
	calls    []history.Call
	faults   []history.Fault
	struck   map[int]int                     // a scenario's fault to its place in faults
	leaders  map[string]int                  // by region
	taken    map[time.Duration]time.Duration // when the API confirmed the contract that was due at each time
	moves    []history.Move
	failures error // the internal errors that a meddle fault met, and the growth that was not finished
}

// New returns an observer that logs its progress to chatter.
func New(s *scenario.Scenario, c *client.Client, chatter io.Writer) *Observer {
	o := &Observer{
		PollEvery: DefaultPoll,
		scenario:  s, client: c, log: log.New(chatter, "", 0), epoch: time.Now(), begun: make(chan struct{}),
		struck: map[int]int{}, leaders: map[string]int{}, taken: map[time.Duration]time.Duration{},
	}
	o.meter = NewMeter(c, o.frequency)
	return o
}

// Stamp dates t by the monotonic clock, so that no step of the machine's wall
// clock can reorder the history.
func (o *Observer) Stamp(t time.Time) history.Time { return history.At(o.epoch).Add(t.Sub(o.epoch)) }

// Begin fixes time zero.
func (o *Observer) Begin(zero time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.zero = zero
	o.meter.schedule(o.scenario, zero)
	close(o.begun)
}

// Watch runs the meter, amends the contract, commits an upgrade and polls the capacity until ctx ends.
func (o *Observer) Watch(ctx context.Context) {
	var all sync.WaitGroup
	all.Go(func() { o.meter.Run(ctx) })
	all.Go(func() { o.poll(ctx, o.PollEvery, o.askCapacity) })
	if slices.ContainsFunc(o.scenario.Faults, namesLeader) {
		all.Go(func() { o.poll(ctx, pollInterval, o.askLeaders) })
	}
	if len(o.scenario.Amendments) > 0 {
		all.Go(func() { o.amend(ctx) })
	}
	if len(o.scenario.Growth) > 0 {
		all.Go(func() { o.eachStep(ctx, o.addRegions) })
		all.Go(func() { o.eachStep(ctx, o.moveDevices) })
	}
	if o.scenario.Continuous != nil {
		all.Go(func() { o.sellContinuous(ctx) })
	}
	if o.AddNode != nil {
		all.Go(func() { o.eachStep(ctx, o.addNodes) })
	}
	if o.scenario.Uses(scenario.Upgrade) {
		all.Go(func() { o.commitUpgrade(ctx) })
	}
	for i, f := range o.scenario.Faults {
		if f.Do == scenario.Meddle {
			all.Go(func() { o.meddle(ctx, i) })
		}
	}
	all.Wait()
}

func (o *Observer) frequency(t time.Time) float64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.zero.IsZero() {
		return o.scenario.Frequency.Nominal()
	}
	return o.scenario.Frequency.At(t.Sub(o.zero))
}

// Note records a fault as it really struck.
func (o *Observer) Note(b fault.Blow) {
	o.mu.Lock()
	defer o.mu.Unlock()
	i, known := o.struck[b.Index]
	if !known {
		i = len(o.faults)
		o.struck[b.Index] = len(o.faults)
		o.faults = append(o.faults, history.Fault{Do: string(b.Fault.Do), From: o.Stamp(b.At), By: b.Fault.By, Age: b.Fault.Age, PacketsPerS: b.Fault.PacketsPerS})
	}
	if f := &o.faults[i]; b.Undone {
		f.Until = max(f.Until, o.Stamp(b.At))
		o.log.Printf("%7.2f s  node %d: end of %s", b.At.Sub(o.zero).Seconds(), b.Node, f.Do)
	} else {
		f.Nodes = append(f.Nodes, b.Node)
		slices.Sort(f.Nodes)
		o.log.Printf("%7.2f s  node %d: %s", b.At.Sub(o.zero).Seconds(), b.Node, f.Do)
	}
}

// Write writes what the world did and what the API answered, once Watch has
// returned. Nodes is what each node used, if that is known.
func (o *Observer) Write(folder history.Folder, nodes []history.Node) error {
	s := o.scenario
	run := history.Run{
		Name: s.Name, Seed: s.Seed, Zero: o.Stamp(o.zero), Duration: s.Duration,
		Droop: s.Contract.Product == contract.Droop, Lease: s.Contract.Lease, Sustain: s.Contract.Sustain,
		SlowRestore: s.Contract.SlowRestore || slices.ContainsFunc(s.Products(), contract.Product.NeedsSlowRestore),
		NoiseHz:     s.Fleet.NoiseHz, RTT: s.Network.RTT, Faults: slices.Clone(o.faults), Reboots: o.Reboots, Nodes: nodes, Changes: changes(s, o.taken),
		Products: definitions(s, s.Sales()[0]), Moves: o.moves, Continuous: continuousSales(s),
	}
	for _, r := range s.Regions {
		run.Regions = append(run.Regions, history.Region{Name: r.Name, Devices: s.EnrolledBy(len(s.Growth), r), Share: r.Share(), Cover: &s.Contract.Cover, Group: r.Group})
	}
	if s.Frequency.At(0) != s.Frequency.Nominal() {
		run.Frequency = []history.Point{{At: -1, Hz: s.Frequency.Nominal()}, {At: 0, Hz: s.Frequency.At(0)}}
	}
	for _, p := range s.Frequency.Points {
		run.Frequency = append(run.Frequency, history.Point(p))
	}
	for _, f := range s.Faults {
		if f.Do.OnNodes() {
			continue
		}
		played := history.Fault{Do: string(f.Do), From: run.Zero.Add(f.At), Region: f.Region, By: f.By, Hz: f.Hz, Age: f.Age, Share: f.Share, Lose: string(f.Lose)}
		if f.Until() <= s.Duration {
			played.Until = run.Zero.Add(f.Until())
		}
		run.Faults = append(run.Faults, played)
	}
	slices.SortStableFunc(run.Faults, func(a, b history.Fault) int { return int(a.From - b.From) })
	return errors.Join(history.WriteRun(folder, run), history.WriteCalls(folder, o.calls), o.failures)
}
