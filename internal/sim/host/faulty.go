package host

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"prearm/device"
	"prearm/internal/sim/history"
	"prearm/internal/sim/liar"
	"prearm/internal/sim/scenario"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// More purposes of draws, numbered far above those of the faults.
const (
	hostility = 1<<32 + iota
	sensorFailure
)

// A brokenSensor is a sensor that will fail, at a time counted from time zero.
type brokenSensor struct {
	at   time.Duration
	site int
	// sensor is how it will read. Stuck at 0 Hz means stuck at the true frequency of the moment when it fails.
	sensor history.Sensor
}

// A diskVersion is what a device's disk held from one time on.
type diskVersion struct {
	from  history.Time
	state extent
}

// drawDeviceFaults decides whether a site lies, or its sensor will fail, or its disk be rolled back.
func (l *lane) drawDeviceFaults(s *site) {
	played := l.host.config.Scenario
	switch {
	case s.draw(hostility) < played.Fleet.Hostile.Share:
		s.liar = liar.New(liar.Config{Rating: s.home.Rating, Seed: s.seed, Plot: played.Seed, Strategy: played.Fleet.Hostile.Strategy})
		l.record.Lies(l.now, s.index, s.liar.Strategy())
	case s.draw(sensorFailure) < played.Fleet.Stuck.Share:
		random := rand.New(rand.NewPCG(s.seed, sensorFailure))
		broken := brokenSensor{at: time.Duration(random.Int64N(int64(played.Duration))), site: s.index, sensor: drawSensor(random)}
		place, _ := slices.BinarySearchFunc(l.brokenSensors, broken, func(a, b brokenSensor) int { return cmp.Compare(a.at, b.at) })
		l.brokenSensors = slices.Insert(l.brokenSensors, place, broken)
	}
	for i := range played.Faults {
		if f := &played.Faults[i]; f.Do == scenario.RollbackDevices && s.draw(firstFault+uint64(i)) < f.Share {
			s.diskVersions = []diskVersion{{}} // blank until its first write
		}
	}
}

// drawSensor draws a sensor fault. It favours the values at which a device is most likely to
// misbehave: those that make a calm grid read at one of the device's thresholds, or between two.
func drawSensor(random *rand.Rand) history.Sensor {
	stuckAt := []unit.Millihertz{
		0, 0, 49_000, plan.Full, 49_700, plan.Trigger - 1, plan.Trigger, plan.Release, plan.Release + 1, plan.Nominal, 50_500,
	}
	biases := []unit.Millihertz{-600, -300, plan.Trigger - plan.Nominal, -175, plan.Release - plan.Nominal, -50, 50, 150, 400}
	if random.IntN(2) == 0 {
		return history.Sensor{Stuck: true, Millihertz: stuckAt[random.IntN(len(stuckAt))]}
	}
	return history.Sensor{Millihertz: biases[random.IntN(len(biases))]}
}

// breakSensors fails the sensors that are due. Every reading up to now has been taken, so the record's
// time separates the sound readings from the faulty ones.
func (l *lane) breakSensors() {
	for len(l.brokenSensors) > 0 && l.world.zero != 0 && l.now.Sub(l.world.zero) >= l.brokenSensors[0].at {
		s, sensor := &l.sites[l.brokenSensors[0].site], l.brokenSensors[0].sensor
		if sensor.Stuck && sensor.Millihertz == 0 {
			sensor.Millihertz = unit.Millihertz(l.world.hertz(l.now)*1000 + 0.5)
		}
		s.sensor = sensor
		l.record.Misreads(l.now, s.index, sensor)
		l.brokenSensors = l.brokenSensors[1:]
	}
}

// store notes where a site's state now is on the disk.
func (l *lane) store(s *site, state extent) {
	s.stored = state
	if s.diskVersions != nil {
		s.diskVersions = append(s.diskVersions, diskVersion{l.now, state})
	}
}

// rollBack gives a site that has no power the disk that it had at an earlier time.
func (l *lane) rollBack(s *site, to history.Time) {
	var old extent
	for _, version := range s.diskVersions {
		if version.from <= to {
			old = version.state
		}
	}
	state, err := l.host.journal.read(old)
	if err != nil {
		l.failure = err
		return
	}
	l.store(s, old)
	if old.size == 0 { // a blank disk has no traffic key either
		s.client = *handshake.NewClient(&s.keys, handshake.Kept{})
	}
	l.record.RolledBack(l.now, s.index, to, state.Version, state.Filed)
}

// serveLiar is serve for a hostile home. An honest device runs as the liar's disguise, but never moves
// the equipment. The liar edits that device's requests, and adds its own.
func (l *lane) serveLiar(s *site) {
	now := utc(l.now)
	if l.world.zero != 0 && l.now >= l.world.zero {
		s.liar.Wake()
	}
	send, gateway := s.device.Tick(s.clock(l.now), &l.request)
	s.liar.Watch(now, s.device.Activated())
	switch {
	case send == device.SendNew:
		s.liar.Cover(&l.request)
	case s.liar.Due(now):
		// Each gateway has its own rate limit for a device, so the liar spreads its requests over all of them.
		send = device.SendNew
		gateway = l.random.IntN(s.config.Gateways)
	}
	if send == device.SendNew {
		s.liar.Forge(now, &l.request)
		l.seal(s)
		l.record.Claimed(l.now, s.index, &l.request, len(l.request.Append(l.body[:0])))
		for range s.liar.Hellos() {
			l.postNeedlessHello(s)
		}
	}
	if send != device.SendNothing {
		l.transmit(s, gateway)
	}
	l.persist(s)
	count(&l.stats.Planned, &s.told.planned, true) // count it as planned, so that nobody waits for it
	s.wake = l.now                                 // it is served at every reading
}

func (l *lane) postNeedlessHello(s *site) {
	hello := handshake.Hello{Device: s.id}
	binary.BigEndian.PutUint64(hello.Nonce[:], l.random.Uint64())
	if known := s.client.Kept().Directory; known != nil {
		hello.Serial = known.Serial
	}
	l.post(s, l.random.IntN(s.config.Gateways), hello.Append(nil))
}

func utc(t history.Time) unit.UTC { return unit.FromTime(time.Unix(0, int64(t))) }
