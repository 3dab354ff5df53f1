package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"prearm/api"
)

// A firstFormat is a transport on which nodes know only the query parameters of format 1. It lists the changes that they took.
type firstFormat struct{ changes []string }

func (f *firstFormat) RoundTrip(r *http.Request) (*http.Response, error) {
	known := map[string][]string{"/v1/meter": {"must_agree"}, "/v1/events": {"limit"}, "/v1/strays": {"from", "to"}}
	for name := range r.URL.Query() {
		if !slices.Contains(known[r.URL.Path], name) {
			w := httptest.NewRecorder()
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusUnprocessableEntity)
			err := json.NewEncoder(w).Encode(api.Problem{Status: w.Code, Errors: []api.Fault{{Location: "query." + name, Message: "unknown query parameter"}}})
			return w.Result(), err
		}
	}
	if r.Method != http.MethodGet {
		f.changes = append(f.changes, r.Method+" "+r.URL.RawQuery)
	}
	return fixedAnswer{}.RoundTrip(r)
}

func TestAReleasesCallsWorkBeforeAnUpgradeIsCommitted(t *testing.T) {
	cluster, now := &firstFormat{}, time.Unix(1e9, 0)
	c := &Client{nodes: []string{"node:1"}, http: &http.Client{Transport: cluster}, signingKey: make([]byte, 64)}
	_, events := c.EventsDuring(t.Context(), now, now)
	_, strays := c.Strays(t.Context(), now, now)
	if err := errors.Join(events, strays, c.ImportMeter(t.Context(), []api.Sample{{Time: now}})); err != nil {
		t.Error(err)
	}
	if err := c.Revoke(t.Context(), 1); !errors.Is(err, ErrUntold) {
		t.Errorf("a revocation without its signature ends with %v", err)
	}
	if want := []string{"POST must_agree=true", "DELETE "}; !slices.Equal(cluster.changes, want) {
		t.Errorf("the cluster took %q, want %q", cluster.changes, want)
	}
}

// U1432. No release knows the severity of an acknowledgement.
func TestAnAlarmCanBeAcknowledgedBeforeAnUpgradeIsCommitted(t *testing.T) {
	cluster := &firstFormat{}
	c := &Client{nodes: []string{"node:1"}, http: &http.Client{Transport: cluster}}
	if err := c.Acknowledge(t.Context(), 1); err != nil || !slices.Equal(cluster.changes, []string{"PUT "}) {
		t.Errorf("the cluster took %q: %v", cluster.changes, err)
	}
}
