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

	"prearm/internal/checkin"
	"prearm/internal/clock"
	"prearm/internal/flash"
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
	enrolled := checkin.Doors{UDP: credential.Doors, HTTPS: credential.HTTPS}
	book := openAddressBook(dir, enrolled, log)
	w := world{clock: clock.System{}, log: log, udp: overUDP(book), https: overHTTPS(book), noteDoors: book.note, saveOptOut: dir.setOptedOut}
	if c.FixedDoors {
		book.doors.Store(&enrolled)
		w.noteDoors = func(*checkin.Doors) {}
	}
	ring, state, err := dir.openState(credential.ID)
	switch {
	case errors.Is(err, flash.ErrInUse):
		return err
	case err != nil:
		// A device that is never synced says nothing, and keeps to its fallback.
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
	a := newAgent(w, setup{
		credential: credential, limits: c.Owner, state: state, optedOut: dir.optedOut(),
		seed: rand.Uint64(), actuation: probed.actuation(),
	})
	server := &http.Server{Handler: newPage(a, c.Page.Password), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	go server.Serve(listener) //nolint:errcheck // it returns only on Close
	log.Info("started", "device", credential.Name, "page", "http://"+listener.Addr().String())
	a.run(ctx)
	return errors.Join(server.Close(), w.sensor.Close(), w.equipment.Close())
}
