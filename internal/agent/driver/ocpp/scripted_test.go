package ocpp

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"prearm/internal/agent/driver"
)

// A scriptedCharger is an OCPP charger with one connector. It answers at once, and its car takes 5 kW.
type scriptedCharger struct {
	t      *testing.T
	socket *websocket.Conn
	// namesTransaction says whether its MeterValues have the transactionId, which OCPP 1.6 makes optional.
	namesTransaction bool

	mu          sync.Mutex
	calls       int
	lastRequest string
	transaction int
	wattHours   int
	pausedUntil time.Time
	skew        time.Duration // of its clock
	validTo     time.Time     // of the last profile
	losesOne    bool          // the next request does not reach it
	onlyWatts   bool          // it rejects a limit in amperes
	meterHung   bool          // it does not answer a request for a sample
	// answers, if set, is given each request's answer to send, late or never. The request is obeyed anyway.
	answers func(action string, send func())
}

func plugIn(t *testing.T, namesTransaction bool) (*Charger, *scriptedCharger) {
	central, err := Listen(Config{Listen: "127.0.0.1:0", Identity: "garage", Address: "127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	socket, _, err := websocket.Dial(t.Context(), fmt.Sprintf("ws://%v/garage", central.Addr()), &websocket.DialOptions{Subprotocols: []string{subprotocol}})
	if err != nil {
		t.Fatal(err)
	}
	c := &scriptedCharger{t: t, socket: socket, namesTransaction: namesTransaction, wattHours: 12_000}
	var serving sync.WaitGroup
	serving.Go(c.serve)
	t.Cleanup(func() { central.Close(); _ = socket.CloseNow(); serving.Wait() })
	c.await("the central system has the charger", func() bool { return central.current.Load() != nil })
	c.begin()
	return central, c
}

func (c *scriptedCharger) with(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *scriptedCharger) send(parts ...any) {
	text, _ := json.Marshal(parts)
	_ = c.socket.Write(context.Background(), websocket.MessageText, text)
}

func (c *scriptedCharger) call(action string, payload map[string]any) {
	c.calls++
	c.send(2, action+strconv.Itoa(c.calls), action, payload)
}

func (c *scriptedCharger) await(what string, ok func() bool) {
	c.t.Helper()
	for deadline, done := time.Now().Add(time.Minute), false; !done; time.Sleep(time.Millisecond) {
		if c.with(func() { done = ok() }); time.Now().After(deadline) {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

// begin plugs a car in, and waits until it charges.
func (c *scriptedCharger) begin() {
	c.with(c.startSession)
	c.await("the session has begun", func() bool { return c.transaction != 0 })
}

func (c *scriptedCharger) startSession() {
	c.call("StartTransaction", map[string]any{"connectorId": 1, "idTag": "owner", "meterStart": c.wattHours, "timestamp": time.Now()})
}

func (c *scriptedCharger) stopSession() {
	c.call("StopTransaction", map[string]any{"transactionId": c.transaction, "meterStop": c.wattHours, "timestamp": time.Now()})
	c.transaction = 0
}

func (c *scriptedCharger) watts() int {
	if c.transaction == 0 || time.Now().Before(c.pausedUntil) {
		return 0
	}
	return 5000
}

func (c *scriptedCharger) serve() {
	for {
		_, text, err := c.socket.Read(context.Background())
		if err != nil {
			return
		}
		var frame []json.RawMessage
		_ = json.Unmarshal(text, &frame)
		c.with(func() {
			if c.onlyWatts && strings.Contains(string(text), `"chargingRateUnit":"A"`) {
				c.send(3, frame[1], object{"status": "Rejected"})
				return
			}
			if string(frame[0]) == "2" {
				var request struct{ CsChargingProfiles struct{ ValidTo time.Time } }
				if json.Unmarshal(frame[3], &request) == nil {
					c.validTo = request.CsChargingProfiles.ValidTo
				}
				c.lastRequest = string(text)
				c.obey(frame[1], string(frame[2]))
				return
			}
			var result struct{ TransactionID int }
			if json.Unmarshal(frame[2], &result) == nil && result.TransactionID != 0 {
				c.transaction = result.TransactionID
			}
		})
	}
}

func (c *scriptedCharger) obey(id json.RawMessage, action string) {
	if c.losesOne || c.meterHung && action == `"TriggerMessage"` {
		c.losesOne = false
		return
	}
	if send := func() { c.send(3, id, map[string]any{"status": "Accepted"}) }; c.answers == nil {
		send()
	} else {
		c.answers(action, send)
	}
	switch action {
	case `"SetChargingProfile"`:
		c.pausedUntil = time.Now().Add(time.Hour)
	case `"ClearChargingProfile"`:
		c.pausedUntil = time.Time{}
	case `"TriggerMessage"`:
		values := map[string]any{"connectorId": 1, "meterValue": []any{map[string]any{"timestamp": time.Now().Add(c.skew), "sampledValue": []any{
			map[string]any{"measurand": "Power.Active.Import", "unit": "W", "value": strconv.Itoa(c.watts())},
			map[string]any{"measurand": "Energy.Active.Import.Register", "unit": "Wh", "value": strconv.Itoa(c.wattHours)},
		}}}}
		if c.namesTransaction && c.transaction != 0 {
			values["transactionId"] = c.transaction
		}
		c.call("MeterValues", values)
	}
}

func readState(t *testing.T, central *Charger) driver.State {
	t.Helper()
	s, err := central.Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func holdFor(t *testing.T, central *Charger, revert time.Duration) {
	t.Helper()
	if err := central.Hold(t.Context(), 0, revert); err != nil {
		t.Fatal(err)
	}
}

func (c *scriptedCharger) notify(status string) {
	c.with(func() { c.call("StatusNotification", object{"connectorId": 1, "status": status}) })
}
