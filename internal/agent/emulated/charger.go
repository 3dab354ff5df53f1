package emulated

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	// ChargerWatts is what the car takes.
	ChargerWatts unit.Watts = 7000

	wattsPerAmp = 700

	redialDelay     = 200 * time.Millisecond
	chargerInterval = 20 * time.Millisecond

	// The kinds of OCPP-J frame.
	frameCall, frameResult, frameError = 2, 3, 4
	// startID is that of the call whose result names the transaction.
	startID = "start"
)

type object = map[string]any

// A charger has a car plugged in that never fills. Of a profile it heeds only the end, and the first limit, in amperes.
type charger struct {
	onDraw       func(unit.Watts)
	draw         unit.Watts
	wattHours    float64
	limit        unit.Watts
	limitedUntil time.Time
	transaction  int
	calls        int
}

// RunCharger is an OCPP 1.6J charger that dials a central system again and again, until ctx ends. It tells
// onDraw of each change in its draw.
func RunCharger(ctx context.Context, central *url.URL, onDraw func(unit.Watts)) {
	c := &charger{onDraw: onDraw}
	for {
		c.step(redialDelay)
		if socket, _, err := websocket.Dial(ctx, central.String(), &websocket.DialOptions{Subprotocols: []string{"ocpp1.6"}}); err == nil {
			_ = c.serve(ctx, socket) // the agent has gone, and is dialled again
			_ = socket.CloseNow()
		}
		if !clock.Sleep(ctx, redialDelay) {
			return
		}
	}
}

func (c *charger) step(elapsed time.Duration) {
	c.wattHours += float64(c.draw) * elapsed.Hours()
	draw := ChargerWatts
	if time.Now().Before(c.limitedUntil) {
		draw = min(draw, c.limit)
	}
	if draw != c.draw {
		c.draw = draw
		c.onDraw(draw)
	}
}

func (c *charger) serve(ctx context.Context, socket *websocket.Conn) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	frames := make(chan []json.RawMessage)
	go func() {
		defer hangUp()
		for {
			var frame []json.RawMessage
			if wsjson.Read(ctx, socket, &frame) != nil || len(frame) < 3 {
				return
			}
			select {
			case frames <- frame:
			case <-ctx.Done():
			}
		}
	}()
	send := [][]any{
		{frameCall, "boot", "BootNotification", object{"chargePointVendor": "prearm", "chargePointModel": "emulator"}},
	}
	if c.transaction == 0 {
		send = append(send, []any{frameCall, startID, "StartTransaction", object{"connectorId": 1, "idTag": "owner", "meterStart": int(c.wattHours), "timestamp": time.Now().UTC()}})
	}
	for ticks := time.Tick(chargerInterval); ; {
		for _, frame := range send {
			if err := wsjson.Write(ctx, socket, frame); err != nil {
				return err
			}
		}
		send = nil
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			c.step(chargerInterval)
		case frame := <-frames:
			send = c.answer(frame)
		}
	}
}

// answer returns the frames to send in answer to one. It reads a malformed part as zero.
func (c *charger) answer(frame []json.RawMessage) [][]any {
	var kind int
	var id, action string
	var payload struct {
		TransactionID      int
		CsChargingProfiles struct {
			ValidTo          time.Time
			ChargingSchedule struct{ ChargingSchedulePeriod [1]struct{ Limit float64 } }
		}
	}
	_ = json.Unmarshal(frame[0], &kind)
	_ = json.Unmarshal(frame[1], &id)
	_ = json.Unmarshal(frame[2], &action)
	_ = json.Unmarshal(frame[len(frame)-1], &payload)
	if kind != frameCall {
		if id == startID {
			c.transaction = payload.TransactionID
		}
		return nil
	}
	accepted := []any{frameResult, id, object{"status": "Accepted"}}
	switch action {
	case "ChangeConfiguration":
	case "SetChargingProfile":
		profile := payload.CsChargingProfiles
		c.limit, c.limitedUntil = unit.Watts(profile.ChargingSchedule.ChargingSchedulePeriod[0].Limit*wattsPerAmp), profile.ValidTo
	case "ClearChargingProfile":
		c.limitedUntil = time.Time{}
	case "TriggerMessage":
		return [][]any{accepted, c.meterValues()}
	default:
		return [][]any{{frameError, id, "NotImplemented", "", object{}}}
	}
	return [][]any{accepted}
}

func (c *charger) meterValues() []any {
	c.calls++
	values := []object{
		{"measurand": "Power.Active.Import", "value": fmt.Sprintf("%d", c.draw)},
		{"measurand": "Current.Import", "phase": "L1", "value": fmt.Sprintf("%.1f", float64(c.draw)/wattsPerAmp)},
		{"value": fmt.Sprintf("%.0f", c.wattHours)},
	}
	return []any{frameCall, fmt.Sprint(c.calls), "MeterValues", object{
		"connectorId": 1, "transactionId": c.transaction, "meterValue": []object{{"timestamp": time.Now().UTC(), "sampledValue": values}},
	}}
}
