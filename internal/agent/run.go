package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"prearm/internal/agent/driver/sunspec"
	"prearm/internal/agent/flash"
	"prearm/internal/sys/clock"
	"prearm/protocol/handshake"
)

// Run runs a device until ctx ends. Only a mistake in its files stops it from
// starting; a missing network, sensor or disk does not.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	credential, err := c.loadCredential()
	if err != nil {
		return err
	}
	dir := folder(c.State)
	probed, err := dir.passedProbe(c.fingerprint(credential.Rating))
	if err != nil {
		return err
	}
	key, err := c.loadKey(credential)
	if err != nil {
		return err
	}
	w := world{clock: clock.System{}, log: log, udp: overUDP, saveOptOut: dir.setOptedOut, markHolding: dir.markHolding, markLate: dir.markLate}
	w.saveKept = func(kept handshake.Kept) error { return dir.saveKept(credential, kept) }
	if len(credential.HTTPS) > 0 {
		w.https = overHTTPS()
	}
	ring, state, err := dir.openState(credential.ID)
	switch {
	case errors.Is(err, flash.ErrInUse):
		return err
	case err != nil:
		// Run without a disk. The device then never checks in, and responds by its fallback.
		fault := fmt.Errorf("%w; mend that and restart the agent", err)
		w.save = func([]byte) error { return fault }
	default:
		defer ring.Close()
		w.save = ring.Save
	}

	listener, err := net.Listen("tcp", cmp.Or(c.Page.Listen, defaultListen))
	if err != nil {
		return fmt.Errorf("page: %w; stop what uses that port, or set page.listen", err)
	}
	defer listener.Close()
	if w.sensor, w.equipment, err = c.open(credential.Kind); err != nil {
		return err
	}
	if inverter, is := w.equipment.(*sunspec.Inverter); is && probed.ShowsStatus {
		inverter.ExpectStatus()
	}
	a := newAgent(w, setup{
		key: key, kept: dir.loadKept(credential), fixedGateways: c.FixedGateways,
		credential: credential, limits: c.Owner, state: state, optedOut: dir.optedOut(),
		seed: rand.Uint64(), actuation: probed.actuation(), stands: probed.Stands.Duration(), probedRead: probed.SlowestRead.Duration(),
		lastHeld: dir.lastHeld(), handedBack: dir.handedBack(), short: dir.shortfall(),
		triesCars: c.Charger != nil, justProbed: time.Since(dir.touched(probeFile)).Abs() < probedCarLife,
	})
	running, stopped := context.WithCancel(context.WithoutCancel(ctx))
	defer stopped()
	server := &http.Server{Handler: newPage(running, a, c.Page.Password), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	go server.Serve(listener) //nolint:errcheck // it returns only on Close
	log.Info("started", "device", credential.Name, "page", "http://"+listener.Addr().String())
	a.run(ctx)
	return errors.Join(server.Close(), w.sensor.Close(), w.equipment.Close())
}
