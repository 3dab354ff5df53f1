package deploy_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"prearm/api/client"
	"prearm/internal/cli/clitest"
	"prearm/internal/sim/proc"
	"prearm/internal/sys/depth"
)

func TestARealPrometheusWatchesARealCluster(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	t.Parallel()
	need(t, "prometheus", "apt-get install prometheus")
	need(t, "promtool", "apt-get install prometheus")
	demo := clitest.StartDemo(t, 2000)
	server := startPrometheus(t, demo)

	lint := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(call(t, demo, http.MethodGet, "/metrics"))
	output(t, lint)

	dashboard := read(t, "grafana/prearm.json")
	for _, query := range append(names(`\b(prearm_\w+)`, read(t, "prometheus/alerts.yml")+dashboard), panelQueries(t, dashboard)...) {
		eventually(t, func() error {
			found, err := server.query(query)
			if err == nil && len(found) == 0 {
				err = fmt.Errorf("%s finds nothing", query)
			}
			return err
		})
	}

	kill := func(node int) { call(t, demo, http.MethodPost, fmt.Sprintf("/demo/nodes/%d/kill", node)) }
	server.awaitAlerts(t)
	kill(5)
	server.awaitAlerts(t, "NodeUnreachable")
	kill(4)
	server.awaitAlerts(t, "NoSpareNode", "NodeUnreachable")
	startWithHungDisk(t, demo, 4) // it answers, so the others take their pledges back, but it can vouch for nobody
	server.awaitAlerts(t, "NoSpareNode", "NodeUnreachable", "RestartWouldWait")
	kill(4)
	kill(3)
	server.awaitAlerts(t, "ContractShort", "MeterSilent", "NoLeader", "NodeUnreachable", "RegionShort")
	kill(2)
	kill(1)
	server.awaitAlerts(t, "NotScraped")
}

// startWithHungDisk starts a node that never finishes reading its log, since one of the files is a pipe.
func startWithHungDisk(t *testing.T, demo clitest.Demo, node int) {
	logs, err := filepath.Glob(filepath.Join(filepath.Dir(demo.Profile), "..", "*", "data", "raft", "log"))
	if len(logs) < node {
		t.Fatalf("the nodes' logs are %v: %v", logs, err)
	}
	check(t, syscall.Mkfifo(filepath.Join(logs[node-1], "000000000000.wal"), 0o600))
	call(t, demo, http.MethodPost, fmt.Sprintf("/demo/nodes/%d/start", node))
}

func panelQueries(t *testing.T, dashboard string) (queries []string) {
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal([]byte(dashboard), &board))
	for _, panel := range board.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func call(t *testing.T, demo clitest.Demo, method, path string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, demo.URL+path, nil)
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+demo.Token)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s %s: %s %v: %s", method, path, response.Status, err, body)
	}
	return string(body)
}

// A prometheus is the address of one.
type prometheus string

// startPrometheus uses the files that we ship, but scrapes faster and fires at
// once. How long each alert waits is tried by promtool.
func startPrometheus(t *testing.T, demo clitest.Demo) prometheus {
	profile, err := client.LoadProfile(demo.Profile)
	check(t, err)
	config := strings.ReplaceAll(read(t, "prometheus/prometheus.yml"), "5s", "2s")
	for i, address := range profile.Nodes {
		config = strings.Replace(config, fmt.Sprintf("10.0.0.%d:8443", i+1), address, 1)
	}
	dir := t.TempDir()
	write(t, dir, "prearm-ca.pem", profile.CA)
	write(t, dir, "prearm-token", run(t, "sh", "-c", `"$0" token create prometheus --profile "$1" 2>/dev/null`, clitest.Program(t), demo.Profile))
	rules := regexp.MustCompile(`for: \w+`).ReplaceAllString(read(t, "prometheus/alerts.yml"), "for: 0s")
	write(t, dir, "alerts.yml", strings.Replace(rules, "age_seconds) < 30", "age_seconds) < 5", 1))

	ports := new(proc.Ports)
	t.Cleanup(ports.Close)
	address, err := ports.Next()
	check(t, err)
	clitest.Start(t, "prometheus", "--config.file", write(t, dir, "prometheus.yml", config), "--log.level", "warn",
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address)
	return prometheus(address)
}

// query returns the labels of each series found.
func (p prometheus) query(expr string) ([]map[string]string, error) {
	response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {expr}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if answer.Error != "" {
		return nil, fmt.Errorf("prometheus says: %s", answer.Error)
	}
	var found []map[string]string
	for _, series := range answer.Data.Result {
		found = append(found, series.Metric)
	}
	return found, nil
}

// awaitAlerts waits until exactly these are firing. It leaves out the alerts
// that depend on this machine's disk, or on a race with the kill.
func (p prometheus) awaitAlerts(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, func() error {
		found, err := p.query(`group by (alertname) (ALERTS{alertname!~"Prearm(DiskLow|GatewayDropping|SeatBehind)"})`)
		var firing []string
		for _, labels := range found {
			firing = append(firing, strings.TrimPrefix(labels["alertname"], "Prearm"))
		}
		slices.Sort(firing)
		if err == nil && !slices.Equal(firing, want) {
			err = fmt.Errorf("%v are firing, not %v", firing, want)
		}
		return err
	})
}
