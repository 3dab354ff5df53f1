// Package run conducts a scenario on this machine: it starts node and host
// processes, plays the faults, gathers the history and has it judged.
package run

import (
	"context"
	"errors"
	"io"
	"log"
	"sync"
	"time"

	"prearm/api/client"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/history"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

const (
	// notice is how long the hosts are given to learn of time zero.
	notice = time.Second

	settleTimeout = 2 * time.Minute
	// standingTimeout is how long settlement may take before the faults that
	// the scenario never undid are blamed.
	standingTimeout = 5 * time.Second
)

// Options say how to play a scenario.
type Options struct {
	// Program is the prearm binary.
	Program string
	Out     Folder
	// NodeCores, unless zero, confines each node to that many cores of its own.
	NodeCores int
	// Hosts is how many processes play the devices; zero suits the fleet.
	Hosts int
	// Poll is the time between questions about capacity.
	Poll time.Duration
	// Profile asks for profiles of every process over the first storm.
	Profile bool
	// Ideal has package ideal take the nodes' places once the fleet is armed.
	Ideal   bool
	Chatter io.Writer
}

// A Result is what a run produces besides its history.
type Result struct {
	Cost Cost
	// Mishap says that a node crashed or would not stop. The history is still complete.
	Mishap error
}

type runner struct {
	Options
	scenario *scenario.Scenario
	log      *log.Logger

	hostCores []int
	cluster   *rig.Cluster
	hosts     hosts
	late      hosts // play the devices that are enrolled during the run
	observer  *observe.Observer
	player    *fault.Player
	usage     usage
	settling  time.Duration
}

// Play plays the scenario and writes its history. No process is left when it returns.
func Play(ctx context.Context, s *scenario.Scenario, opts Options) (Result, error) {
	c := &runner{Options: opts, scenario: s, log: log.New(opts.Chatter, "", 0)}
	if err := c.build(); err != nil {
		return Result{}, err
	}
	err := c.conduct(ctx)
	c.hosts.kill()
	mishap := c.cluster.Close()
	if err != nil {
		return Result{}, errors.Join(err, mishap)
	}
	cost := c.usage.cost(s)
	cost.SettleSeconds = c.settling.Seconds()
	return Result{Cost: cost, Mishap: mishap}, errors.Join(c.record(), c.Out.writeJSON(costFile, cost))
}

func (c *runner) build() error {
	if c.Ideal && c.scenario.LimitsPackets() {
		return errors.New("the ideal has no limit on its packets: take packets_per_s and throttle out of the scenario")
	}
	if c.Ideal && len(c.scenario.Growth) > 0 {
		return errors.New("the ideal enrols and moves no device: take growth out of the scenario")
	}
	nodeCores, hostCores, err := shareCores(c.scenario.NodesBy(len(c.scenario.Growth)), c.NodeCores)
	if err != nil {
		return err
	}
	if err := c.Out.Begin(c.scenario); err != nil {
		return err
	}
	if err := c.Out.markCluster(); err != nil {
		return err
	}
	c.hostCores = hostCores
	c.cluster, err = rig.New(rig.Config{
		Scenario: c.scenario, Program: c.Program, Dir: c.Out.path(clusterDir), Logs: c.Out.path(logsDir),
		Cores: nodeCores, Profiling: c.Profile, Witness: true,
	})
	return err
}

func (c *runner) conduct(ctx context.Context) error {
	api, err := client.New(c.cluster.Empowered)
	if err != nil {
		return err
	}
	defer api.Close()
	c.observer = observe.New(c.scenario, api, c.Chatter)
	c.observer.PollEvery = c.Poll
	c.observer.AddNode = func(ctx context.Context, node int) error { return c.cluster.Add(ctx, api, node) }
	// Faults strike only the first nodes. If a later one leads, one of those is struck.
	leader := func(region string) int { return c.observer.Leader(region) % c.scenario.Cluster.Nodes }
	target := fault.Cluster{Leader: leader, Sever: c.cluster.Sever, SetRate: c.cluster.SetRate, Report: c.observer.Note}
	if c.NodeCores > 0 {
		target.Crowd = c.cluster.Crowd
	}
	for _, n := range c.cluster.First() {
		target.Nodes = append(target.Nodes, n)
	}
	if c.player, err = fault.NewPlayer(c.scenario, target); err != nil {
		return err
	}
	err = c.play(ctx)
	if c.hosts = append(c.hosts, c.late...); err != nil {
		return err
	}
	if err := c.hosts.wait(ctx); err != nil {
		return err
	}
	if c.Ideal {
		return nil // there is nothing to settle
	}
	return c.settle(ctx)
}

// play returns at the end of the scenario's time.
func (c *runner) play(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	c.log.Printf("%s: %d devices, %d nodes, %v", c.scenario.Name, c.scenario.Devices(), len(c.cluster.First()), c.scenario.Duration)
	if err := c.arm(ctx, &background, fail); err != nil {
		return err
	}
	if c.Ideal {
		if err := c.cluster.BecomeIdeal(c.scenario.Contract, c.scenario.Devices()); err != nil {
			return err
		}
	}
	zero := time.Now().Add(notice + c.player.Lead())
	c.observer.Begin(zero)
	if err := c.hosts.begin(zero); err != nil {
		return err
	}
	background.Go(func() { c.usage.sample(ctx, zero, c.cluster.Nodes, c.hosts) })
	background.Go(func() { c.startLateHosts(ctx, zero, &background, fail) })
	if c.Profile {
		background.Go(func() { c.profile(ctx, zero) })
	}
	err := c.player.Play(ctx, zero)
	if err == nil {
		clock.Sleep(ctx, time.Until(zero.Add(c.scenario.Duration)))
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// arm starts everything, and returns when the fleet is armed and steady.
func (c *runner) arm(ctx context.Context, background *sync.WaitGroup, fail context.CancelCauseFunc) error {
	if err := c.cluster.Start(ctx, c.observer.AwaitCluster); err != nil {
		return err
	}
	background.Go(func() { c.observer.Watch(ctx) })
	if err := c.startHosts(&c.hosts, 0, c.scenario.Devices()); err != nil {
		return err
	}
	for _, h := range c.hosts {
		background.Go(func() { h.guard(ctx, fail) })
	}
	return c.observer.AwaitArmed(ctx)
}

func (c *runner) settle(ctx context.Context) error {
	began, timeout := time.Now(), settleTimeout
	if c.player.Standing() {
		timeout = standingTimeout
	}
	settlement, err := c.observer.Settle(ctx, timeout)
	if err != nil && ctx.Err() == nil && c.player.Standing() {
		c.log.Printf("the run is over; undoing its faults to get the settlement (%v)", err)
		if err := c.player.Heal(); err != nil {
			return err
		}
		settlement, err = c.observer.Settle(ctx, settleTimeout)
	}
	c.settling = time.Since(began)
	// A settlement that stays partial is for the checker to judge.
	if err != nil && !errors.Is(err, observe.ErrPartial) {
		return err
	}
	return history.WriteSettlement(c.Out.History(), settlement)
}

// record writes what can be known only once the nodes have stopped.
func (c *runner) record() error {
	used := make([]history.Node, len(c.cluster.Nodes))
	errs := make([]error, len(c.cluster.Nodes))
	var all sync.WaitGroup
	for i, n := range c.cluster.Nodes {
		u := n.Usage()
		used[i] = history.Node{CPUSeconds: u.CPU.Seconds(), PeakRSSMB: megabytes(u.PeakRSS), Stops: n.Stops()}
		if !c.Ideal {
			all.Go(func() { errs[i] = RecordNode(c.Out.History(), i, n) })
		}
	}
	all.Wait()
	return errors.Join(errors.Join(errs...), c.observer.Write(c.Out.History(), used), c.Out.write(usageFile, c.usage.writeCSV))
}
