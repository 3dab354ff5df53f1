package host

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const (
	// phases is how many groups a lane's devices are split into. Each group reads at its own moment of
	// the sample period.
	phases    = 50
	phaseStep = device.SamplePeriod / phases

	// burst is the most packets, or writes, that a lane handles before it reads the clock again.
	burst = 128

	// bootSpread is the time over which the devices are first switched on.
	bootSpread = 2 * time.Second

	// Under Config.Gradually, these bound the devices that have been switched on and never answered: laneJoining
	// in a lane, or hostJoining in all if that is more, but lateJoining in a lane that is over joiningLag late.
	laneJoining, hostJoining, lateJoining = 500, 4000, 32
	joiningLag                            = 200 * time.Millisecond

	usualDatagram = 320
)

// A lane is one goroutine's devices. It needs no timers: every device is
// visited twenty times a second anyway, to take its reading.
type lane struct {
	host   *Host
	sites  []site
	conn   udp.Conn
	record *history.Lane
	random *rand.Rand

	// now is true time, as of the start of the present burst.
	now     history.Time
	world   *world
	cuts    []int  // the faults that now cut homes off
	struck  []bool // by fault: whether it has begun
	phase   int
	phaseAt history.Time

	joining       int            // counts the sites that are joining
	brokenSensors []brokenSensor // yet to fail, soonest first

	network  network
	in, out  []udp.Packet
	arrivals []arrival
	filling  *batch
	flushing *batch
	inFlight bool    // the journal is writing the batch in flushing
	synced   []write // the writes of flushing that are on disk, but not yet confirmed to their devices

	request      checkin.Request
	reply        checkin.Reply
	body, sealed []byte
	packet       []byte
	addresses    map[*directory.Node]netip.AddrPort

	stats   Stats
	failure error

	statsMu sync.Mutex
	shown   Stats
	epochs  map[checkin.Epoch]int
}

func newLane(h *Host, index int, members []*member) (*lane, error) {
	s := h.config.Scenario
	l := &lane{
		host:      h,
		sites:     make([]site, len(members)),
		random:    rand.New(rand.NewPCG(mix(s.Seed, uint64(h.config.Number())), uint64(index))),
		now:       h.now(),
		struck:    make([]bool, len(s.Faults)),
		in:        udp.NewBatch(burst, seal.MaxDatagram),
		out:       udp.NewBatch(burst, seal.MaxDatagram)[:0],
		epochs:    make(map[checkin.Epoch]int),
		addresses: make(map[*directory.Node]netip.AddrPort),
		filling:   newBatch(),
		flushing:  newBatch(),
		stats:     Stats{Devices: len(members)},
	}
	l.shown = l.stats
	l.network = newNetwork(s.Network, l.random, 16*len(members)*max(s.Fleet.Chatty.Factor, 1))

	folder := h.config.History
	if folder == nil {
		folder = discardFolder{}
	}
	var err error
	if l.record, err = history.NewLane(folder, h.config.Number(), index); err != nil {
		return nil, err
	}
	if l.conn, err = h.config.Listen(); err != nil {
		return nil, errors.Join(err, l.record.Close(l.now))
	}

	for i, m := range members {
		l.sites[i] = site{member: *m, index: i}
		l.sites[i].client = *handshake.NewClient(&l.sites[i].keys, handshake.Kept{})
		l.introduce(&l.sites[i])
	}
	return l, nil
}

func (l *lane) close() error { return errors.Join(l.record.Close(l.now), l.conn.Close()) }

func (l *lane) run(ctx context.Context) error {
	var idle time.Duration
	for ctx.Err() == nil && l.failure == nil {
		if l.turn(idle) {
			idle = 0
			runtime.Gosched() // there may be more lanes than cores
		} else {
			idle = l.host.config.Grain
		}
	}
	return l.failure
}

// turn waits for packets for up to the given time, does a burst of each kind of work, and reports whether more is waiting.
func (l *lane) turn(wait time.Duration) (busy bool) {
	if l.phaseAt == 0 {
		l.phaseAt = l.host.now()
	}
	n, err := l.conn.Receive(l.in, wait)
	if err != nil {
		l.failure = err
		return false
	}
	l.now = l.host.now()
	l.strike()
	l.read()
	l.breakSensors()
	l.arriveAll(l.in[:n])
	landed := l.land()
	l.confirmWrites()
	l.flush()
	return n == burst || landed == burst || len(l.synced) > 0
}

// read takes every reading that has fallen due. None is ever skipped.
func (l *lane) read() {
	noise := l.host.config.Scenario.Fleet.NoiseHz * 1000
	for ; l.phaseAt <= l.now; l.phase, l.phaseAt = (l.phase+1)%phases, l.phaseAt.Add(phaseStep) {
		sites := l.sites[l.phase*len(l.sites)/phases : (l.phase+1)*len(l.sites)/phases]
		if len(sites) == 0 {
			continue
		}
		if zero := l.world.zero; zero != 0 && l.phaseAt >= zero {
			l.stats.Lag = max(l.stats.Lag, l.now.Sub(l.phaseAt))
		}
		truth := l.world.hertz(l.phaseAt)*1000 + 0.5
		measured := l.host.config.Scenario.Fleet.Homes == scenario.Measured
		for i := range sites {
			l.warmReadings(sites[i:cap(sites)])
			seen := truth
			if measured {
				sensor := &sites[i].home.Sensor // only here, since it is in no cache
				seen = l.world.hertz(l.phaseAt.Add(-sensor.Lag))*1000 + 0.5 + float64(sensor.Bias)
			}
			l.sample(&sites[i], l.phaseAt, unit.Millihertz(seen+noise*l.random.NormFloat64()))
		}
	}
}

// strike applies the network cuts and power outages that are due.
func (l *lane) strike() {
	l.world = l.host.world.Load()
	l.cuts = l.cuts[:0]
	if l.world.mended {
		l.network.Network = scenario.Network{}
	}
	if l.world.zero == 0 {
		return
	}
	s := l.host.config.Scenario
	for i := range s.Faults {
		f := &s.Faults[i]
		since := l.now.Sub(l.world.zero)
		if f.Do == scenario.CutRegion && f.Active(since) {
			l.cuts = append(l.cuts, i)
		}
		if l.struck[i] || since < f.At {
			continue
		}
		l.struck[i] = true
		switch {
		case f.Do.CutsPower() && l.world.zero.Add(f.At) >= l.host.began:
			l.outage(f, firstFault+uint64(i))
		case f.Do == scenario.CutRegion && f.Share > 0:
			l.recordCut(i)
		}
	}
}

// inCut reports whether the cut that is the scenario's given fault strikes a home.
func (l *lane) inCut(s *site, fault int) bool {
	played := l.host.config.Scenario
	f := &played.Faults[fault]
	return played.Regions[s.region].Name == f.Region && (f.Share == 0 || s.draw(firstFault+uint64(fault)) < f.Share)
}

func (l *lane) recordCut(fault int) {
	for i := range l.sites {
		if l.inCut(&l.sites[i], fault) {
			l.record.CutOff(l.now, i, l.host.config.Scenario.Faults[fault].At)
		}
	}
}

// loses reports whether a home's packets are now lost in one direction.
func (l *lane) loses(s *site, direction scenario.Direction) bool {
	for _, fault := range l.cuts {
		if lose := l.host.config.Scenario.Faults[fault].Lose; (lose == "" || lose == direction) && l.inCut(s, fault) {
			return true
		}
	}
	return l.world.cut[s.region]
}

func (l *lane) outage(f *scenario.Fault, purpose uint64) {
	region, back := l.host.config.Scenario.Region(f.Region), l.world.zero.Add(f.Until())
	for i := range l.sites {
		if s := &l.sites[i]; (region < 0 || s.region == region) && s.draw(purpose) < f.Share {
			l.switchOff(s, back)
			if f.Do == scenario.RollbackDevices {
				l.rollBack(s, l.now.Add(-f.Age))
			}
		}
	}
}

// confirmWrites tells a burst of devices that their writes are on disk.
func (l *lane) confirmWrites() {
	if l.inFlight {
		select {
		case <-l.flushing.done:
			l.inFlight = false
			l.synced = l.flushing.writes
		default:
		}
	}
	n := min(len(l.synced), burst)
	for i, w := range l.synced[:n] {
		warm(i, n, func(i int) *site { return &l.sites[l.synced[i].site] })
		if s := &l.sites[w.site]; s.lives == w.lives {
			l.store(s, extent{l.flushing.offset + w.place.offset, w.place.size})
			now := s.clock(l.now)
			s.device.Synced(now, w.mark)
			s.device.NoteWriteTime(now.Sub(w.made), now.Sub(w.made)) // a simulated home is read the moment it obeys
			l.serve(s)
		}
	}
	if n > 0 {
		l.noteQueued(l.flushing.began)
	}
	l.synced = l.synced[n:]
}

// noteQueued counts work that has been waiting for the lane. Readings go first, so Stats.Lag does not show it.
func (l *lane) noteQueued(since history.Time) {
	if zero := l.world.zero; zero != 0 && since >= zero {
		l.stats.Queued = max(l.stats.Queued, l.now.Sub(since))
	}
}

// flush sends the queued packets, hands the queued writes to the journal, and publishes the lane's Stats.
func (l *lane) flush() {
	l.sendQueued()
	if !l.inFlight && len(l.synced) == 0 && len(l.filling.writes) > 0 {
		l.filling, l.flushing, l.inFlight = l.flushing, l.filling, true
		l.filling.data = l.filling.data[:0]
		l.filling.writes = l.filling.writes[:0]
		l.host.journal.queue <- l.flushing
	}
	l.statsMu.Lock()
	defer l.statsMu.Unlock()
	l.shown = l.stats
}

func (l *lane) published() Stats {
	l.statsMu.Lock()
	defer l.statsMu.Unlock()
	return l.shown
}

// discardFolder is the folder of a host that keeps no history.
type discardFolder struct{ history.Folder }

func (discardFolder) Create(string) (io.WriteCloser, error) { return discardFolder{}, nil }
func (discardFolder) Write(p []byte) (int, error)           { return len(p), nil }
func (discardFolder) Close() error                          { return nil }
