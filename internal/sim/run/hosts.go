package run

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"prearm/internal/sim/proc"
	"prearm/internal/sys/clock"
)

const (
	// devicesPerHost keeps each host's heap, and so its garbage collector's pauses, small.
	devicesPerHost = 60_000
	// flushTimeout is how long after the end a host may take to finish its history.
	flushTimeout = 3 * time.Minute
)

// A host is a process that plays some of the devices.
type host struct {
	*proc.Process
	name, pprof string
}

type hosts []host

// shareCores gives each node cores of its own, and the hosts the rest.
func shareCores(nodes, each int) (nodeCores [][]int, hostCores []int, err error) {
	if each == 0 {
		return nil, nil, nil
	}
	cores, err := proc.Cores()
	if err != nil {
		return nil, nil, err
	}
	if nodes*each >= len(cores) {
		return nil, nil, fmt.Errorf("%d nodes of %d cores, and one core for the devices, need %d cores and there are %d: lower --node-cores or leave it out",
			nodes, each, nodes*each+1, len(cores))
	}
	return slices.Collect(slices.Chunk(cores[:nodes*each], each)), cores[nodes*each:], nil
}

// startLateHosts starts the hosts of each step of growth, at its time.
func (c *runner) startLateHosts(ctx context.Context, zero time.Time, background *sync.WaitGroup, fail context.CancelCauseFunc) {
	for i, step := range c.scenario.Growth {
		if step.Devices() == 0 || !clock.Sleep(ctx, time.Until(zero.Add(step.At))) {
			continue
		}
		before := len(c.late)
		if err := c.startHosts(&c.late, i+1, step.Devices()); err != nil {
			fail(err)
		}
		if err := c.late[before:].begin(zero); err != nil {
			fail(err)
		}
		for _, h := range c.late[before:] {
			background.Go(func() { h.guard(ctx, fail) })
		}
	}
}

// startHosts starts the hosts for the devices of a step, or with step 0 those of time zero.
func (c *runner) startHosts(started *hosts, step, devices int) (err error) {
	count := c.Hosts
	if count == 0 {
		count = (devices-1)/devicesPerHost + 1
	}
	var env []string
	if len(c.hostCores) > 1 { // with a thread for each core in every host, they would take turns at all of them
		env = []string{fmt.Sprint("GOMAXPROCS=", max(2, (len(c.hostCores)-1)/count+1))}
	}
	for i := range count {
		h := host{name: fmt.Sprintf("host-%d", len(c.hosts)+len(c.late))}
		args := []string{
			"sim", "host", c.Out.Scenario(), "--index", strconv.Itoa(i), "--of", strconv.Itoa(count),
			"--profile", c.cluster.ProfilePath, "--out", string(c.Out), "--start", "-", "--step", strconv.Itoa(step),
		}
		if c.Profile {
			if h.pprof, err = c.cluster.Ports.Next(); err != nil {
				return err
			}
			args = append(args, "--pprof", h.pprof)
		}
		log := filepath.Join(c.Out.path(logsDir), h.name+".log")
		if h.Process, err = proc.Start(proc.Command{Path: c.Program, Args: args, Env: env, Log: log, Cores: c.hostCores}); err != nil {
			return err
		}
		*started = append(*started, h)
	}
	return nil
}

func (h host) failure() error {
	if h.Wait() != nil {
		return fmt.Errorf("%s failed: %s", h.name, h.Epitaph())
	}
	return nil
}

// guard ends the run if the host fails, since the history could not then be complete.
func (h host) guard(ctx context.Context, fail context.CancelCauseFunc) {
	select {
	case <-ctx.Done():
	case <-h.Done():
		if err := h.failure(); err != nil {
			fail(err)
		}
	}
}

func (hs hosts) begin(zero time.Time) error {
	for _, h := range hs {
		if _, err := fmt.Fprintln(h.Stdin, zero.Format(time.RFC3339Nano)); err != nil {
			return fmt.Errorf("tell %s when to start: %w", h.name, err)
		}
	}
	return nil
}

// wait returns when every host has written its history.
func (hs hosts) wait(ctx context.Context) error {
	overdue := time.After(flushTimeout)
	for _, h := range hs {
		select {
		case <-h.Done():
			if err := h.failure(); err != nil {
				return err
			}
		case <-overdue:
			return fmt.Errorf("%s is still running %v after the end: use fewer devices, with --scale", h.name, flushTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (hs hosts) kill() {
	for _, h := range hs {
		h.Kill()
	}
}
