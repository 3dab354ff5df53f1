package telemetry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/sys/iec104"
)

const (
	// readingTimeout is how soon a control room learns that the cluster does not answer.
	readingTimeout = 5 * time.Second
	// maxUnrecorded bounds the readings that wait for a disk. Later ones are dropped, and counted.
	maxUnrecorded = 600
)

// A Relay reads telemetry once a second, serves it, and records it.
type Relay struct {
	Read    func(context.Context) (api.Telemetry, error)
	Serve   func(time.Time, []iec104.Point)
	Regions []string
	// Record may be nil.
	Record func(api.Telemetry) error
	Log    *slog.Logger
}

type entry struct {
	api.Telemetry
	err           error
	droppedBefore int
}

// Run goes on through any failure, until ctx ends. Points are invalid meanwhile. It never waits for a disk, or old points would pass for valid.
func (r Relay) Run(ctx context.Context) {
	unrecorded, recorded, dropped := make(chan entry, maxUnrecorded), make(chan struct{}), 0
	go func() {
		defer close(recorded)
		r.record(unrecorded)
	}()
	for tick := time.Tick(time.Second); ; <-tick {
		brief, cancel := context.WithTimeout(ctx, readingTimeout)
		now, err := r.Read(brief)
		if cancel(); ctx.Err() != nil {
			break
		} else if err != nil {
			now = api.Telemetry{Time: time.Now()}
		}
		r.Serve(now.Time, Points(now, r.Regions))
		select {
		case unrecorded <- entry{now, err, dropped}:
			dropped = 0
		default:
			dropped++
		}
	}
	close(unrecorded)
	select {
	case <-recorded:
	case <-time.After(readingTimeout):
	}
}

func (r Relay) record(readings <-chan entry) {
	failing := false
	for now := range readings {
		if now.droppedBefore > 0 {
			r.Log.Warn("the disk was too slow, so the log has a gap", "readings", now.droppedBefore)
		}
		err := now.err
		if r.Record != nil {
			err = errors.Join(err, r.Record(now.Telemetry))
		}
		for _, name := range r.Regions {
			if err == nil && !slices.ContainsFunc(now.Regions, func(r api.RegionTelemetry) bool { return r.Region == name }) {
				err = fmt.Errorf("there is no region %q", name)
			}
		}
		if err != nil && !failing {
			r.Log.Warn("telemetry is failing", "error", err)
		} else if err == nil && failing {
			r.Log.Info("telemetry is back")
		}
		failing = err != nil
	}
}
