package fleetserver

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

const (
	governEvery  = 200 * time.Millisecond
	accountEvery = 15 * time.Second
	shardTimeout = time.Second
)

func (s *Steward) whileLeading(ctx context.Context, every time.Duration, step func(context.Context) error) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if s.leading() == nil {
			continue
		}
		if err := step(ctx); err != nil && !errors.Is(err, multiraft.ErrNotLeader) {
			s.cfg.Log.Warn("leading the fleet group", "error", err)
		}
	}
}

// govern takes the charter's next step, if one is due.
func (s *Steward) govern(ctx context.Context) error {
	c := fleet.Command{Actor: Itself}
	switch charter, loss := s.committed(), s.unansweredLoss(ctx); {
	case loss != nil:
		c.Loss = loss
	case charter == nil || s.unfounded():
		if c.Found = s.cfg.Charter(); c.Found == nil {
			return nil
		}
	case charter.Overdue(s.cfg.Mesh.Time()):
		c.Advance = &fleet.Advance{}
	case charter.Rollout.Shrinking && s.allShrunk(ctx, charter):
		c.Advance = &fleet.Advance{Shrunk: charter.Rollout.Revision}
	default:
		return nil
	}
	_, err := s.propose(c)
	return err
}

// allShrunk waits for every shard, heard or not: the budget of one that cannot
// be heard is never taken.
func (s *Steward) allShrunk(ctx context.Context, charter *fleet.Charter) bool {
	var unsettled atomic.Bool
	s.eachShard(ctx, charter, func(_ int, summary *shard.Summary, err error) {
		if err != nil || !charter.Shrunk(summary) {
			unsettled.Store(true)
		}
	})
	return !unsettled.Load()
}

func (s *Steward) eachShard(ctx context.Context, charter *fleet.Charter, visit func(int, *shard.Summary, error)) {
	var group errgroup.Group
	for i, id := range charter.Topology.Shards() {
		group.Go(func() error {
			summary, err := s.cfg.Shards.Summary(ctx, id, shardTimeout)
			if err != nil {
				summary, _ = s.cfg.Shards.LastKnown(id)
			}
			visit(i, &summary, err)
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// account adds up how the shards' floors have stood. An old summary is as true
// of the past as a new one, and only covers less of it.
func (s *Steward) account(ctx context.Context) error {
	charter := s.committed()
	if charter == nil {
		return nil
	}
	summaries := make([]shard.Summary, len(charter.Topology.Shards()))
	s.eachShard(ctx, charter, func(i int, summary *shard.Summary, _ error) { summaries[i] = *summary })
	_, err := s.propose(fleet.Command{Account: halfHours(summaries)})
	return err
}

func halfHours(summaries []shard.Summary) []fleet.HalfHour {
	sums := make(map[unit.UTC]fleet.HalfHour)
	for _, summary := range summaries {
		for _, stood := range summary.Standing {
			if stood.WattMillis == 0 {
				continue
			}
			sum := sums[stood.From]
			sum.From = stood.From
			sum.Mean += unit.Watts(stood.WattMillis / shard.Period.Milliseconds())
			if stood.Whole() {
				sum.Lowest += stood.Lowest
			}
			sums[stood.From] = sum
		}
	}
	return slices.Collect(maps.Values(sums))
}
