package apiserver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// Shard 1 is to give something up. Shard 2 has a loan from it, 3 has returned one, and 4 has borrowed from another.
func TestAShareFallsOnlyIfItsShardAndItsBorrowersAreHeard(t *testing.T) {
	loans := map[shard.ID][]shard.Loan{
		1: {{Lender: 1, Borrower: 2, Lent: 100, Returned: 99}, {Lender: 1, Borrower: 3, Lent: 100, Returned: 100}},
		5: {{Lender: 5, Borrower: 4, Lent: 100}},
	}
	for unheard, refused := range map[shard.ID]bool{1: true, 2: true, 3: false, 4: false, 5: false} {
		var readings []reserve.Reading
		for id := shard.ID(1); id <= 5; id++ {
			readings = append(readings, reserve.Reading{Summary: shard.Summary{Shard: id, Loans: loans[id]}, Heard: id != unheard, Known: true})
		}
		if err := checkInTouch([]shard.ID{1}, readings); (err != nil) != refused {
			t.Errorf("with shard %d unheard, the answer is %v", unheard, err)
		}
	}
}

// A partition is shards of which one is out of reach. The first has a loan out with the second, and has had one back from the third.
type partition struct {
	Shards
	unheard shard.ID
}

func (p partition) Summary(_ context.Context, id shard.ID, _ time.Duration) (shard.Summary, error) {
	if id == p.unheard {
		return shard.Summary{}, errors.New("no answer")
	}
	loans := []shard.Loan{{Lender: 1, Borrower: 2, Lent: 100, Returned: 99}, {Lender: 1, Borrower: 3, Lent: 100, Returned: 100}}
	return shard.Summary{Shard: id, Loans: loans}, nil
}

// giving returns the shards that a config's schedule takes from, if it follows a contract for the rollout's limits.
func giving(config *fleet.Config) []shard.ID {
	before := *config
	before.Schedule.Standing.Shares = config.Rollout.Limit
	return before.TakenFrom(config.Schedule, 0)
}

// All had answered when the first shard's share was lowered.
func TestASmallerShareIsNotConfirmedUntilItsBorrowersHaveHeard(t *testing.T) {
	config := &fleet.Config{
		Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2, 3}}}},
		Schedule: contract.Schedule{Standing: contract.Contract{Shares: map[string]unit.Watts{"north": 100, "south": 300}}},
		Rollout:  fleet.Rollout{Limit: map[string]unit.Watts{"north": 600, "south": 300}},
	}
	for unheard, confirmed := range map[shard.ID]bool{1: false, 2: false, 3: true} {
		s := &Server{cfg: Config{Shards: partition{unheard: unheard}}}
		if err := s.awaitShards(t.Context(), config, giving(config)); (err == nil) != confirmed {
			t.Errorf("with shard %d unheard, the answer is %v", unheard, err)
		}
	}
}

// A recall is a lender whose share has fallen from 600 W to 100 W, and its borrower, which has its own assignment.
type recall struct {
	Shards
	borrowers shard.Loan
}

func (r recall) Summary(_ context.Context, id shard.ID, _ time.Duration) (shard.Summary, error) {
	if id == 1 {
		loan := shard.Loan{Lender: 1, Borrower: 2, Lent: 600, Recalled: 500, Share: 600}
		return shard.Summary{Shard: id, Assignment: directive.Assignment{Share: 100}, Loans: []shard.Loan{loan}}, nil
	}
	r.borrowers.Lender, r.borrowers.Borrower = 1, 2
	return shard.Summary{Shard: id, Loans: []shard.Loan{r.borrowers}}, nil
}

// Until its log has the cut, a borrower's next leader may know nothing of it.
func TestASmallerShareIsNotConfirmedUntilItsBorrowersHaveCutTheirLoans(t *testing.T) {
	for _, south := range []unit.Watts{300, 400} { // its own share may fall too
		config := &fleet.Config{
			Topology: topology.Topology{Regions: []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}},
			Schedule: contract.Schedule{Standing: contract.Contract{Shares: map[string]unit.Watts{"north": 100, "south": 300}}},
			Rollout:  fleet.Rollout{Limit: map[string]unit.Watts{"north": 600, "south": south}},
		}
		for loan, confirmed := range map[shard.Loan]bool{
			{Lent: 600, Share: 600}:                false,
			{Lent: 300, Recalled: 250, Share: 100}: false, // old news may yet bring it the rest
			{Lent: 600, Recalled: 500, Share: 100}: true,
			{Lent: 600, Recalled: 500, Share: 900}: true, // the share has been raised again
			{Lent: 600, Recalled: 499, Share: 100}: true, // it does not hear the lender, and has made the cut itself
			{Lent: 600, Returned: 600, Share: 600}: true,
		} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
				defer cancel()
				s := &Server{cfg: Config{Shards: recall{borrowers: loan}}}
				if err := s.awaitShards(ctx, config, giving(config)); (err == nil) != confirmed {
					t.Errorf("with the borrower at %+v, the answer is %v", loan, err)
				}
			})
		}
	}
}
