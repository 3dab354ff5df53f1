package observe

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
)

func TestAReplacementThatHasLandedIsNotSentAgainForWantOfARevision(t *testing.T) {
	start := time.Now().Add(-time.Minute)
	var replacements atomic.Int32
	node := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case http.MethodGet:
			_ = json.NewEncoder(w).Encode([]api.Event{{ID: 1, Start: start, End: start, Statement: &api.Statement{}}})
		case http.MethodPut:
			replacements.Add(1)
			w.WriteHeader(http.StatusNoContent)
		default:
			w.WriteHeader(http.StatusConflict)
		}
	}))
	defer node.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw})
	admin, err := client.New(client.Profile{Nodes: []string{node.Listener.Addr().String()}, CA: string(ca)})
	if err != nil {
		t.Fatal(err)
	}
	m := &Meter{admin: admin, hz: func(time.Time) float64 { return 50 }, spoiled: []period{{from: start, to: start.Add(time.Second)}}}
	for try := 0; try < 5 && len(m.spoiled) > 0; try++ {
		err = m.correct(t.Context(), time.Now(), time.Now())
	}
	if len(m.spoiled) > 0 || replacements.Load() == 0 {
		t.Errorf("after %d replacements the period is still to be replaced: %v", replacements.Load(), err)
	}
}
