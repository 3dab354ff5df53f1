package ocpp

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/emulator"
)

func listen(t *testing.T) *Charger {
	charger, err := Listen(Config{Listen: "127.0.0.1:0", Identity: "garage", Password: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { charger.Close() })
	return charger
}

func TestAgainstStrictOcppRpc(t *testing.T) {
	charger := listen(t)
	peer := emulator.Charger(t, charger.Addr().String(), "garage", "secret")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	read := func() driver.State {
		t.Helper()
		s, err := charger.Read(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	hold := func(revert time.Duration) {
		t.Helper()
		if err := charger.Hold(ctx, 0, revert); err != nil {
			t.Fatal(err)
		}
		peer.Await(0, 0, 5*time.Second)
	}

	peer.Await(7000, 7000, 20*time.Second)
	if s := read(); s.Draw != 7000 || s.Held || s.Charged != 0 {
		t.Errorf("while charging: %+v", s)
	}
	hold(time.Minute)
	if s := read(); s.Draw != 0 || !s.Held {
		t.Errorf("while held: %+v", s)
	}
	if err := charger.Release(ctx); err != nil {
		t.Fatal(err)
	}
	peer.Await(7000, 7000, 5*time.Second)

	// Left alone, it lets go.
	hold(2 * time.Second)
	peer.Await(7000, 7000, 5*time.Second)
	if err := charger.Release(ctx); err != nil {
		t.Errorf("releasing what has run out: %v", err)
	}

	peer.Set("skew", -30)
	peer.Set("car", 3000)
	peer.Await(3000, 3000, 5*time.Second)
	if _, err := charger.Read(ctx); err == nil || !strings.Contains(err.Error(), "clocks") {
		t.Errorf("with a slow clock: %v", err)
	}
}

func TestOnlyTheNamedChargerMayDialIn(t *testing.T) {
	addr := listen(t).Addr().String()
	for _, url := range []string{"garage:guess@" + addr + "/garage", "other:secret@" + addr + "/other", addr + "/garage"} {
		response, err := http.Get("http://" + url)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s: %s", url, response.Status)
		}
	}
}

func TestAListenerNeedsAPasswordOrAnAddress(t *testing.T) {
	for address, want := range map[string]string{"": "password, or the address", "garage.lan": "IP address"} {
		if _, err := Listen(Config{Listen: "127.0.0.1:0", Identity: "garage", Address: address}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with the address %q: %v", address, err)
		}
	}
}

func TestNeitherAWebPageNorAnotherAddressCanTakeTheChargersPlace(t *testing.T) {
	for _, c := range []struct {
		name, allowed, host, origin string
		admitted                    bool
	}{
		{name: "the charger", allowed: "127.0.0.1", admitted: true},
		{name: "a charger that gives our address as its origin", allowed: "127.0.0.1", host: "192.168.1.2:8887", origin: "http://192.168.1.2:8887", admitted: true},
		{name: "another machine", allowed: "127.0.0.2"},
		{name: "a page", allowed: "127.0.0.1", origin: "http://evil.example"},
		{name: "a sandboxed page", allowed: "127.0.0.1", origin: "null"},
		{name: "a page whose name points here", allowed: "127.0.0.1", host: "evil.example:8887", origin: "http://evil.example:8887"},
	} {
		charger, err := Listen(Config{Listen: "127.0.0.1:0", Identity: "garage", Address: c.allowed})
		if err != nil {
			t.Fatal(err)
		}
		options := &websocket.DialOptions{Subprotocols: []string{subprotocol}, Host: c.host, HTTPHeader: http.Header{}}
		if c.origin != "" {
			options.HTTPHeader.Set("Origin", c.origin)
		}
		socket, _, err := websocket.Dial(t.Context(), "ws://"+charger.Addr().String()+"/garage", options) //nolint:bodyclose // the library closes it
		if (err == nil) != c.admitted {
			t.Errorf("%s: %v", c.name, err)
		}
		if err == nil {
			_ = socket.CloseNow()
		}
		charger.Close()
	}
}

const meterValues = `{"connectorId":1,"transactionId":7,"meterValue":[{"timestamp":"2026-01-02T03:04:05Z","sampledValue":[
	{"value":"1.2","measurand":"Power.Active.Import","phase":"L1","unit":"kW"},
	{"value":"3600","measurand":"Power.Active.Import"},
	{"value":"2.5","unit":"kWh"}]}]}`

func TestATotalIsNotAddedToItsPhases(t *testing.T) {
	s, err := parseSample([]byte(meterValues), 1)
	if err != nil || *s.power != 3600 || *s.energy != 2500*driver.WattHour || s.transaction != 7 {
		t.Errorf("got %+v, %v", s, err)
	}
	if s, _ := parseSample([]byte(meterValues), 2); s.power != nil {
		t.Error("took another connector's sample")
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(`[2,"1","MeterValues",` + meterValues + `]`)
	f.Add(`[3,"1",{"status":"Accepted"}]`)
	f.Add(`[4,"1","NotSupported","",{}]`)
	f.Fuzz(func(t *testing.T, text string) {
		frame, known := parseFrame([]byte(text))
		if !known {
			return
		}
		charger := &Charger{config: Config{Connector: 1}, samples: make(chan sample, 1), misdated: make(chan sample, 1)}
		_, _ = charger.answer(frame.word, frame.payload)
		for _, samples := range []chan sample{charger.samples, charger.misdated} {
			if len(samples) == 0 {
				continue
			}
			if s := <-samples; s.power != nil && (*s.power < 0 || *s.power > 1e6) || s.energy != nil && *s.energy < 0 {
				t.Errorf("believed %+v", s)
			}
		}
	})
}

func TestAKeyInHexadecimalMayComeAsItsBytes(t *testing.T) {
	for _, c := range []struct {
		password, given string
		admitted        bool
	}{{"00ff3a", "00ff3a", true}, {"00ff3a", "\x00\xff:", true}, {"00ff3a", "\x00\xff", false}, {"secret", "", false}, {"41zz", "A", false}} {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "/garage", nil)
		r.SetBasicAuth("garage", c.given)
		if why := (&Charger{config: Config{Identity: "garage", Password: c.password}}).flaw(r); (why == "") != c.admitted {
			t.Errorf("%q, given for %q: %s", c.given, c.password, why)
		}
	}
}
