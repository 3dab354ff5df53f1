package shelly

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
)

// Promise 1. While the socket is down, no command is renewed.
func TestNoNotificationEndsTheSocket(t *testing.T) {
	var dialled atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow() //nolint:errcheck // it has failed already
		dialled.Add(1)
		_, _, _ = socket.Read(r.Context())
		for _, message := range []string{
			"hello", `{"result": {"output": true}}`, "", "[]", `{"method": 7}`, `{"params": "` + strings.Repeat("x", 2*maxFrameSize) + `"}`,
			`{"method": "NotifyStatus", "params": {"switch:0": {"timer_duration": 600}}}`,
		} {
			_ = socket.Write(r.Context(), websocket.MessageText, []byte(message))
		}
		_, _, _ = socket.Read(r.Context())
	}))
	defer server.Close()
	relay, err := Listen(Config{URL: server.URL})
	must(t, err)
	defer relay.Close()
	if await(t, "the boost is heard", func() bool { return relay.boost.Load() != nil }); dialled.Load() != 1 {
		t.Errorf("it dialled %d times", dialled.Load())
	}
}
