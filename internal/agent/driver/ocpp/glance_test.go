package ocpp

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"prearm/internal/agent/driver"
)

// A hijacked response goes on as a WebSocket on its connection.
type hijacked struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (h hijacked) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

// A piped transport reaches a central system in memory, as virtual time needs.
type piped struct{ central *Charger }

func (p piped) RoundTrip(request *http.Request) (*http.Response, error) {
	ours, near := net.Pipe()
	far, theirs := net.Pipe()
	go relay(far, near)
	go relay(near, far)
	recorder := httptest.NewRecorder()
	go p.central.accept(hijacked{recorder, theirs}, request)
	synctest.Wait()
	response := recorder.Result()
	response.Body = ours
	return response, nil
}

// relay gives a pipe a socket's buffer.
func relay(to, from net.Conn) {
	buffer := make(chan []byte, 64)
	go func() {
		defer to.Close()
		for b := range buffer {
			_, _ = to.Write(b)
		}
	}()
	defer close(buffer)
	for {
		b := make([]byte, 1024)
		n, err := from.Read(b)
		if err != nil {
			return
		}
		buffer <- b[:n]
	}
}

func TestAChargerAtRestIsAskedForFewSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		central := &Charger{config: Config{Identity: "garage", Connector: 1}, samples: make(chan sample, 1)}
		options := &websocket.DialOptions{Subprotocols: []string{subprotocol}, HTTPClient: &http.Client{Transport: piped{central}}}
		socket, _, err := websocket.Dial(t.Context(), "ws://box/garage", options) //nolint:bodyclose // the library closes it
		if err != nil {
			t.Fatal(err)
		}
		asked := 0
		charger := &scriptedCharger{t: t, socket: socket, answers: func(action string, send func()) {
			if send(); action == `"TriggerMessage"` {
				asked++
			}
		}}
		var serving sync.WaitGroup
		serving.Go(charger.serve)
		defer serving.Wait()
		defer socket.CloseNow() //nolint:errcheck // the test may have closed it
		glance := func(while time.Duration) (s driver.State, samples int) {
			for range while / time.Second {
				time.Sleep(time.Second)
				if s, err = central.Glance(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			charger.with(func() { samples, asked = asked, 0 })
			return s, samples
		}

		charger.notify("Available")
		if s, samples := glance(time.Hour); !s.Vacant || samples > 25 {
			t.Errorf("an hour with no car takes %d samples, and ends as %+v", samples, s)
		}
		charger.begin()
		if s, _ := glance(time.Second); s.Draw != 5000 {
			t.Errorf("a second after a car has come: %+v", s)
		}
		if s, samples := glance(time.Hour); s.Draw != 5000 || samples < 300 || samples > 375 {
			t.Errorf("an hour of charging takes %d samples, and ends as %+v", samples, s)
		}
		charger.with(charger.stopSession)
		if s, _ := glance(time.Second); !s.Idle {
			t.Errorf("a second after the car has left: %+v", s)
		}
		glance(time.Minute)
		_ = socket.CloseNow()
		if _, err := central.Glance(t.Context()); err == nil {
			t.Error("a charger that has hung up is taken to be there")
		}
	})
}
