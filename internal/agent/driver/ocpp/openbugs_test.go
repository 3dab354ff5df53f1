package ocpp

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/coder/websocket"

	"prearm/internal/sys/known"
)

// storeUntilReboot is a charger that stores each new setting, and says that it needs a reboot. It returns the last.
func storeUntilReboot(socket *websocket.Conn, measurands string) string {
	send := func(parts ...any) {
		text, _ := json.Marshal(parts)
		_ = socket.Write(context.Background(), websocket.MessageText, text)
	}
	for {
		_, text, err := socket.Read(context.Background())
		if err != nil {
			return measurands
		}
		f, _ := parseFrame(text)
		var asked struct{ RequestedMessage, Value string }
		switch _ = json.Unmarshal(f.payload, &asked); {
		case f.kind != kindCall:
		case f.word == "ChangeConfiguration":
			measurands = asked.Value
			send(kindResult, f.id, object{"status": "RebootRequired"})
		default:
			send(kindResult, f.id, object{"status": "Accepted", "configurationKey": []object{{"key": measurandsKey, "value": measurands}}})
		}
		if asked.RequestedMessage == "MeterValues" {
			send(kindCall, "s", "StatusNotification", object{"connectorId": 1, "status": "Available"})
			send(kindCall, "m", "MeterValues", object{"connectorId": 1, "meterValue": []object{{"timestamp": time.Now(), "sampledValue": []object{{"value": "9"}}}}})
		}
	}
}

// Promise 7.
func TestAChargerThatNeedsARebootKeepsItsMeasurands(t *testing.T) {
	if known.Bug(t, "H5102", "is left as") {
		return
	}
	const own = measurePower + ",Voltage,SoC"
	central, left := listen(t), make(chan string)
	socket := dial(t, central)
	go func() { left <- storeUntilReboot(socket, own) }()
	awaitVacant(t, central)
	central.Close()
	if got := <-left; got != own {
		t.Errorf("%q is left as %q", own, got)
	}
}
