// Package shelly sheds a water heater through a metering Shelly relay of the
// second generation or later.
package shelly

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/icholy/digest"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

// Config says where a relay is.
type Config struct {
	URL      string `yaml:"url"`
	Password string `yaml:"password"`
	// Switch is the relay's channel.
	Switch int `yaml:"switch"`
	// Thermometer is the id of an add-on's probe in the tank, usually 100.
	Thermometer *int `yaml:"thermometer"`
}

// A Relay is for one goroutine at a time.
type Relay struct {
	Config
	client  http.Client
	vetted  bool // its settings have been checked since it was last silent
	holding bool // we turned it off, so we may turn it on
}

// New checks c, but does not connect.
func New(c Config) (*Relay, error) {
	if u, err := url.Parse(c.URL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("url %q: use http://host", c.URL)
	}
	transport := &digest.Transport{Username: "admin", Password: c.Password, Transport: &http.Transport{IdleConnTimeout: time.Minute}}
	return &Relay{Config: c, client: http.Client{Transport: transport}}, nil
}

// Read returns the heater's power and temperature, and the relay's timer.
func (r *Relay) Read(ctx context.Context) (driver.State, error) {
	if err := r.vet(ctx); err != nil {
		return driver.State{}, err
	}
	var status struct {
		Output bool     `json:"output"`
		Power  *float64 `json:"apower"`
		Timer  float64  `json:"timer_duration"`
	}
	if err := r.call(ctx, &status, "Switch.GetStatus?id=%d", r.Switch); err != nil {
		return driver.State{}, err
	}
	if status.Power == nil || math.Abs(*status.Power) > float64(unit.Megawatt) {
		return driver.State{}, errors.New("the relay does not meter its load: use a PM model")
	}
	s := driver.State{Draw: unit.Watts(math.Round(*status.Power))}
	if !status.Output && status.Timer > 0 {
		// Use the timer's full length. It is an upper bound on the time left, and does not depend on
		// the relay's clock.
		s.Held, s.RevertIn = true, time.Duration(min(status.Timer, math.MaxInt32)*float64(time.Second))
	}
	r.holding = r.holding && s.Held
	if r.Thermometer != nil {
		var probe struct {
			Celsius *float64 `json:"tC"`
		}
		if err := r.call(ctx, &probe, "Temperature.GetStatus?id=%d", *r.Thermometer); err != nil {
			return driver.State{}, err
		}
		s.Celsius = probe.Celsius
	}
	return s, nil
}

// Hold turns the heater off until revert has passed. It ignores the draw, since a relay is only on or off.
func (r *Relay) Hold(ctx context.Context, _ unit.Watts, revert time.Duration) error {
	var before struct {
		On bool `json:"was_on"`
	}
	renewal := r.holding
	r.holding = true // even if the answer is lost
	if err := r.call(ctx, &before, "Switch.Set?id=%d&on=false&toggle_after=%g", r.Switch, revert.Seconds()); err != nil || before.On || renewal {
		return err
	}
	// The owner had it off, and our timer would turn it on.
	r.holding = false
	return r.call(ctx, &before, "Switch.Set?id=%d&on=false", r.Switch)
}

// Release closes the relay, if it was we who opened it.
func (r *Relay) Release(ctx context.Context) error {
	if !r.holding {
		return nil
	}
	err := r.call(ctx, &struct{}{}, "Switch.Set?id=%d&on=true", r.Switch)
	r.holding = err != nil
	return err
}

// Close has nothing to do: an idle connection ends by itself.
func (r *Relay) Close() error { return nil }

// vet refuses a relay that would stay off after a power cut, which wipes its timer.
func (r *Relay) vet(ctx context.Context) error {
	if r.vetted {
		return nil
	}
	var settings struct {
		AtPowerOn string `json:"initial_state"`
	}
	if err := r.call(ctx, &settings, "Switch.GetConfig?id=%d", r.Switch); err != nil {
		return err
	}
	if settings.AtPowerOn != "on" && settings.AtPowerOn != "match_input" {
		return fmt.Errorf("the relay's initial_state is %q, so a power cut during a response would leave the heater off: set it to on", settings.AtPowerOn)
	}
	r.vetted = true
	return nil
}

func (r *Relay) call(ctx context.Context, result any, format string, args ...any) error {
	method := fmt.Sprintf(format, args...)
	if err := r.get(ctx, r.URL+"/rpc/"+method, result); err != nil {
		r.vetted = false
		return fmt.Errorf("relay: %s: %w", method, err)
	}
	return nil
}

func (r *Relay) get(ctx context.Context, url string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 16<<10))
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusUnauthorized:
		return errors.New("refused: check the password")
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %.100q", response.Status, body)
	}
	return json.Unmarshal(body, result)
}
