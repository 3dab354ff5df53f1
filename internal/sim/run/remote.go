package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"sync"
	"time"

	"prearm/api/client"
	"prearm/internal/sim/fault"
	"prearm/internal/sim/history"
	"prearm/internal/sim/multihost"
	"prearm/internal/sim/observe"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

// gatherTimeout is how long other machines may take to come up, and to send
// their histories.
const gatherTimeout = 20 * time.Minute

// Remote says how to conduct a run whose nodes and hosts others start.
type Remote struct {
	Profile client.Profile
	Out     Folder
	// Listener is where the hosts join.
	Listener net.Listener
	Hosts    int
	// Notice is the time from when the fleet is armed until time zero.
	Notice time.Duration
	// Zero, if set, is time zero, so that faults can be scheduled beforehand.
	Zero time.Time
	// Quota bounds the bytes of history that are taken in.
	Quota int64
	// Disks asks to wait for what the stopped nodes' disks hold.
	Disks bool
	// Ideal says that package ideal will take the nodes' places, so there is nothing to settle.
	Ideal   bool
	Chatter io.Writer
}

// Observe runs the scenario on a cluster that is already running, and collects the history. It cannot
// apply faults to nodes itself, so it prints when to, and to which.
func Observe(ctx context.Context, s *scenario.Scenario, r Remote) error {
	if s.LimitsPackets() {
		return errors.New("separate machines have their own rates: take packets_per_s and throttle out of the scenario")
	}
	api, err := client.New(r.Profile)
	if err != nil {
		return err
	}
	defer api.Close()
	if err := r.Out.Begin(s); err != nil {
		return err
	}
	observer, chatter := observe.New(s, api, r.Chatter), log.New(r.Chatter, "", 0)
	if err := observer.AwaitCluster(ctx, gatherTimeout); err != nil {
		return err
	}
	collector, err := multihost.Collect(r.Listener, multihost.CollectorConfig{
		Scenario: s, Hosts: r.Hosts, Secret: r.Profile.Token, Dir: r.Out.History(), Quota: r.Quota, Log: chatter,
		Now: func() history.Time { return observer.Stamp(time.Now()) },
	})
	if err != nil {
		return err
	}
	defer collector.Close()
	chatter.Printf("%s: the cluster has formed; waiting for %d hosts on %s", s.Name, r.Hosts, r.Listener.Addr())

	err = watch(ctx, s, observer, func() (time.Time, error) {
		zero, err := r.timeZero(time.Now())
		if err != nil {
			return zero, err
		}
		collector.Begin(observer.Stamp(zero))
		chatter.Printf("time zero is %s", zero.UTC().Format(time.RFC3339Nano))
		return zero, nil
	})
	if err != nil {
		return err
	}
	return r.collect(ctx, observer, collector, chatter)
}

// timeZero chooses time zero for a fleet that is armed now.
func (r Remote) timeZero(now time.Time) (time.Time, error) {
	if r.Zero.IsZero() {
		return now.Add(r.Notice), nil
	}
	left := r.Zero.Sub(now)
	if left < r.Notice {
		return now, fmt.Errorf("the fleet was armed %v too late for --zero: give a later time", (r.Notice - left).Round(time.Millisecond))
	}
	return now.Add(left), nil // unlike r.Zero, this has a monotonic clock reading
}

func watch(ctx context.Context, s *scenario.Scenario, observer *observe.Observer, announce func() (time.Time, error)) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	target := fault.Cluster{Leader: observer.Leader, Sever: func(int, int, bool) {}, Report: observer.Note}
	for range s.Cluster.Nodes {
		target.Nodes = append(target.Nodes, remoteNode{})
	}
	player, err := fault.NewPlayer(s, target)
	if err != nil {
		return err
	}
	background.Go(func() { observer.Watch(ctx) })
	if err := observer.AwaitArmed(ctx); err != nil {
		return err
	}
	zero, err := announce()
	if err != nil {
		return err
	}
	observer.Begin(zero)
	if err := player.Play(ctx, zero); err != nil {
		return err
	}
	clock.Sleep(ctx, time.Until(zero.Add(s.Duration)))
	return ctx.Err()
}

func (r Remote) collect(ctx context.Context, observer *observe.Observer, collector *multihost.Collector, chatter *log.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	chatter.Print("the run is over; waiting for the hosts' histories")
	if err := errors.Join(observer.Write(r.Out.History(), nil), collector.AwaitHosts(ctx)); err != nil {
		return err
	}
	chatter.Print("the hosts' machines are no longer needed")
	if r.Ideal {
		collector.Settle()
		return nil
	}
	began := time.Now()
	settlement, err := observer.Settle(ctx, settleTimeout)
	if err != nil && !errors.Is(err, observe.ErrPartial) {
		return err
	}
	if err := r.Out.writeJSON(costFile, Cost{SettleSeconds: time.Since(began).Seconds()}); err != nil {
		return err
	}
	if err := history.WriteSettlement(r.Out.History(), settlement); err != nil || !r.Disks {
		return err
	}
	collector.Settle()
	chatter.Print("settled; now stop the nodes, and run prearm sim disk on each")
	if err := collector.AwaitDisks(ctx); err != nil {
		return err
	}
	chatter.Print("the nodes' machines are no longer needed")
	return nil
}

// remoteNode is a node on another machine, whose faults are the operator's to apply.
type remoteNode struct{}

func (remoteNode) Kill()                        {}
func (remoteNode) Start() error                 { return nil }
func (remoteNode) Upgrade() error               { return nil }
func (remoteNode) Pause()                       {}
func (remoteNode) Resume()                      {}
func (remoteNode) SetClock(time.Duration) error { return nil }
func (remoteNode) CopyDisk(int) error           { return nil }
func (remoteNode) RestoreDisk(int) error        { return nil }
func (remoteNode) WipeDisk() error              { return nil }
