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

	"prearm/internal/agent/driver/sunspec"
	"prearm/internal/agent/flash"
	"prearm/internal/sys/clock"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// A site is one or more devices, and what they share.
type site struct {
	agents []*agent
	sensor Sensor
	feeds  []sensorFeed
	// connection is nil if there is no export limit.
	connection *connection
	opened     []io.Closer
}

// Run runs a file's devices until ctx ends. Only a mistake in their files stops it from
// starting; a missing network, sensor or disk does not.
func Run(ctx context.Context, c Config, log *slog.Logger) (err error) {
	var s site
	defer func() {
		for _, opened := range slices.Backward(s.opened) {
			err = errors.Join(err, opened.Close())
		}
	}()
	if c.Export != nil {
		s.connection = &connection{limit: *c.Export.Limit, solar: *c.Export.Solar}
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
	if meter := c.Export.openMeter(); meter != nil {
		s.opened = append(s.opened, meter)
		shared.Go(func() { s.connection.watch(running, meter.Draw) })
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
	credential, dir := start.credential, folder(c.State)
	if slices.ContainsFunc(s.agents, func(a *agent) bool { return a.credential.Name == credential.Name }) {
		return fmt.Errorf("%s is listed twice: give each device its own credential", credential.Name)
	}
	feed := make(sensorFeed, 1)
	w := world{
		clock: clock.System{}, log: log.With("device", credential.Name), sensor: feed, udp: overUDP,
		saveOptOut: dir.setOptedOut, markHolding: dir.markHolding, markLate: dir.markLate, saveResponses: dir.saveResponses,
		saveKept:   func(kept handshake.Kept) error { return dir.saveKept(credential, kept) },
		saveLimits: func(l Limits) error { return dir.writeJSON(limitsFile, chosenLimits{l, c.Owner}) },
	}
	if len(credential.HTTPS) > 0 {
		w.https = overHTTPS()
	}
	ring, state, err := dir.openState(credential.ID)
	switch start.state = state; {
	case errors.Is(err, flash.ErrInUse):
		return err
	case err != nil:
		// Run without a disk. The device then never checks in, and responds by its fallback.
		fault := fmt.Errorf("%w; mend that and restart the agent", err)
		w.save = func([]byte) error { return fault }
	default:
		s.opened, w.save = append(s.opened, ring), ring.Save
	}

	if w.equipment, err = c.openEquipment(credential.Kind); err != nil {
		return err
	}
	s.opened = append(s.opened, w.equipment)
	if inverter, is := w.equipment.(*sunspec.Inverter); is && probed.ShowsStatus {
		inverter.ExpectStatus()
	}
	if withSensor {
		if s.sensor, err = c.sensorBeside(w.equipment); err != nil {
			return err
		}
		s.opened = append(s.opened, s.sensor)
	}
	if s.connection != nil {
		var battery unit.Watts
		if c.Battery != nil {
			battery = credential.Rating
		}
		w.tap = s.connection.addTap(battery)
	}
	s.agents, s.feeds = append(s.agents, newAgent(w, start)), append(s.feeds, feed)
	return nil
}

// setup reads all of a device's files but its state, which needs a lock.
func (c Config) setup() (setup, *Findings, error) {
	credential, err := c.loadCredential()
	if err != nil {
		return setup{}, nil, err
	}
	dir := folder(c.State)
	probed, err := dir.passedProbe(c.fingerprint(credential.Rating))
	if err != nil {
		return setup{}, nil, err
	}
	s := setup{
		kept: dir.loadKept(credential), fixedGateways: c.FixedGateways,
		credential: credential, optedOut: dir.optedOut(), responses: responseLog{list: dir.responses()}, thermometer: c.hasThermometer(),
		seed: rand.Uint64(), actuation: probed.actuation(), stands: probed.Stands.Duration(), probedRead: probed.SlowestRead.Duration(),
		lastHeld: dir.lastHeld(), handedBack: dir.handedBack(), short: dir.shortfall(),
		triesCars: c.Charger != nil, justProbed: time.Since(dir.touched(probeFile)).Abs() < probedCarLife,
	}
	s.limits, s.limitsFault = dir.limits(c.Owner)
	s.key, err = c.loadKey(credential)
	return s, probed, err
}
