package apiserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/internal/core/alarm"
	"prearm/internal/core/health"
)

// freshness says whether a caller needs a reading of its own.
type freshness struct {
	Shared bool `query:"shared" doc:"Take the reading that all callers share in this second. It costs the cluster nothing more, however many ask."`
}

func (s *Server) readCapacity(ctx context.Context, f freshness) (api.Capacity, error) {
	if f.Shared {
		return s.tick(ctx)
	}
	return s.capacity(ctx), nil
}

func (s *Server) readCluster(ctx context.Context, f freshness) (api.Cluster, error) {
	read := func(ctx context.Context) (api.Cluster, error) { return s.clusterAndMeter(ctx), nil }
	if f.Shared {
		return s.clusterTicks.get(ctx, time.Now().Unix(), time.Second, read)
	}
	return read(ctx)
}

func (s *Server) clusterAndMeter(ctx context.Context) api.Cluster {
	var line health.Warnings
	var scoring sync.WaitGroup
	if len(s.cfg.FleetConfig().Continuous) > 0 {
		scoring.Go(func() { line = s.lineWarnings(ctx) })
	}
	c := s.cluster(ctx)
	meter := s.meterWarnings(ctx, &c)
	scoring.Wait()
	c.Warnings = slices.Concat(health.Warnings(c.Warnings), meter, line).WorstFirst()
	return c
}

// A view is all that one node can see at one time.
type view struct {
	cluster  api.Cluster
	capacity api.Capacity
	// log has only the open alarms, and is nil if they could not be read.
	log *alarm.Log
}

func (s *Server) look(ctx context.Context, f freshness) (view, error) {
	var v view
	var reading errgroup.Group
	reading.Go(func() (err error) { v.cluster, err = s.readCluster(ctx, f); return err })
	reading.Go(func() (err error) { v.capacity, err = s.readCapacity(ctx, f); return err })
	v.log = s.openAlarms(ctx)
	err := reading.Wait()
	return v, err
}

func (s *Server) openAlarms(ctx context.Context) *alarm.Log {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	open, err := s.cfg.Fleet.OpenAlarms(ctx)
	if err != nil {
		return nil
	}
	return &alarm.Log{Alarms: open}
}
