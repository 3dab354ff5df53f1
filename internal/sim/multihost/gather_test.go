package multihost

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"prearm/internal/sim/chaos"
	"prearm/internal/sim/history"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A slipping clock is a machine's whose rate is off.
type slipping struct {
	clock.Runtime
	gained time.Duration
}

func (s *slipping) Now() unit.Instant { return s.Runtime.Now().Add(s.gained) }

func collect(t *testing.T) (c *Collector, addr string) {
	listener, epoch := must(net.Listen("tcp", "127.0.0.1:0")), time.Now()
	c = must(Collect(listener, CollectorConfig{
		Scenario: chaos.Draw(chaos.Small(1), 1), Hosts: 2, Secret: "ours", Dir: history.Dir(t.TempDir()), Quota: 1000,
		Now: func() history.Time { return history.At(epoch).Add(time.Hour + time.Since(epoch)) },
	}))
	t.Cleanup(c.Close)
	return c, listener.Addr().String()
}

func TestHostsTakeTheObserversTimeAndSendTheirHistories(t *testing.T) {
	c, addr := collect(t)
	c.Begin(42)
	for index := range 2 {
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if err := c.AwaitHosts(ended); err == nil || !strings.Contains(err.Error(), "1]") {
			t.Fatalf("with host 1 still to come: %v", err)
		}
		local, dir := &slipping{Runtime: clock.NewRuntime()}, history.Dir(t.TempDir())
		m := must(Join(t.Context(), addr, "ours", local))
		if zero := must(m.AwaitZero(t.Context())); zero.UnixNano() != 42 || m.Hosts != 2 || m.Scenario.Devices() != 4000 {
			t.Fatalf("was told of zero at %v, %d hosts, %d devices", zero, m.Hosts, m.Scenario.Devices())
		}
		if ahead := time.Until(m.Wall()); (ahead - time.Hour).Abs() > time.Minute {
			t.Errorf("the host's clock is %v ahead; the observer's is an hour", ahead)
		}
		must(0, m.AwaitMoment(t.Context(), time.Second))
		local.gained = 10 * time.Minute
		must(0, history.WriteHost(dir, history.Host{Index: index, Lanes: 1}))
		must(0, os.WriteFile(filepath.Join(string(dir), []string{"lane-0000-000.bin", "lane-0001-000.bin"}[index]), []byte("facts"), 0o600))
		must(0, errors.Join(m.RecordOffset(t.Context(), dir, index), m.SendHost(t.Context(), dir, index)))
		m.Close()
	}
	must(0, c.AwaitHosts(t.Context()))
	c.Settle()
	m := must(Join(t.Context(), addr, "ours", clock.NewRuntime()))
	must(0, m.AwaitSettled(t.Context()))
	m.Close()
	if lanes := must(c.config.Dir.Match("lane-*")); len(lanes) != 2 {
		t.Errorf("got lanes %v", lanes)
	}
	if text := must(os.ReadFile(filepath.Join(string(c.config.Dir), "lane-0001-000.bin"))); string(text) != "facts" {
		t.Errorf("a lane arrived as %q", text)
	}
	for _, h := range must(history.ReadHosts(c.config.Dir)) {
		if (h.Offset-5*time.Minute).Abs() > time.Minute || h.Uncertainty < 5*time.Minute {
			t.Errorf("a clock that gained 10m is recorded as %v ± %v", h.Offset, h.Uncertainty)
		}
	}
}

func TestOnlyThisRunsFilesGetInAndOnlySoMuch(t *testing.T) {
	c, addr := collect(t)
	if _, err := Join(t.Context(), addr, "theirs", clock.NewRuntime()); !errors.Is(err, errWrongSecret) {
		t.Errorf("joined with another secret: %v", err)
	}
	trusting := must(mutualTLS("theirs"))
	trusting.VerifyConnection = func(tls.ConnectionState) error { return nil }
	intruder := &Member{url: "https://" + addr, http: &http.Client{Transport: &http.Transport{TLSClientConfig: trusting}}}
	if err := intruder.call(t.Context(), http.MethodPut, "/history/host-0000.json", nil, nil); err == nil {
		t.Error("took a file from a stranger")
	}

	m, dir := must(Join(t.Context(), addr, "ours", clock.NewRuntime())), t.TempDir()
	defer m.Close()
	for name, size := range map[string]int{"run.json": 1, "host-0002.json": 1, "disk-0005.bin": 1, "..%2Fhost-0000.json": 1, "disk-0000.bin": 1001} {
		must(0, os.WriteFile(filepath.Join(dir, name), make([]byte, size), 0o600))
		if err := m.send(t.Context(), history.Dir(dir), name); !errors.Is(err, errRefused) {
			t.Errorf("%s of %d bytes: %v", name, size, err)
		}
	}
	if files := must(c.config.Dir.Match("*")); len(files) > 0 {
		t.Errorf("kept %v", files)
	}
}
