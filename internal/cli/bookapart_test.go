package cli

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"prearm/internal/sys/command"
)

// B5400. Like a cluster of format 4, the server takes no continuous results beside the others.
func TestAFileOfBothKindsIsBookedBeforeAnUpgradeIsCommitted(t *testing.T) {
	const sale = `{"from": "2030-01-01T08:00:00Z", "to": "2030-01-01T09:00:00Z", "region": "north", "product": "nordic-fcr-n", "share_w": 2000000}`
	answers := map[string]string{
		"/v1/cluster":            `{"format": 4, "time_zone": "UTC"}`,
		"/v1/contract":           `{"contract": {"shares_w": {"north": 0}}}`,
		"/v1/contract/results":   `{"contract": {"shares_w": {"north": 0}}}`,
		"/v1/continuous/results": `{"product": "nordic-fcr-n", "regions": [{"name": "north", "reach_w": 1000000}], "sales": [` + sale + `]}`,
		"/v1/envelope":           `{}`,
		"/v1/capacity":           `{}`,
	}
	var (
		mu     sync.Mutex
		booked []string
	)
	o := operatorOf(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), `"continuous"`) {
			http.Error(w, `{"status": 422, "detail": "unexpected property"}`, http.StatusUnprocessableEntity)
			return
		}
		if r.Method == http.MethodPost && r.URL.RawQuery == "" {
			booked = append(booked, r.URL.Path)
		}
		fmt.Fprint(w, answers[r.URL.Path])
	})
	o.writes("rows.csv", "from,region,product,mw\n2030-01-01T08:00Z,north,static,0\n2030-01-01T08:00Z,north,nordic-fcr-n,2")
	o.types("contract book rows.csv", command.ExitFailed, "nothing was booked", "known to reach 1.000 MW")
	o.types("contract book rows.csv --oversell --dry-run", command.ExitOK, "nothing was booked")
	o.types("contract book rows.csv --oversell", command.ExitOK, "nordic-fcr-n, in both directions")
	mu.Lock()
	defer mu.Unlock()
	if got := strings.Join(booked, " "); got != "/v1/contract/results /v1/continuous/results" {
		t.Errorf("the cluster was asked to book: %s", got)
	}
}
