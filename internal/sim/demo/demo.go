// Package demo shows the whole system on one machine: five node processes, a
// fleet of simulated homes, and a grid that loses a generator.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"prearm/api/client"
	"prearm/internal/sim/host"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
)

// WholeFleet is the number of devices that the full contract needs.
const WholeFleet = 240_000

// DevicesPerCore is how many one core plays with ease.
const DevicesPerCore = 3000

// Options say what to show.
type Options struct {
	// Program is the prearm binary.
	Program string
	Devices int
	// Console is where browsers connect. Run closes it.
	Console net.Listener
	// Script trips a generator as soon as the fleet is armed, and Stay keeps
	// everything up afterwards, until the context ends.
	Script, Stay bool
	Out          io.Writer
}

// fleet returns the scenario of 180 MW in nine regions, scaled to the given number of devices.
func fleet(devices int) *scenario.Scenario {
	s := scenario.Default()
	s.Name = "demo"
	s.Duration = scenario.Never
	s.Regions = []scenario.Region{
		{Name: "north", Devices: 72000, MW: 54},
		{Name: "central", Devices: 54000, MW: 40.5},
		{Name: "south", Devices: 36000, MW: 27},
		{Name: "east", Devices: 26000, MW: 19.5},
		{Name: "west", Devices: 20000, MW: 15},
		{Name: "coast", Devices: 14000, MW: 10.5},
		{Name: "valley", Devices: 10000, MW: 7.5},
		{Name: "uplands", Devices: 6000, MW: 4.5},
		{Name: "islands", Devices: 2000, MW: 1.5},
	}
	s.Fleet.Clock = scenario.Clocks{Skew: time.Minute, DriftPPM: 100}
	scaled := s.Scaled(float64(devices) / WholeFleet)
	scaled.Regions[0].Devices += devices - scaled.Devices() // what rounding lost
	return scaled
}

type demo struct {
	Options
	scenario *scenario.Scenario
	began    time.Time

	cluster *rig.Cluster
	client  *client.Client
	homes   *host.Host
	// trips receives presses of the trip button. It is unbuffered, so a press is refused while an
	// event is running.
	trips chan struct{}

	mu    sync.Mutex
	plays []play // the last few, for a meter that has fallen behind
	cut   map[string]bool

	// nodesMu lets one button at a time act on the nodes.
	nodesMu sync.Mutex
}

// Run shows the demo, and leaves no process and no file behind. The end of ctx
// is not an error.
func Run(ctx context.Context, opts Options) (err error) {
	defer opts.Console.Close()
	d := &demo{Options: opts, scenario: fleet(opts.Devices), began: time.Now(), trips: make(chan struct{}), cut: map[string]bool{}}
	dir, err := os.MkdirTemp("", "prearm-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err == nil { // otherwise the error may point to a log
			err = os.RemoveAll(dir)
		}
	}()
	if d.cluster, err = rig.New(rig.Config{Scenario: d.scenario, Program: opts.Program, Dir: dir, Logs: dir}); err != nil {
		return err
	}
	if err = d.run(ctx, dir); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, d.cluster.Close())
}

func (d *demo) run(ctx context.Context, dir string) (err error) {
	if d.client, err = client.New(d.cluster.Profile); err != nil {
		return err
	}
	defer d.client.Close()
	observer := observe.New(d.scenario, d.client, io.Discard)
	d.say("Starting %d nodes.", len(d.cluster.Nodes))
	if err := d.cluster.Start(ctx, observer.AwaitCluster); err != nil {
		return err
	}

	d.say("Enrolling %s batteries, water heaters and car chargers in %d regions.", count(d.Devices), len(d.scenario.Regions))
	disk, err := os.Create(filepath.Join(dir, "devices.disk"))
	if err != nil {
		return err
	}
	defer disk.Close()
	d.homes, err = host.Start(ctx, host.Config{
		Scenario: d.scenario, Count: 1, Enroller: d.client, Clock: clock.NewRuntime(), Disk: disk,
		Listen: func() (udp.Conn, error) { return udp.Listen("127.0.0.1:0") },
	})
	if err != nil {
		return err
	}
	return errors.Join(d.show(ctx, observer), d.homes.Close())
}

func (d *demo) show(ctx context.Context, observer *observe.Observer) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	front, err := d.front()
	if err != nil {
		return err
	}
	background.Go(func() { observe.NewMeter(d.client, d.frequency).Run(ctx) })
	background.Go(func() { serve(ctx, d.Console, front) })
	console := fmt.Sprintf("http://%s/#token=%s", d.Console.Addr(), d.cluster.Profile.Token)
	d.say("The console is at %s", console)

	if err := observer.AwaitArmed(ctx); err != nil {
		return err
	}
	if err := d.tellArmed(ctx, "Armed"); err != nil {
		return err
	}
	if d.Script {
		if err := d.trip(ctx); err != nil || !d.Stay {
			return err
		}
	}
	fmt.Fprintf(d.Out, "\nIn the console you can trip a generator, kill a node or cut a region off:\n  %s\nCommands can use --profile %s\nCtrl-C stops everything.\n\n",
		console, d.cluster.ProfilePath)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.trips:
			if err := d.trip(ctx); err != nil && ctx.Err() == nil {
				d.say("%v", err) // the visitor may have killed most of the nodes
			}
		}
	}
}

func (d *demo) say(format string, args ...any) {
	fmt.Fprintf(d.Out, "%5.1f s  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
}
