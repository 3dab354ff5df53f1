package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/agent/driver/sunspec"
	"prearm/internal/agent/flash"
	"prearm/internal/agent/optimiser"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A site is one or more devices, and what they share.
type site struct {
	agents []*agent
	sensor Sensor
	feeds  []sensorFeed
	// connections has one for each side on which the site has a limit.
	connections []*connection
	// batteries are those that are in two fleets, by their owners' folders.
	batteries map[folder]*sharedBattery
	stewards  map[folder]*steward
	// household is nil unless the site does self-consumption.
	household  *household
	meterCheck meterCheck
	opened     []io.Closer
}

// Run runs a file's devices until ctx ends. Only a mistake in their files stops it from
// starting; a missing network, sensor or disk does not.
func Run(ctx context.Context, c Config, log *slog.Logger) (err error) {
	s := site{batteries: map[folder]*sharedBattery{}, stewards: map[folder]*steward{}}
	defer func() {
		for _, opened := range slices.Backward(s.opened) {
			err = errors.Join(err, opened.Close())
		}
	}()
	var readers []meterReader
	if c.SelfConsumption {
		s.household = &household{}
		readers = append(readers, s.household)
	}
	for _, side := range []plan.Side{plan.Low, plan.High} {
		if l := c.limit(side); l != nil {
			s.connections = append(s.connections, &connection{limit: *l.Limit, solar: *l.Solar, side: side})
			readers = append(readers, s.connections[len(s.connections)-1])
		}
	}
	for i, d := range c.Each() {
		if err := s.add(d, i == c.sensorDevice(), log); err != nil {
			return c.blame(d, err)
		}
	}
	listener, err := net.Listen("tcp", cmp.Or(c.Page.Listen, defaultListen))
	if err != nil {
		return fmt.Errorf("page: %w; stop what uses that port, or set page.listen", err)
	}

	running, stopped := context.WithCancel(context.WithoutCancel(ctx))
	server := &http.Server{Handler: newPage(running, c.Page.Password, s.agents...), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	s.opened = append(s.opened, server)
	go server.Serve(listener) //nolint:errcheck // it returns only on Close
	var shared, devices sync.WaitGroup
	shared.Go(func() { shareSensor(running, s.sensor, s.feeds) })
	if meter := openMeter(c.siteMeter()); meter != nil {
		s.opened = append(s.opened, meter)
		shared.Go(func() { watchMeter(running, meter.Draw, &s.meterCheck, readers...) })
	}
	for _, a := range s.agents {
		if a.steward != nil && a.steward.link != nil && !a.second {
			shared.Go(func() { a.serveBroker(running) })
		}
	}
	for _, a := range s.agents {
		a.log.Info("started", "page", "http://"+listener.Addr().String())
		devices.Go(func() { a.run(ctx) })
	}
	devices.Wait()
	stopped()
	shared.Wait()
	return nil
}

// add reads a device's files, and opens its equipment.
func (s *site) add(c Config, withSensor bool, log *slog.Logger) error {
	start, probed, err := c.setup()
	if err != nil {
		return err
	}
	credential, dir, owners := start.credential, folder(c.State), c.ownersFolder()
	if !start.second && slices.ContainsFunc(s.agents, func(a *agent) bool { return a.credential.Name == credential.Name }) {
		return fmt.Errorf("%s is listed twice: give each device its own credential", credential.Name)
	}
	feed := make(sensorFeed, 1)
	w := world{
		clock: clock.System{}, log: log.With("device", credential.Name), sensor: feed, udp: overUDP, meterCheck: &s.meterCheck,
		saveOptOut: owners.setOptedOut, markHolding: dir.markHolding, markLate: dir.markLate, saveResponses: dir.saveResponses,
		saveKept:   func(kept handshake.Kept) error { return dir.saveKept(credential, kept) },
		saveLimits: func(l Limits) error { return owners.keepChoice(limitsFile, chosenLimits{l, c.Owner}) },
	}
	if credential.Envelope.Side == plan.High {
		w.log = w.log.With("side", plan.High)
	}
	if len(credential.HTTPS) > 0 {
		w.https = overHTTPS()
	}
	ring, state, err := dir.openState(credential.ID)
	switch start.state = state; {
	case errors.Is(err, flash.ErrInUse):
		return err
	case err != nil:
		// Run without a disk. The device then responds by its fallback, and checks in only to report that.
		fault := fmt.Errorf("%w; mend that and restart the agent", err)
		w.save = func([]byte) error { return fault }
	default:
		s.opened, w.save, w.saveShapes = append(s.opened, ring), ring.Save, dir.saveShapes
	}

	if owners.reserve(limitsFile); credential.Kind == checkin.Battery {
		w.steward = s.stewardOf(c, credential)
	}
	if s.household != nil && !start.second {
		w.member = s.household.addMember()
	}
	if w.equipment, err = s.equip(c, credential, probed, withSensor); err != nil {
		return err
	}
	w.tap, w.back = s.connect(start)
	s.agents, s.feeds = append(s.agents, newAgent(w, start)), append(s.feeds, feed)
	return nil
}

// stewardOf returns a battery's steward, which its two devices share.
func (s *site) stewardOf(c Config, credential api.Credential) *steward {
	owners := c.ownersFolder()
	if c.beside == nil {
		s.stewards[owners] = &steward{desk: owners.openDesk()}
		if c.MQTT != nil {
			s.stewards[owners].link = &optimiser.Link{Config: c.MQTT, Name: credential.Name}
		}
	}
	s.stewards[owners].ratings[credential.Envelope.Side] = credential.Rating
	return s.stewards[owners]
}

// connect returns a device's taps on the site's limits: in the way that it responds, and the other way.
func (s *site) connect(d setup) (ahead, back *tap) {
	if d.second {
		first := s.agents[slices.IndexFunc(s.agents, func(a *agent) bool { return a.credential.Name == d.credential.Name })]
		return first.back, first.tap
	}
	var battery unit.Watts
	if d.credential.Kind == checkin.Battery {
		battery = d.credential.Rating
	}
	for _, c := range s.connections {
		if c.side == d.credential.Envelope.Side {
			ahead = c.addTap(battery)
		} else {
			back = c.addTap(battery)
			back.onlyHolds = d.oneWay
		}
	}
	return ahead, back
}

// equip returns a device's equipment, as its side sees it.
func (s *site) equip(c Config, credential api.Credential, probed *Findings, withSensor bool) (Equipment, error) {
	side := credential.Envelope.Side
	if c.beside != nil {
		return s.batteries[c.ownersFolder()].seenBy(side), nil
	}
	e, err := c.openEquipment(credential.Kind)
	if err != nil {
		return nil, err
	}
	s.opened = append(s.opened, e)
	if inverter, is := e.(*sunspec.Inverter); is {
		inverter.Expect(probed.ShowsStatus, probed.ShowsState)
	}
	if withSensor {
		if s.sensor, err = c.sensorBeside(e); err != nil {
			return nil, err
		}
		s.opened = append(s.opened, s.sensor)
	}
	if c.Down == nil && side == plan.Low {
		return e, nil
	}
	s.batteries[c.ownersFolder()] = newSharedBattery(e, s.stewards[c.ownersFolder()])
	return s.batteries[c.ownersFolder()].seenBy(side), nil
}

// setup reads all of a device's files but its state, which needs a lock.
func (c Config) setup() (setup, *Findings, error) {
	credential, err := c.loadCredential()
	if err != nil {
		return setup{}, nil, err
	}
	dir := folder(c.State)
	probed, err := dir.passedProbe(c.fingerprint(credential.Rating), credential.Envelope.Side)
	if err == nil {
		err = c.claimFolders()
	}
	if err != nil {
		return setup{}, nil, err
	}
	probed.shared = c.Down != nil
	owners := c.ownersFolder()
	s := setup{
		second: c.beside != nil, oneWay: c.Down == nil,
		kept: dir.loadKept(credential), fixedGateways: c.FixedGateways,
		credential: credential, optedOut: owners.optedOut(), responses: responseLog{list: dir.responses(), side: credential.Envelope.Side}, thermometer: c.hasThermometer(),
		seed: rand.Uint64(), actuation: probed.actuation(), meterLag: probed.ToFull.Duration(), stepsBack: probed.StepsBack, stands: probed.Stands.Duration(), probedRead: probed.longestRead(),
		lastHeld: c.lastOnEither(folder.lastHeld), handedBack: c.lastOnEither(folder.handedBack), short: dir.shortfall(),
		slow: probed.slowness(), sensorLag: probed.sensorLag(), unproved: probed.unproved(),
		triesCars: c.Charger != nil, justProbed: time.Since(dir.touched(probeFile)).Abs() < probedCarLife,
	}
	s.limits, s.limitsFault = owners.limits(c.Owner)
	s.key, err = c.loadKey(credential)
	return s, probed, err
}
