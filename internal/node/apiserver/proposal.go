package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/unit"
)

// recallPollInterval is how often a borrower is asked whether it has cut its loan.
const recallPollInterval = 100 * time.Millisecond

// record commits a change of what is sold, which was worked out from a fleet config. If some shards are to give something up, they must
// hold it first: see [fleet.Proposal]. commit records it, if nothing has been amended since a version.
func (s *Server) record(ctx context.Context, config *fleet.Config, x *fleet.Propose, giving []shard.ID, now unit.UTC, commit func(ifVersion uint64) error) error {
	version := config.Version
	if len(giving) == 0 {
		return commit(version)
	}
	if !config.HasProposed(x) {
		if err := s.do(ctx, fleet.Command{Change: x}); err != nil {
			return err
		}
		// If the proposal has already gone, the change is refused and worked out again.
		if config = s.cfg.FleetConfig(); config.HasProposed(x) {
			version = config.Version
			giving = append(giving, config.Giving(x, now)...) // a shard may have been founded or given more meanwhile
		}
	}
	err := s.awaitShards(ctx, config, giving)
	if err == nil {
		err = commit(version)
	}
	if err != nil && !isConflict(err) {
		s.retract(ctx, x)
	}
	return err
}

// retract gives up a change, if it is proposed. Should that fail, the proposal lapses.
func (s *Server) retract(ctx context.Context, x *fleet.Propose) {
	if ctx.Err() == nil && s.cfg.FleetConfig().HasProposed(x) {
		_ = s.do(ctx, fleet.Command{Change: &fleet.Retract{Schedule: x.Schedule, Continuous: x.Continuous}})
	}
}

// hearFrom is checkInTouch, with fresh readings. It takes none unless it must, since another change may meanwhile overtake the caller's.
func (s *Server) hearFrom(ctx context.Context, config *fleet.Config, giving []shard.ID) error {
	if len(giving) == 0 {
		return nil
	}
	return checkInTouch(giving, s.read(ctx, config.Topology, longSummaryTimeout))
}

// checkInTouch fails unless the given shards were heard, and those that have borrowed from them. It spares
// the others from coming down to a proposal that could not be recorded.
func checkInTouch(ids []shard.ID, readings []reserve.Reading) error {
	needed := slices.Clone(ids)
	for _, r := range readings {
		if slices.Contains(ids, r.Shard) {
			needed = append(needed, borrowersOf(&r.Summary)...)
		}
	}
	for _, r := range readings {
		if !r.Heard && slices.Contains(needed, r.Shard) {
			return fmt.Errorf("the contract is not changed: shard %d would have to give something up, but does not answer: bring back its nodes, and repeat this", r.Shard)
		}
	}
	return nil
}

func borrowersOf(lender *shard.Summary) (ids []shard.ID) {
	for _, loan := range lender.Loans {
		if loan.Lender == lender.Shard && loan.Outstanding() > 0 {
			ids = append(ids, loan.Borrower)
		}
	}
	return append(ids, lender.Standby.Awaited...)
}

// awaitShards returns once the given shards have their assignments of a fleet config, and each that has borrowed from those has cut its loan.
func (s *Server) awaitShards(ctx context.Context, config *fleet.Config, giving []shard.ID) error {
	lenders := make(map[shard.ID]*shard.Summary)
	for _, id := range giving {
		lenders[id] = new(shard.Summary)
	}
	err := inParallel(lenders, func(id shard.ID, summary *shard.Summary) (err error) {
		*summary, err = s.awaitShard(ctx, config, id, nil)
		return err
	})
	if err != nil {
		return err
	}
	borrowedFrom := make(map[shard.ID][]*shard.Summary)
	for _, lender := range lenders {
		for _, id := range borrowersOf(lender) {
			borrowedFrom[id] = append(borrowedFrom[id], lender)
		}
	}
	return inParallel(borrowedFrom, func(id shard.ID, own []*shard.Summary) error {
		_, err := s.awaitShard(ctx, config, id, own)
		return err
	})
}

// awaitShard waits until a shard has its assignment, and has followed the given lenders. The assignment alone would not do for
// a borrower: it cuts a loan by its leader's fleet config, and its next leader may have an older one.
func (s *Server) awaitShard(ctx context.Context, config *fleet.Config, id shard.ID, lenders []*shard.Summary) (shard.Summary, error) {
	for {
		summary, err := s.cfg.Shards.Summary(ctx, id, longSummaryTimeout)
		if err == nil && !config.Assignment(id).Later(summary.Assignment) {
			lags := func(lender *shard.Summary) bool {
				return summary.LagsBehind(lender) && !s.repaid(ctx, lender.Shard, id)
			}
			if !summary.Standby.Changing && !slices.ContainsFunc(lenders, lags) {
				return summary, nil
			}
			if !clock.Sleep(ctx, recallPollInterval) {
				err = ctx.Err()
			}
		}
		if err != nil {
			return summary, fmt.Errorf("the contract is not changed: shard %d has not said that it holds the smaller one. "+
				"Shards that are cut off may hold it all the same, until one lease after they are back: bring back their nodes, and repeat this", id)
		}
	}
}

// repaid asks a lender whether it has all of its loan back. The borrower's summary cannot show that: it leaves
// out a loan that is settled, just as it does one that it has yet to hear of.
func (s *Server) repaid(ctx context.Context, lender, borrower shard.ID) bool {
	summary, err := s.cfg.Shards.Summary(ctx, lender, longSummaryTimeout)
	return err == nil && !slices.Contains(borrowersOf(&summary), borrower)
}
