// Package refmeter is the reference meter, whose trace defines the fleet's events. While it cannot
// reach the cluster it keeps its samples in memory, and the dips on disk too.
package refmeter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/agent/driver"
	"prearm/internal/agent/flash"
	"prearm/internal/sys/durable"
	"prearm/protocol/unit"
)

const (
	postInterval = time.Second // between posts, and between writes during a dip
	batchSize    = 5000
)

// A Meter needs a wall clock that follows UTC, as the cluster's does.
type Meter struct {
	Read func(context.Context) (unit.Millihertz, error)
	Post func(context.Context, []api.Sample) error
	// State is a folder that the meter may write.
	State string
	Log   *slog.Logger

	mu      sync.Mutex
	backlog backlog
}

// Run measures and posts until ctx ends. It goes on even if the disk fails.
func (m *Meter) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	ring, saved, err := m.restore()
	switch {
	case errors.Is(err, flash.ErrInUse):
		return err
	case err != nil:
		m.Log.Error("no disk: dips that cannot be posted will not survive a restart", "error", err)
	default:
		defer ring.Close()
		save := func(context.Context) (err error) {
			saved, err = m.save(ring, saved)
			return err
		}
		defer func() { m.fault("disk")(save(ctx)) }()
		workers.Go(func() { repeat(ctx, save, m.fault("disk")) })
	}
	workers.Go(func() { repeat(ctx, m.post, m.fault("cluster")) })
	sensor := m.fault("sensor")
	driver.Watch(ctx, m.Read, func(f unit.Millihertz, err error) {
		sensor(err)
		if err == nil {
			m.with(func(b *backlog) { b.add(sample{unit.FromTime(time.Now()), f}) })
		}
	})
	workers.Wait()
	return nil
}

func (m *Meter) restore() (*flash.Ring, []byte, error) {
	if err := durable.MakeDir(durable.OS, m.State); err != nil {
		return nil, nil, err
	}
	ring, saved, err := flash.Open(filepath.Join(m.State, "reference.state"))
	if err != nil {
		return nil, nil, err
	}
	samples, err := decode(saved)
	if err != nil {
		return nil, nil, errors.Join(err, ring.Close())
	}
	for _, s := range samples {
		m.backlog.keep(s)
	}
	return ring, saved, nil
}

// save writes the unposted dips to disk, if they have changed. So it writes nothing in calm, however
// long an outage lasts. It returns what the disk now holds.
func (m *Meter) save(ring *flash.Ring, saved []byte) ([]byte, error) {
	var dips []byte
	m.with(func(b *backlog) { dips = encode(b.dips()) })
	if bytes.Equal(dips, saved) {
		return saved, nil
	}
	if err := ring.Save(dips); err != nil {
		return saved, err
	}
	return dips, nil
}

// post sends the backlog, oldest first.
func (m *Meter) post(ctx context.Context) error {
	for {
		var batch []api.Sample
		m.with(func(b *backlog) {
			for _, s := range b.samples[:min(len(b.samples), batchSize)] {
				batch = append(batch, api.Sample{Time: s.at.Time(), Hz: s.f.Hz()})
			}
		})
		if len(batch) == 0 {
			return nil
		}
		if err := m.Post(ctx, batch); err != nil {
			return err
		}
		m.with(func(b *backlog) { b.posted(unit.FromTime(batch[len(batch)-1].Time)) })
		if len(batch) < batchSize {
			return nil
		}
	}
}

func (m *Meter) with(use func(*backlog)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	use(&m.backlog)
}

// fault returns a function that logs when one part starts or stops failing.
func (m *Meter) fault(part string) func(error) {
	failing := false
	return func(err error) {
		if (err != nil) == failing {
			return
		}
		var waiting, dropped int
		m.with(func(b *backlog) {
			waiting = len(b.samples)
			dropped = b.dropped
		})
		failing = !failing
		if failing {
			m.Log.Warn(part+" is failing", "error", err, "samples_waiting", waiting)
		} else {
			m.Log.Info(part+" is back", "samples_dropped", dropped)
		}
	}
}

func repeat(ctx context.Context, work func(context.Context) error, outcome func(error)) {
	for tick := time.Tick(postInterval); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		if err := work(ctx); ctx.Err() == nil {
			outcome(err)
		}
	}
}
