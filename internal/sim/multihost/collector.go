package multihost

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

const (
	// uploadsAtOnce bounds open files. The other uploads wait their turn.
	uploadsAtOnce = 32
	// uploadTimeout is the timeout of one upload, so that a stalled sender does not keep its turn.
	uploadTimeout = 5 * time.Minute
)

// CollectorConfig describes a run to its collector.
type CollectorConfig struct {
	Scenario *scenario.Scenario
	Hosts    int
	Secret   string
	// Now is the clock that dates the run.
	Now func() history.Time
	Dir history.Dir
	// Quota is the most bytes that all uploads together may write.
	Quota int64
	// Log, unless nil, is told who is still awaited.
	Log *log.Logger
}

// A Collector serves one run.
type Collector struct {
	config    CollectorConfig
	briefing  briefing
	server    *http.Server
	turns     chan struct{}
	enrolling chan struct{}
	zero      atomic.Int64
	settled   atomic.Bool
	written   atomic.Int64
}

// Collect serves on the listener until Close.
func Collect(listener net.Listener, config CollectorConfig) (*Collector, error) {
	text, err := config.Scenario.Marshal()
	if err != nil {
		return nil, err
	}
	secure, err := mutualTLS(config.Secret)
	if err != nil {
		return nil, err
	}
	c := &Collector{config: config, briefing: briefing{string(text), config.Hosts}, turns: make(chan struct{}, uploadsAtOnce)}
	c.enrolling = make(chan struct{}, enrolmentTurns(config))
	routes := http.NewServeMux()
	routes.HandleFunc("GET /briefing", func(w http.ResponseWriter, _ *http.Request) { answer(w, c.briefing) })
	routes.HandleFunc("GET /time", func(w http.ResponseWriter, _ *http.Request) {
		answer(w, reading{Now: config.Now(), Zero: history.Time(c.zero.Load()), Settled: c.settled.Load()})
	})
	routes.HandleFunc("GET /turn", c.giveTurn)
	routes.HandleFunc("PUT /history/{name}", c.receive)
	c.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = c.server.Serve(tls.NewListener(listener, secure)) }() // AwaitHosts reports any host that never got through
	return c, nil
}

// answer writes v as JSON. It ignores a broken connection, which the client will notice.
func answer(w http.ResponseWriter, v any) { _ = json.NewEncoder(w).Encode(v) }

// Close stops serving, once the uploads under way have been answered.
func (c *Collector) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if c.server.Shutdown(ctx) != nil {
		c.server.Close()
	}
}

// Begin announces time zero.
func (c *Collector) Begin(zero history.Time) { c.zero.Store(int64(zero)) }

// Settle announces that the nodes are no longer needed.
func (c *Collector) Settle() { c.settled.Store(true) }

var historyFile = regexp.MustCompile(`^(?:lane-(\d{4})-\d{3}\.bin|host-(\d{4})\.json|disk-(\d{4})\.bin)$`)

// expects reports whether one of the run's hosts or nodes writes such a file.
func (c *Collector) expects(name string) bool {
	match := historyFile.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	if host, err := strconv.Atoi(match[1] + match[2]); err == nil {
		return host < c.config.Hosts
	}
	node, err := strconv.Atoi(match[3])
	return err == nil && node < c.config.Scenario.Cluster.Nodes
}

// receive takes a file that is compressed, and whose true size is stated.
func (c *Collector) receive(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	size, err := strconv.ParseInt(r.URL.Query().Get("size"), 10, 64)
	if !c.expects(name) || err != nil || size < 0 {
		http.Error(w, fmt.Sprintf("%q is not a file of this run's history, of known length", name), http.StatusBadRequest)
		return
	}
	if size > c.config.Quota || !c.reserve(size) {
		http.Error(w, "the histories are over the observer's --quota", http.StatusRequestEntityTooLarge)
		return
	}
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	err = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
	if err == nil {
		err = store(string(c.config.Dir), name, r.Body, size)
	}
	if err != nil {
		c.written.Add(-size)
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (c *Collector) reserve(bytes int64) bool {
	if c.written.Add(bytes) > c.config.Quota {
		c.written.Add(-bytes)
		return false
	}
	return true
}

// store writes a temporary file and renames it, so that the name appears only once the file is complete.
func store(dir, name string, compressed io.Reader, size int64) error {
	content, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".upload-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.CopyN(file, content, size)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, name))
}

// AwaitHosts returns once every host has sent all of its history.
func (c *Collector) AwaitHosts(ctx context.Context) error {
	return c.await(ctx, "host", hostFile, c.config.Hosts)
}

// AwaitDisks returns once it is known what every node's disk holds.
func (c *Collector) AwaitDisks(ctx context.Context) error {
	return c.await(ctx, "node", diskFile, c.config.Scenario.Cluster.Nodes)
}

// The names of the files that package history writes.
const (
	laneFiles = "lane-%04d-*.bin"
	hostFile  = "host-%04d.json"
	diskFile  = "disk-%04d.bin"
)

func (c *Collector) await(ctx context.Context, sender, format string, count int) error {
	for told := time.Now(); ; {
		var missing []int
		for i := range count {
			if _, err := os.Stat(filepath.Join(string(c.config.Dir), fmt.Sprintf(format, i))); err != nil {
				missing = append(missing, i)
			}
		}
		if len(missing) == 0 {
			return nil
		}
		state := fmt.Sprintf("%d of %d %ss have not sent their history, among them %v", len(missing), count, sender, missing[:min(10, len(missing))])
		if !clock.Sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("%s: %w", state, context.Cause(ctx))
		}
		if c.config.Log != nil && time.Since(told) > 10*time.Second {
			c.config.Log.Print(state)
			told = time.Now()
		}
	}
}
