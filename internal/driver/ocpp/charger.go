// Package ocpp pauses a car charger over OCPP 1.6J. The charger dials in, so
// the driver is its central system, and lets every session start.
package ocpp

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"prearm/internal/driver"
	"prearm/internal/unit"
)

const (
	subprotocol = "ocpp1.6"
	profileID   = 4980

	// A profile's timer runs on the charger's wall clock, so one that is further
	// out than mostSkew is refused. A profile starts backdated by more than
	// that, so that a slow clock cannot delay the response.
	mostSkew = 3 * time.Second
	backdate = time.Minute
)

// Config says which charger may dial in, and where.
type Config struct {
	// Listen is where the charger is told to connect: ws://this-box:port/Identity.
	Listen   string `yaml:"listen"`
	Identity string `yaml:"identity"`
	// Password, if set, is the charger's AuthorizationKey.
	Password string `yaml:"password"`
	// Connector is 1 if left out.
	Connector int `yaml:"connector"`
}

// A Charger is for one goroutine at a time.
type Charger struct {
	config  Config
	addr    net.Addr
	server  http.Server
	current atomic.Pointer[session]
	samples chan sample // the newest only

	transaction int
	firstEnergy *unit.Joules // the meter when we first saw this transaction
	heldUntil   time.Time    // the end of the last profile that the charger accepted
}

// Listen starts to wait for the charger.
func Listen(c Config) (*Charger, error) {
	if c.Listen == "" || c.Identity == "" {
		return nil, errors.New("give listen, such as :8887, and the charger's identity")
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("%w; stop what uses that port, or choose another", err)
	}
	c.Connector = max(c.Connector, 1)
	charger := &Charger{config: c, addr: listener.Addr(), samples: make(chan sample, 1)}
	charger.server = http.Server{Handler: http.HandlerFunc(charger.accept), ReadHeaderTimeout: 10 * time.Second}
	go charger.server.Serve(listener) //nolint:errcheck // it returns only on Close
	return charger, nil
}

// Addr returns where the charger is awaited.
func (c *Charger) Addr() net.Addr { return c.addr }

func (c *Charger) accept(w http.ResponseWriter, r *http.Request) {
	_, password, _ := r.BasicAuth()
	wrong := c.config.Password != "" && subtle.ConstantTimeCompare([]byte(password), []byte(c.config.Password)) != 1
	if wrong || path.Base(r.URL.Path) != c.config.Identity {
		http.Error(w, "unknown charger or wrong password", http.StatusUnauthorized)
		return
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{subprotocol}})
	if err != nil {
		return
	}
	if socket.Subprotocol() != subprotocol {
		_ = socket.Close(websocket.StatusProtocolError, "only "+subprotocol+" is spoken here")
		return
	}
	s := newSession(socket)
	if old := c.current.Swap(s); old != nil {
		_ = old.socket.CloseNow()
	}
	_ = s.serve(c.answer) // The charger dials again, and Read says that it is away.
	c.current.CompareAndSwap(s, nil)
	_ = socket.CloseNow()
}

func (c *Charger) session() (*session, error) {
	if s := c.current.Load(); s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("the charger has not dialled in: point it at ws://%v/%s", c.addr, c.config.Identity)
}

// Read asks the charger for a fresh sample of its meter.
func (c *Charger) Read(ctx context.Context) (driver.State, error) {
	m, err := c.sample(ctx)
	if err != nil {
		return driver.State{}, err
	}
	if skew := time.Since(m.at).Abs(); skew > mostSkew {
		return driver.State{}, fmt.Errorf("the charger's sample is dated %v from now, so neither it nor a revert timer can be trusted: check both clocks", skew.Round(time.Second))
	}
	if m.transaction != c.transaction || c.firstEnergy == nil {
		c.transaction, c.firstEnergy = m.transaction, m.energy
	}
	left := max(time.Until(c.heldUntil), 0)
	s := driver.State{Draw: *m.power, Held: left > 0, RevertIn: left}
	if m.energy != nil {
		s.Charged = max(*m.energy-*c.firstEnergy, 0)
	}
	return s, nil
}

func (c *Charger) sample(ctx context.Context) (sample, error) {
	s, err := c.session()
	if err != nil {
		return sample{}, err
	}
	if !s.configured {
		// A refusal is no matter if the charger sends these anyway.
		if _, err := s.call(ctx, "ChangeConfiguration", object{"key": "MeterValuesSampledData", "value": measurePower + "," + measureEnergy}); err != nil {
			return sample{}, err
		}
		s.configured = true
	}
	select {
	case <-c.samples: // taken before we asked
	default:
	}
	if err := s.demand(ctx, "TriggerMessage", object{"requestedMessage": "MeterValues", "connectorId": c.config.Connector}); err != nil {
		return sample{}, err
	}
	select {
	case m := <-c.samples:
		return m, nil
	case <-ctx.Done():
		return sample{}, fmt.Errorf("the charger sent no %s when asked: %w", measurePower, ctx.Err())
	}
}

// Hold limits the running session to 0 A until revert has passed. The profile
// is the transaction's own, so it cannot displace an installer's limit or
// outlive the session.
func (c *Charger) Hold(ctx context.Context, _ unit.Watts, revert time.Duration) error {
	s, err := c.session()
	if err != nil {
		return err
	}
	end := time.Now().Add(revert).Round(time.Second)
	profile := object{
		"chargingProfileId":      profileID,
		"stackLevel":             0,
		"chargingProfilePurpose": "TxProfile",
		"chargingProfileKind":    "Absolute",
		"validTo":                stamp(end),
		"chargingSchedule": object{
			"startSchedule":          stamp(end.Add(-revert - backdate)),
			"duration":               int((revert + backdate).Seconds()),
			"chargingRateUnit":       "A",
			"chargingSchedulePeriod": []object{{"startPeriod": 0, "limit": 0}},
		},
	}
	if c.transaction != 0 {
		profile["transactionId"] = c.transaction
	}
	if err := s.demand(ctx, "SetChargingProfile", object{"connectorId": c.config.Connector, "csChargingProfiles": profile}); err != nil {
		return err
	}
	c.heldUntil = end
	return nil
}

// Release clears our profile. One that has already run out is "Unknown", which will do.
func (c *Charger) Release(ctx context.Context) error {
	s, err := c.session()
	if err != nil {
		return err
	}
	if _, err := s.call(ctx, "ClearChargingProfile", object{"id": profileID}); err != nil {
		return err
	}
	c.heldUntil = time.Time{}
	return nil
}

// Close stops listening and hangs up.
func (c *Charger) Close() error {
	err := c.server.Close()
	if s := c.current.Swap(nil); s != nil {
		_ = s.socket.CloseNow()
	}
	return err
}
