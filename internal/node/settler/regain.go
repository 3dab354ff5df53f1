package settler

import (
	"context"
	"errors"
	"time"

	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// Regain works out a shard's earnings in each revision from before the last restore, unless a seat has them.
// It rests for as long as it works, since nobody is waiting yet.
func (s *Settler) Regain(ctx context.Context, id shard.ID, revisions []*settlement.Revision) error {
	find := s.Earnings.finder(id)
	for _, r := range revisions {
		cut, _ := r.Cut(id)
		if !earns(r, cut) || r.Epoch >= s.FleetConfig().LastRestore || s.CheckKept(r) != nil {
			continue
		}
		began := time.Now()
		if _, err := s.earningsOf(ctx, claimOf(r, cut), find); err != nil && !errors.Is(err, ErrLost) {
			return err
		}
		if !clock.Sleep(ctx, time.Since(began)) {
			return ctx.Err()
		}
	}
	return nil
}
