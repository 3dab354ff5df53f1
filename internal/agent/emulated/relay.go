package emulated

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"prearm/protocol/unit"
)

// HeaterWatts is what the relay's heater draws.
const HeaterWatts unit.Watts = 3000

// A Relay is a Shelly with a heater behind it.
type Relay struct {
	onDraw func(unit.Watts)

	mu                    sync.Mutex
	draw                  unit.Watts
	on                    bool
	warm                  bool
	timer                 *time.Timer
	timed                 time.Duration
	atPowerOn             string
	password              string
	noSockets, staleNonce bool
	listeners             map[*websocket.Conn]bool
}

// NewRelay returns a relay that is on, with water at 60 °C. It tells onDraw of each change in its draw.
func NewRelay(onDraw func(unit.Watts)) *Relay {
	r := &Relay{onDraw: onDraw, atPowerOn: "on", listeners: map[*websocket.Conn]bool{}}
	r.Press(true)
	return r
}

// Press switches the relay, as its owner would by hand.
func (r *Relay) Press(on bool) { r.change(func() { r.turn(on, 0) }) }

// PressFor switches the relay, and has its timer switch it back.
func (r *Relay) PressFor(on bool, d time.Duration) { r.change(func() { r.turn(on, d) }) }

// SetWarm opens or closes the heater's own thermostat.
func (r *Relay) SetWarm(warm bool) { r.change(func() { r.warm = warm; r.heat() }) }

// SetInitialState sets what the relay says that it does when power returns.
func (r *Relay) SetInitialState(s string) { r.change(func() { r.atPowerOn = s }) }

func (r *Relay) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *Relay) turn(on bool, toggleAfter time.Duration) {
	if r.timer != nil {
		r.timer.Stop()
	}
	switched := on != r.on
	r.on = on
	r.timed = toggleAfter
	r.notify(switched)
	if toggleAfter > 0 {
		r.timer = time.AfterFunc(toggleAfter, func() { r.Press(!on) })
	}
	r.heat()
}

func (r *Relay) heat() {
	var draw unit.Watts
	if r.on && !r.warm {
		draw = HeaterWatts
	}
	if draw != r.draw {
		r.draw = draw
		r.onDraw(draw)
	}
}

func (r *Relay) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/rpc" {
		r.serveSocket(w, request)
		return
	}
	result := map[string]any{}
	r.change(func() {
		switch request.URL.Path {
		case "/rpc/Switch.GetConfig":
			result["initial_state"] = r.atPowerOn
		case "/rpc/Temperature.GetStatus":
			result["tC"] = 60
		case "/rpc/Switch.GetStatus":
			result["output"], result["apower"] = r.on, r.draw
			if r.timed > 0 {
				result["timer_duration"] = r.timed.Seconds()
			}
		case "/rpc/Switch.Set":
			var params struct {
				On          bool
				ToggleAfter float64 `json:"toggle_after"`
			}
			if json.NewDecoder(request.Body).Decode(&params) == nil {
				result["was_on"] = r.on
				r.turn(params.On, time.Duration(params.ToggleAfter*float64(time.Second)))
			}
		}
	})
	if len(result) == 0 {
		http.NotFound(w, request)
		return
	}
	_ = json.NewEncoder(w).Encode(result)
}
