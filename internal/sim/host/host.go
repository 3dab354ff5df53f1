// Package host plays a slice of a scenario's devices against a real cluster.
//
// Every device runs package device with its own keys, clock, home, disk state and packets. Devices are divided
// into lanes: one goroutine and one socket for up to 5,000 devices. Whenever a lane runs late, the history
// shows its devices acting and hearing late. So a slow host can make a result worse, but never better.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// An Enroller enrols devices, as a client.Client does.
type Enroller interface {
	Enroll(ctx context.Context, devices []api.Applicant, progress func(done int)) ([]api.Credential, error)
}

// Config says which devices a host plays, and holds its dependencies.
type Config struct {
	Scenario *scenario.Scenario
	// The host plays every Count-th device, starting from Index.
	Index, Count int
	// Step, unless zero, makes those the devices that a step of growth enrols, counting from 1.
	Step     int
	Enroller Enroller
	// Gateways, if any, replace the ones that each device is given at enrolment.
	Gateways []netip.AddrPort

	Clock clock.Clock
	// Listen opens a lane's socket.
	Listen func() (udp.Conn, error)
	// Disk is an empty file, which the caller closes after the host.
	Disk Disk
	// History may be nil, to record nothing.
	History history.Folder
	// Grain is the longest that a lane sleeps: 5 ms unless set. A longer one makes virtual time
	// cheaper, but delays the devices by as much.
	Grain time.Duration
	// Lanes, if zero, suits the slice and the machine. With one lane a run in
	// virtual time is repeatable.
	Lanes int
	// PacketRate, unless zero, is the most datagrams a second that leave the host. Real homes each
	// have their own line, but a host's share one, which may drop a burst. The time that they queue
	// for it counts as part of their wait.
	PacketRate int
	// Gradually switches the devices on no faster than they are answered, until time zero. A real home does the arithmetic
	// of its handshake by itself, but a host's queue for its cores, and meanwhile ask the nodes again and again.
	Gradually bool
}

// Number tells the host from all others of its run.
func (c Config) Number() int { return c.Step*maxHosts + c.Index }

const (
	// maxHosts is the most that play the devices of one step, or of time zero.
	maxHosts = 10_000
	// maxLane is the most devices in a lane. A reply to each of them fits in a socket buffer of 4 MB.
	maxLane = 5000
	// minLane is the fewest devices for which another lane is worth its goroutine.
	minLane = 500
)

// A Host is a running slice of the fleet. Its methods are safe for concurrent use.
type Host struct {
	products    []contract.Product // all that the scenario sells
	config      Config
	lanes       []*lane
	journal     *journal
	addressBook addressBook

	// began and beganAt are one moment, in true time and on the monotonic clock.
	began   history.Time
	beganAt unit.Instant

	world    atomic.Pointer[world]
	writing  sync.Mutex // serialises changes to world
	zeroSet  chan struct{}
	zeroOnce sync.Once

	stopped context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup
}

// A world holds the conditions that can be set while a host runs. It is replaced, never changed.
type world struct {
	zero      history.Time // 0 until it is known
	frequency scenario.Frequency
	playedAt  history.Time // when that trace began, or 0 if none has
	cut       []bool       // by region, apart from the scenario's faults
	mended    bool
}

func (w *world) hertz(t history.Time) float64 {
	if w.playedAt == 0 {
		return w.frequency.Nominal()
	}
	return w.frequency.At(t.Sub(w.playedAt))
}

// Start enrols the slice and boots it. Frequency is nominal until SetZero.
func Start(ctx context.Context, config Config) (*Host, error) {
	h, err := build(ctx, config)
	if err != nil {
		return nil, err
	}
	h.running.Go(func() { h.stop(h.journal.run(h.stopped)) })
	for _, l := range h.lanes {
		h.running.Go(func() { h.stop(l.run(h.stopped)) })
	}
	return h, nil
}

func build(ctx context.Context, config Config) (*Host, error) {
	if config.Index < 0 || config.Index >= config.Count {
		return nil, fmt.Errorf("host %d of %d: count hosts from 0", config.Index, config.Count)
	}
	if config.Step < 0 || config.Step > len(config.Scenario.Growth) {
		return nil, fmt.Errorf("step %d: the scenario has %d steps of growth", config.Step, len(config.Scenario.Growth))
	}
	config.Grain = cmp.Or(config.Grain, 5*time.Millisecond)
	h := &Host{
		config:  config,
		began:   history.At(config.Clock.Wall()),
		beganAt: config.Clock.Now(),
		zeroSet: make(chan struct{}),
	}
	h.stopped, h.stop = context.WithCancelCause(context.Background())
	h.products = config.Scenario.Products()
	h.world.Store(&world{frequency: config.Scenario.Seen(), cut: make([]bool, len(config.Scenario.Regions))})

	members, err := h.enroll(ctx)
	if err != nil {
		return nil, err
	}
	lanes := cmp.Or(config.Lanes, max(1, (len(members)+maxLane-1)/maxLane, min(len(members)/minLane, runtime.GOMAXPROCS(0))))
	h.journal = newJournal(config.Disk, lanes)
	for i := range lanes {
		l, err := newLane(h, i, members[i*len(members)/lanes:(i+1)*len(members)/lanes])
		if err != nil {
			return nil, errors.Join(err, h.closeLanes())
		}
		if config.PacketRate > 0 {
			l.network.gap = time.Second * time.Duration(lanes) / time.Duration(config.PacketRate)
		}
		h.lanes = append(h.lanes, l)
	}
	return h, nil
}

func (h *Host) now() history.Time { return h.began.Add(h.config.Clock.Now().Sub(h.beganAt)) }

func (h *Host) change(edit func(*world)) {
	h.writing.Lock()
	defer h.writing.Unlock()
	w := *h.world.Load()
	edit(&w)
	h.world.Store(&w)
}

// SetZero fixes the scenario's time zero, which may lie ahead. Only the first call counts.
func (h *Host) SetZero(t time.Time) {
	h.zeroOnce.Do(func() {
		h.change(func(w *world) {
			w.zero, w.playedAt, w.frequency = history.At(t), history.At(t), h.config.Scenario.Seen()
		})
		close(h.zeroSet) // only now, since Wait goes straight on to read it
	})
}

// Play replaces the frequency with a trace that begins now.
func (h *Host) Play(trace scenario.Frequency) {
	h.change(func(w *world) { w.frequency, w.playedAt = trace, h.now() })
}

// Cut cuts a region's devices off from the cluster, or heals that cut.
func (h *Host) Cut(region string, cut bool) {
	if i := h.config.Scenario.Region(region); i >= 0 {
		h.change(func(w *world) {
			w.cut = slices.Clone(w.cut)
			w.cut[i] = cut
		})
	}
}

// Mend makes the network perfect from now on.
func (h *Host) Mend() { h.change(func(w *world) { w.mended = true }) }

// Wait returns once the scenario has been played, ctx has ended, or the host
// has failed. Close says which.
func (h *Host) Wait(ctx context.Context) {
	var played <-chan time.Time
	for zeroSet := h.zeroSet; ; zeroSet = nil {
		select {
		case <-zeroSet:
			played = time.After(h.world.Load().zero.Add(h.config.Scenario.Duration).Sub(h.now()))
			continue
		case <-played:
		case <-ctx.Done():
		case <-h.stopped.Done():
		}
		return
	}
}

// Close stops the devices and completes the history. Call it once.
func (h *Host) Close() error {
	h.stop(nil)
	h.running.Wait()
	err := h.closeLanes()
	if failure := context.Cause(h.stopped); !errors.Is(failure, context.Canceled) {
		return errors.Join(failure, err)
	}
	if err != nil || h.config.History == nil {
		return err
	}
	stats := h.Stats()
	return history.WriteHost(h.config.History, history.Host{
		Index: h.config.Number(), Late: h.config.Step > 0, Lanes: len(h.lanes), GivesNotes: true, Lag: stats.Lag, Queued: stats.Queued,
	})
}

func (h *Host) closeLanes() (err error) {
	for _, l := range h.lanes {
		err = errors.Join(err, l.close())
	}
	return err
}

// Stats are the counts of a host's devices and packets.
type Stats struct {
	Devices int
	// Planned devices have taken a plan since they last booted.
	Planned, Activated, Rearming int
	Delivered                    unit.Watts
	// Sent and Received count datagrams. Shed counts those dropped because the network model was full.
	Sent, Received, Shed uint64
	// Hellos counts the handshake messages that devices sent.
	Hellos uint64
	// Newer counts the replies to devices that have moved on from the first protocol.
	Newer uint64
	// Lag is the longest delay in taking any reading, from time zero on.
	Lag time.Duration
	// Queued is the longest that a write has taken since then, or that a packet has overstayed in the network model.
	Queued time.Duration
}

// Stats returns the totals as of each lane's last burst of work.
func (h *Host) Stats() (total Stats) {
	for _, l := range h.lanes {
		s := l.published()
		total.Devices += s.Devices
		total.Planned += s.Planned
		total.Activated += s.Activated
		total.Rearming += s.Rearming
		total.Delivered += s.Delivered
		total.Sent += s.Sent
		total.Received += s.Received
		total.Hellos += s.Hellos
		total.Newer += s.Newer
		total.Shed += s.Shed
		total.Queued = max(total.Queued, s.Queued)
		total.Lag = max(total.Lag, s.Lag)
	}
	return total
}
