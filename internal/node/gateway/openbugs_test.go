package gateway_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"prearm/internal/sys/known"
	"prearm/protocol/checkin"
)

// The home's datagrams arrive, but none gets back to it, and the shard is slow.
func TestACopyOverHTTPIsAnsweredThoughItsDatagramIsInFlight(t *testing.T) {
	if known.Bug(t, "H535", "the copy got status 503") {
		return
	}
	withGateway(t, func(p *bench) {
		p.commit.Store(int64(2 * time.Second))
		r := sealed(home, checkin.Request{Number: 1, Offer: 900})
		p.send(r, there)
		time.Sleep(time.Second)
		w := httptest.NewRecorder()
		p.ServeHTTP(w, httptest.NewRequestWithContext(p.t.Context(), http.MethodPost, "/c", bytes.NewReader(r.again().sealed)))
		if time.Sleep(5 * time.Second); w.Code != http.StatusOK {
			t.Errorf("the copy got status %d", w.Code)
		}
	})
}
