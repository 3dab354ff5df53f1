package ocpp

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
)

// dial returns a bare connection to a central system.
func dial(t *testing.T, central *Charger) *websocket.Conn {
	t.Helper()
	url := fmt.Sprintf("ws://%v/%s", central.Addr(), central.config.Identity)
	login := http.Request{Header: http.Header{}}
	login.SetBasicAuth(central.config.Identity, central.config.Password)
	socket, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{Subprotocols: []string{subprotocol}, HTTPHeader: login.Header}) //nolint:bodyclose // the library closes it
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

// exchange sends some messages, and returns the first that comes back.
func exchange(t *testing.T, socket *websocket.Conn, messages ...string) string {
	t.Helper()
	for _, m := range messages {
		_ = socket.Write(t.Context(), websocket.MessageText, []byte(m))
	}
	_, answer, err := socket.Read(t.Context())
	if err != nil {
		t.Fatalf("after %.60q: %v", messages, err)
	}
	return string(answer)
}

// Promise 1. A charger that is hung up on may not dial again before the dip is over.
func TestNoFrameEndsTheConnection(t *testing.T) {
	socket := dial(t, listen(t))
	const heartbeat = `[2,"next","Heartbeat",{}]`
	for _, ignored := range []string{`[1,"odd","Heartbeat",{}]`, `[5,"x"]`, "", "ping", "{}", "[]", "[2]", `[3,"x"]`, `[4,"x","GenericError"]`, `[3,7,null]`, "\xff\x00"} {
		if answer := exchange(t, socket, ignored, heartbeat); !strings.HasPrefix(answer, `[3,"next",`) {
			t.Errorf("after %q it answers %s", ignored, answer)
		}
	}
	for call, want := range map[string]string{
		`[2,7,"Heartbeat",{}]`:         `[3,7,{"currentTime"`,
		`[2,"a","Heartbeat"]`:          `[3,"a",{"currentTime"`,
		`[2,"b","MeterValues",{"x":}]`: `[4,"b","FormationViolation"`,
		`[2,"c","DataTransfer","` + strings.Repeat("x", maxMessageSize) + `"]`: `[4,"c","FormationViolation"`,
	} {
		if answer := exchange(t, socket, call); !strings.HasPrefix(answer, want) {
			t.Errorf("to %.40q it answers %s", call, answer)
		}
	}
}

func powerSample(at time.Time, watts int, context string) object {
	value := object{"measurand": measurePower, "value": watts, "context": context}
	return object{"connectorId": 1, "meterValue": []object{{"timestamp": at, "sampledValue": []object{value}}}}
}

// Promise 1. Each of these comes just before the sample that was asked for, and shows the car as it was before its pause.
func TestOnlyASampleOfThePresentShowsAnOverride(t *testing.T) {
	for context, age := range map[string]time.Duration{"Sample.Clock": 0, "Interruption.Begin": 0, "Sample.Periodic": time.Minute} {
		central, charger := plugIn(t, true)
		readState(t, central)
		holdFor(t, central, time.Minute)
		readState(t, central)
		charger.with(func() {
			charger.answers = func(_ string, send func()) {
				send()
				charger.call("MeterValues", powerSample(time.Now().Add(-age), 5000, context))
				time.Sleep(20 * time.Millisecond)
			}
		})
		if s := readState(t, central); !s.Held || s.Draw != 0 {
			t.Errorf("after a %s that is %v old: %+v", context, age, s)
		}
	}
}

func TestAChargerThatSendsOnlyMeansIsSaidTo(t *testing.T) {
	central := listen(t)
	payload, _ := json.Marshal(powerSample(time.Now(), 5000, "Sample.Clock"))
	_, _ = central.answer("MeterValues", payload)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := central.awaitSample(over); !strings.Contains(fmt.Sprint(err), "the mean of an interval") {
		t.Errorf("the reason is %v", err)
	}
}

func TestAFaultyHandshakeIsNotCalledAbsence(t *testing.T) {
	central := listen(t)
	response, err := http.Get(fmt.Sprintf("http://garage:secret@%v/garage", central.Addr()))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	for range 1000 { // it is noted just after it is answered
		if _, err = central.Read(t.Context()); strings.Contains(fmt.Sprint(err), "faulty WebSocket handshake") {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Errorf("the reason is %v", err)
}

// A quietCharger has no car, and says only what it is asked. It returns its setting of measurands, once it is hung up on.
func quietCharger(socket *websocket.Conn, measurands string, changed func(string)) string {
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
		if f.kind != kindCall {
			continue
		}
		var asked struct {
			RequestedMessage, Value string
			ConnectorID             int
		}
		if _ = json.Unmarshal(f.payload, &asked); f.word == "ChangeConfiguration" {
			measurands = asked.Value
			changed(measurands)
		}
		send(kindResult, f.id, object{"status": "Accepted", "configurationKey": []object{{"key": measurandsKey, "value": measurands}}})
		switch asked.RequestedMessage {
		case "StatusNotification":
			send(kindCall, "s", "StatusNotification", object{"connectorId": asked.ConnectorID, "status": "Available"})
		case "MeterValues":
			send(kindCall, "m", "MeterValues", object{"connectorId": 1, "meterValue": []object{{"timestamp": time.Now(), "sampledValue": []object{{"value": "9"}}}}})
		}
	}
}

func awaitVacant(t *testing.T, central *Charger) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		s, err := central.Read(brief)
		if cancel(); err == nil && s.Vacant {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("read %+v, %v", s, err)
		}
	}
}

// Promise 7.
func TestAnIdleChargerIsAskedItsStatusAndKeepsItsMeasurands(t *testing.T) {
	const ours = measurePower + "," + measureEnergy + "," + measureCurrent
	for own, want := range map[string]string{"SoC, Voltage": "SoC,Voltage," + ours + ";SoC, Voltage;", "SoC," + ours: ""} {
		central, changes, left := listen(t), "", make(chan string)
		socket := dial(t, central)
		go func() { left <- quietCharger(socket, own, func(to string) { changes += to + ";" }) }()
		awaitVacant(t, central)
		central.Close()
		if got := <-left; got != own || changes != want {
			t.Errorf("%q is left as %q, after the changes %q", own, got, changes)
		}
	}
}

func TestTwoChargersShareAPort(t *testing.T) {
	garage := listen(t)
	drive, err := Listen(Config{Listen: garage.Addr().String(), Identity: "drive", Password: "other"})
	if err != nil {
		t.Fatal(err)
	}
	defer drive.Close()
	go quietCharger(dial(t, garage), "", func(string) {})
	awaitVacant(t, garage)
	if _, err := drive.Read(t.Context()); err == nil {
		t.Error("one charger was taken for the other")
	}
	garage.Close()
	go quietCharger(dial(t, drive), "", func(string) {})
	awaitVacant(t, drive)
}
