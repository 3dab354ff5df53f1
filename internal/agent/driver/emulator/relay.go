package emulator

import (
	"net/http/httptest"
	"testing"

	"prearm/internal/agent/emulated"
)

// HeaterWatts is what the relay's heater draws.
const HeaterWatts = emulated.HeaterWatts

// A Relay is a Shelly with a heater behind it. We know of no packaged emulator of one.
type Relay struct {
	*emulated.Relay
	*Load
	URL string
}

// NewRelay starts a relay that is on, with water at 60 °C.
func NewRelay(t testing.TB) *Relay {
	load := newLoad(t)
	relay := emulated.NewRelay(load.set)
	server := httptest.NewServer(relay)
	t.Cleanup(func() { relay.RefuseSockets(true); server.Close() })
	return &Relay{relay, load, server.URL}
}
