package apiserver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
)

// recallingShards are a lender, which at first awaits a loan that it has recalled, and a borrower whose summary shows no loan.
type recallingShards struct {
	Shards
	asked bool
	later func(first shard.Summary) (shard.Summary, error) // the lender's other answers
}

func (r *recallingShards) Summary(_ context.Context, id shard.ID, _ time.Duration) (shard.Summary, error) {
	if id == 2 {
		return shard.Summary{Shard: 2}, nil
	}
	first := shard.Summary{Shard: 1, Loans: []shard.Loan{{Lender: 1, Borrower: 2, Lent: 1200, Recalled: 1200, Returned: 622}}}
	if r.asked {
		return r.later(first)
	}
	r.asked = true
	return first, nil
}

// C350
func TestAChangeWaitsForALoanOnlyUntilItIsRepaid(t *testing.T) {
	for name, c := range map[string]struct {
		later func(shard.Summary) (shard.Summary, error)
		held  bool
	}{
		"it is repaid and settled":     {func(shard.Summary) (shard.Summary, error) { return shard.Summary{Shard: 1}, nil }, true},
		"the borrower has not heard":   {func(first shard.Summary) (shard.Summary, error) { return first, nil }, false},
		"the lender has fallen silent": {func(shard.Summary) (shard.Summary, error) { return shard.Summary{}, errors.New("no answer") }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
			defer cancel()
			s := &Server{cfg: Config{Shards: &recallingShards{later: c.later}}}
			if err := s.awaitShards(ctx, new(fleet.Config), []shard.ID{1}); (err == nil) != c.held {
				t.Errorf("%s: the wait ends with %v", name, err)
			}
		})
	}
}
