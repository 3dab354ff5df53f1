package emulated

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// SetSocketPassword makes the relay's socket, and only that, ask for a password.
func (r *Relay) SetSocketPassword(s string) { r.change(func() { r.password = s }) }

// ExpireNonce makes the socket call the next right login stale.
func (r *Relay) ExpireNonce() { r.change(func() { r.staleNonce = true }) }

// RefuseSockets hangs up on the relay's sockets and on any new one, or stops doing so.
func (r *Relay) RefuseSockets(refuse bool) {
	r.change(func() {
		r.noSockets = refuse
		for socket := range r.listeners {
			_ = socket.CloseNow()
		}
	})
}

// Listeners returns how many sockets are notified of changes.
func (r *Relay) Listeners() (n int) {
	r.change(func() { n = len(r.listeners) })
	return n
}

// notify tells of a command. As a real relay does, it leaves out an output that has not changed.
func (r *Relay) notify(switched bool) {
	change := map[string]any{"timer_duration": nil}
	if r.timed > 0 {
		change["timer_duration"] = r.timed.Seconds()
	}
	if switched {
		change["output"] = r.on
	}
	for socket := range r.listeners {
		_ = wsjson.Write(context.Background(), socket, map[string]any{"method": "NotifyStatus", "params": map[string]any{"ts": 1.5, "switch:0": change}})
	}
}

// serveSocket takes every request for Switch.GetStatus.
func (r *Relay) serveSocket(w http.ResponseWriter, request *http.Request) {
	socket, err := websocket.Accept(w, request, nil)
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // it has failed already
	defer r.change(func() { delete(r.listeners, socket) })
	hash := func(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }
	for ctx := request.Context(); ; {
		var call struct {
			Auth struct {
				Cnonce   int
				Response string
			}
		}
		if wsjson.Read(ctx, socket, &call) != nil {
			return
		}
		r.change(func() {
			if r.noSockets {
				_ = socket.CloseNow()
				return
			}
			answer := map[string]any{"error": map[string]any{"code": 401, "message": `{"auth_type": "digest", "nonce": 77, "nc": 1, "realm": "relay"}`}}
			right := hash(fmt.Sprintf("%s:77:1:%d:auth:%s", hash("admin:relay:"+r.password), call.Auth.Cnonce, hash("dummy_method:dummy_uri")))
			if r.staleNonce && call.Auth.Response == right {
				r.staleNonce = false
				answer["error"] = map[string]any{"code": 401, "message": `{"auth_type": "digest", "nonce": "77", "realm": "relay", "stale": true}`}
			} else if r.password == "" || call.Auth.Response == right {
				answer, r.listeners[socket] = map[string]any{"result": map[string]any{"output": r.on}}, true
			}
			_ = wsjson.Write(ctx, socket, answer)
		})
	}
}
