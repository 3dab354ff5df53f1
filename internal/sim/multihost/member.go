package multihost

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

const (
	retryInterval = time.Second
	// retries, 10 minutes' worth, lets the machines of a run be started in any order.
	retries        = 600
	requestTimeout = 5 * time.Second
	// probes is how many round trips are made to find a quick one.
	probes = 12
)

// A Member is one machine's connection to the collector. It is also that machine's clock, set once
// from the collector's, so that every host plays the same frequency at the same moment however their
// wall clocks disagree.
type Member struct {
	Scenario *scenario.Scenario
	Hosts    int

	url   string
	http  *http.Client
	local clock.Clock
	// shift turns a reading of the monotonic clock into the collector's time.
	shift time.Duration
	// The collector's clock was found to lie between least and most behind ours.
	least, most time.Duration
}

// Join waits for the collector at addr, and learns the scenario and the time.
func Join(ctx context.Context, addr, secret string, local clock.Clock) (*Member, error) {
	secure, err := mutualTLS(secret)
	if err != nil {
		return nil, err
	}
	m := &Member{url: "https://" + addr, local: local, http: &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}}
	var b briefing
	if err := m.ask(ctx, "/briefing", &b); err != nil {
		return nil, fmt.Errorf("reach the observer at %s: %w", addr, err)
	}
	if m.Scenario, err = scenario.Parse([]byte(b.Scenario), ""); err != nil {
		return nil, fmt.Errorf("the observer's scenario: %w", err)
	}
	least, most, err := m.measure(ctx)
	m.Hosts = b.Hosts
	m.shift = -least - (most-least)/2
	return m, err
}

// Close drops the connection.
func (m *Member) Close() { m.http.CloseIdleConnections() }

// Now implements clock.Clock.
func (m *Member) Now() unit.Instant { return m.local.Now() }

// Wall implements clock.Clock.
func (m *Member) Wall() time.Time { return time.Unix(0, int64(m.Now().Add(m.shift))) }

// measure returns bounds on our clock minus the collector's, from the quickest of 12 round trips. The
// collector read its clock at some moment between our two readings, whatever the network did.
func (m *Member) measure(ctx context.Context) (least, most time.Duration, err error) {
	for i := range probes {
		var r reading
		before := history.At(m.Wall())
		if err := m.ask(ctx, "/time", &r); err != nil {
			return 0, 0, err
		}
		if lo, hi := before.Sub(r.Now), history.At(m.Wall()).Sub(r.Now); i == 0 || hi-lo < most-least {
			least = lo
			most = hi
		}
	}
	return least, most, nil
}

// AwaitZero returns time zero, once the observer has chosen it.
func (m *Member) AwaitZero(ctx context.Context) (time.Time, error) {
	r, err := m.await(ctx, func(r reading) bool { return r.Zero != 0 })
	if err == nil {
		m.least, m.most, err = m.measure(ctx)
	}
	return time.Unix(0, int64(r.Zero)), err
}

// AwaitMoment returns that long after time zero, by the collector's clock.
func (m *Member) AwaitMoment(ctx context.Context, at time.Duration) error {
	zero, err := m.AwaitZero(ctx)
	if err == nil && !clock.Sleep(ctx, zero.Add(at).Sub(m.Wall())) {
		return context.Cause(ctx)
	}
	return err
}

// AwaitSettled returns once the nodes are no longer needed.
func (m *Member) AwaitSettled(ctx context.Context) error {
	_, err := m.await(ctx, func(r reading) bool { return r.Settled })
	return err
}

func (m *Member) await(ctx context.Context, reached func(reading) bool) (r reading, err error) {
	for {
		if err = m.ask(ctx, "/time", &r); err != nil || reached(r) {
			return r, err
		}
		if !clock.Sleep(ctx, retryInterval) {
			return r, context.Cause(ctx)
		}
	}
}

// RecordOffset measures the clocks again, and writes into a finished host's
// file how far apart they may have been at any time since time zero.
func (m *Member) RecordOffset(ctx context.Context, dir history.Dir, index int) error {
	least, most, err := m.measure(ctx)
	if err != nil {
		return err
	}
	least = min(least, m.least)
	most = max(most, m.most)
	hosts, err := history.ReadHosts(dir)
	i := slices.IndexFunc(hosts, func(h history.Host) bool { return h.Index == index })
	if i < 0 {
		return errors.Join(err, fmt.Errorf("%s has no history of host %d", dir, index))
	}
	hosts[i].Offset, hosts[i].Uncertainty = (least+most)/2, (most-least+1)/2
	// All hosts end together. Wait before uploading, so as not to slow the others' probes.
	clock.Sleep(ctx, retryInterval)
	return errors.Join(history.WriteHost(dir, hosts[i]), context.Cause(ctx))
}

// SendHost uploads a host's history. The host's own file goes last, to signal that the rest has arrived.
func (m *Member) SendHost(ctx context.Context, dir history.Dir, index int) error {
	lanes, err := dir.Match(fmt.Sprintf(laneFiles, index))
	for _, name := range append(lanes, fmt.Sprintf(hostFile, index)) {
		if err == nil {
			err = m.send(ctx, dir, name)
		}
	}
	return err
}

// SendDisk uploads what a node's disk was found to hold.
func (m *Member) SendDisk(ctx context.Context, dir history.Dir, node int) error {
	return m.send(ctx, dir, fmt.Sprintf(diskFile, node))
}

func (m *Member) send(ctx context.Context, dir history.Dir, name string) error {
	file, err := os.Open(filepath.Join(string(dir), name))
	if err != nil {
		return err
	}
	defer file.Close()
	var compressed bytes.Buffer
	w := gzip.NewWriter(&compressed)
	size, err := io.Copy(w, file)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	return persist(ctx, func() error {
		return m.call(ctx, http.MethodPut, fmt.Sprintf("/history/%s?size=%d", name, size), compressed.Bytes(), nil)
	})
}

func (m *Member) ask(ctx context.Context, path string, out any) error {
	return persist(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return m.call(ctx, http.MethodGet, path, nil, out)
	})
}

var errRefused = errors.New("the observer refused")

// persist tries again after anything but a refusal.
func persist(ctx context.Context, try func() error) error {
	for tries := 1; ; tries++ {
		err := try()
		if err == nil || tries == retries || errors.Is(err, errRefused) || errors.Is(err, errWrongSecret) || !clock.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (m *Member) call(ctx context.Context, method, path string, body []byte, out any) error {
	req, err := http.NewRequestWithContext(ctx, method, m.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := m.http.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	switch {
	case err != nil:
		return err
	case resp.StatusCode >= http.StatusInternalServerError:
		return fmt.Errorf("the observer failed: %s", strings.TrimSpace(string(text)))
	case resp.StatusCode != http.StatusOK:
		return fmt.Errorf("%w: %s", errRefused, strings.TrimSpace(string(text)))
	case out != nil:
		return json.Unmarshal(text, out)
	}
	return nil
}
