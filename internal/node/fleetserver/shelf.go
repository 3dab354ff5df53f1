package fleetserver

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/time/rate"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
)

const (
	shelvingInterval = 5 * time.Second
	// shelvedPerDay is the weight of two thousand revisions of 120 shards, and at most 25 MB. What
	// comes faster stays in the state, where tokens may add only so much. So no token can fill the disks.
	shelvedPerDay = 100_000
	shelvingBurst = 40 * shelvedPerDay
)

func newShelvingLimit() *rate.Limiter {
	return rate.NewLimiter(rate.Every(24*time.Hour/shelvedPerDay), shelvingBurst)
}

// shelveStatements moves older events' revisions out of the state.
func (s *Server) shelveStatements(ctx context.Context) error {
	for {
		var next *fleet.Shelving
		var weight int
		err := s.read(ctx, func(state *fleet.State) { next, weight = state.NextShelving() })
		if next == nil || !s.shelving.AllowN(time.Now(), weight) {
			return err
		}
		if out, err := s.commit(fleet.Command{Change: next}); err != nil || out.Refusal != nil {
			return err
		}
	}
}

// proposeWithShelved gives a command any shelved revisions that it needs, and again if they were shelved on its way.
func (s *Server) proposeWithShelved(c fleet.Command) (out outcome, err error) {
	event, deposit := c.Shelved()
	if deposit == nil {
		return s.propose(c)
	}
	for range 3 {
		var slip fleet.Slip
		var shelved bool
		_ = s.read(context.Background(), func(state *fleet.State) { slip, shelved = state.Slips[event] })
		if *deposit = nil; shelved {
			if *deposit, _, err = s.fetch(slip); err != nil {
				return out, err
			}
		}
		if out, err = s.propose(c); err != nil || out.Refusal == nil || out.Refusal.Ground != fleet.Stale {
			break
		}
	}
	return out, err
}

// fetch returns a slip's deposit from this seat's history, and the revisions in it.
func (s *Server) fetch(slip fleet.Slip) (deposit []byte, revisions []settlement.Revision, _ error) {
	err := s.cfg.Shelf.Scan(slip.Key(), slip.Key(), math.MaxUint64, func(_ uint64, filed []byte) error {
		if revisions == nil {
			deposit, revisions = bytes.Clone(filed), slip.Open(filed)
		}
		return nil
	})
	if err == nil && revisions == nil {
		err = fmt.Errorf("the fleet group's history lacks the statement that is filed under %x", slip.Key())
	}
	return deposit, revisions, err
}
