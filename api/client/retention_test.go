package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
)

// A slowAnswer is a transport on which a node takes a while to answer.
type slowAnswer time.Duration

func (s slowAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(time.Duration(s)):
		return fixedAnswer{struct{}{}}.RoundTrip(r)
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestAConfirmationWaitsWhileALargeExportIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{nodes: []string{"node:1"}, http: &http.Client{Transport: slowAnswer(time.Hour)}}
		if _, err := c.ConfirmExport(t.Context(), api.ExportReceipt{}); err != nil {
			t.Error(err)
		}
	})
}
