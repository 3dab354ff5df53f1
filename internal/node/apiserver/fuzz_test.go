package apiserver_test

import (
	"net/http"
	"strings"
	"testing"
)

// No body, however odd, is the node's fault, or stops it from telling the capacity.
func FuzzBodies(f *testing.F) {
	f.Add(`{"product":"droop","lease_s":30,"sustain_s":60,"fallback_percent":1,"shares_w":{"north":9000,"coast":9000},
		"blocks":[{"from":"2000-01-01T00:00:00Z","to":"2000-01-01T01:00:00Z","shares_w":{"coast":8000}}]}`)
	f.Add(`{"devices":[{"name":"a","region":"coast","kind":"battery","rating_w":5000}]}`)
	f.Add(`{"samples":[{"t":"1999-12-31T23:00:00Z","hz":49.5},{"t":"1999-12-31T23:00:09Z","hz":50}]}`)
	f.Add(`{"name":"n6","mesh":"a:1","gateway":"a:2","api":"a:3","cluster":""}`)
	f.Fuzz(func(t *testing.T, body string) {
		inWorld(t, 5, func(w *world) {
			for _, route := range []string{
				"PUT /v1/contract", "POST /v1/devices", "POST /v1/meter", "POST /v1/tokens", "POST /v1/keys/rotations", "PUT /v1/keys/directory", "POST /v1/nodes", "POST /v1/decisions", "POST /c",
				"POST /v1/events/1/statements", "GET /v1/events", "GET /v1/contract", "GET /v1/capacity",
			} {
				method, path, _ := strings.Cut(route, " ")
				if resp, text := w.request(method, path, w.profile.Token, []byte(body)); resp.StatusCode >= http.StatusInternalServerError {
					t.Errorf("%s: %s: %s", route, resp.Status, text)
				}
			}
		})
	})
}
