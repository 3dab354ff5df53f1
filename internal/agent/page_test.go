package agent

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func (h *home) browse(password, method, url string, header ...string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, url, nil), httptest.NewRecorder()
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	newPage(h.t.Context(), password, h.agent).ServeHTTP(response, request)
	return response
}

func (h *home) wantPage(method, path string, parts ...string) {
	h.t.Helper()
	body := h.browse("", method, "http://localhost:4980"+path).Body.String()
	for _, part := range parts {
		if !strings.Contains(body, part) {
			h.t.Errorf("%s lacks %q:\n%s", path, part, body)
		}
	}
}

func TestThePage(t *testing.T) {
	inBubble(t, "says what, how much and until when", func(t *testing.T) {
		h := armedHome(t)
		h.wantPage("GET", "/", "<h1>Armed", "3.00 kW", "49.799 Hz", h.status().Until.Format("15:04:05"), "20%", "</html>")
		h.wantPage("GET", "/status.json", `"mode":"armed"`, `"share_w":3000`, `"until":`, `"reserve_percent":20`)
		h.grid(dip, time.Second)
		h.wantPage("GET", "/", "<h1>Responding", "Giving the grid 3.00 kW")
		h.set(func(f *facts) { f.noUDP, f.noHTTPS = true, true })
		h.grid(calm, 2*lease)
		h.wantPage("GET", "/", "<h1>On fallback", "0.40 kW")
	})
	inBubble(t, "opts out in mid-response, and for good", func(t *testing.T) {
		h := armedHome(t)
		h.grid(dip, time.Second)
		h.wantPage("POST", "/opt-out", `"mode":"opted_out"`)
		h.pass(100 * ms)
		h.wantDelivering(0, "once opted out")
		if h.now().last.Offer != 0 {
			t.Error("the cluster was not told")
		}
		h.kill()
		h.start()
		h.pass(time.Minute)
		h.wantDelivering(0, "restarted, on its fallback")
		h.grid(calm, time.Minute)
		h.wantPage("POST", "/opt-in")
		h.pass(lease / 2)
		h.wantPage("GET", "/", "<h1>Armed")
	})
	inBubble(t, "keeps a choice whose sender has hung up", func(t *testing.T) {
		h := armedHome(t)
		gone, hangUp := context.WithCancel(t.Context())
		hangUp()
		for i := range 40 {
			path, out := []string{"/opt-out", "/opt-in"}[i%2], i%2 == 0
			request := httptest.NewRequestWithContext(gone, "POST", "http://localhost"+path, nil)
			newPage(t.Context(), "", h.agent).ServeHTTP(httptest.NewRecorder(), request)
			if mode := h.status().Mode; (mode == OptedOut) != out || h.now().optedOut != out {
				t.Fatalf("after %s it is %v, and the disk says %v", path, mode, h.now().optedOut)
			}
		}
	})
	inBubble(t, "opts out without a disk, and says so", func(t *testing.T) {
		h := armedHome(t)
		h.set(func(f *facts) { f.diskDead = true })
		h.wantPage("POST", "/opt-out", "only until the agent restarts")
		h.grid(dip, time.Second)
		h.wantDelivering(0, "once opted out")
	})
	inBubble(t, "is only the owner's", func(t *testing.T) {
		h := armedHome(t)
		for name, response := range map[string]*httptest.ResponseRecorder{
			"another site's form": h.browse("", "POST", "http://localhost/opt-out", "Sec-Fetch-Site", "cross-site"),
			"a rebound name":      h.browse("", "POST", "http://example.com/opt-out"),
			"no password":         h.browse("secret", "POST", "http://box/opt-out"),
		} {
			if response.Code < http.StatusBadRequest || h.status().Mode != Armed {
				t.Errorf("%s got %d", name, response.Code)
			}
		}
		if code := h.browse("secret", "GET", "http://box/", "Authorization", "Basic OnNlY3JldA==").Code; code != http.StatusOK {
			t.Errorf("the password got %d", code)
		}
	})
}
