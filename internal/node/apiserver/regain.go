package apiserver

import (
	"context"
	"slices"
	"time"

	"prearm/internal/core/pay"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// A node first looks for earnings to regain when it has run for regainAfter, and so homes have had time to come back.
const regainAfter, regainInterval = time.Minute, 10 * time.Minute

// RegainEarnings works out again what homes earned last month and this, which is in no backup, so that
// nobody waits for that when they are paid. It does so once for each shard that this node leads, until ctx ends.
func (s *Server) RegainEarnings(ctx context.Context, leads func(shard.ID) bool) {
	done := map[shard.ID]bool{}
	for wait := regainAfter; clock.Sleep(ctx, wait); wait = regainInterval {
		config := s.cfg.FleetConfig()
		if config == nil || config.LastRestore == 0 {
			continue
		}
		due := slices.DeleteFunc(slices.Clone(config.Topology.Shards()), func(id shard.ID) bool { return done[id] || !leads(id) })
		if len(due) == 0 {
			continue
		}
		statements, err := s.payable(ctx)
		if err != nil {
			continue // the fleet group cannot be read, which has its own warning
		}
		for _, id := range due {
			err := s.settler.Regain(ctx, id, statements)
			if done[id] = err == nil; err != nil && ctx.Err() == nil {
				s.cfg.Log.Warn("earnings from before the restore could not be worked out again", "shard", id, "error", err)
			}
		}
	}
}

// payable returns the statements of last month and this.
func (s *Server) payable(ctx context.Context) (statements []*settlement.Revision, _ error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	months, now := s.cfg.FleetConfig().Months, s.now()
	this := months.MonthAt(now)
	for _, span := range []settlement.Span{{From: months.Start(this - 1), To: months.Start(this)}, {From: months.Start(this), To: now}} {
		books, err := s.cfg.Fleet.Month(ctx, span)
		if err != nil {
			return nil, err
		}
		statements = append(statements, pay.Statements(span, &books)...)
	}
	return statements, nil
}
