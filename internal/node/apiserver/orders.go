package apiserver

import (
	"context"
	"errors"
	"fmt"

	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
)

// order commits an ordering under a command's id, and waits until the shards have obeyed its orders. Once committed, they take effect even
// if this fails. A repeat only waits, so it undoes no later order (promise 6).
func (s *Server) order(ctx context.Context, id uint64, x fleet.Ordering) error {
	err := s.do(ctx, fleet.Command{ID: id, Change: &x})
	if refusedAs(err, fleet.Busy) {
		s.ordersTurnedAway.Add(1)
	}
	if err != nil || len(x.Orders) == 0 {
		return err
	}
	return s.awaitObeyed(ctx, each(x.Orders, func(o fleet.Order) shard.ID { return o.Shard }))
}

func (s *Server) awaitObeyed(ctx context.Context, shards []shard.ID) error {
	if err := s.cfg.Fleet.AwaitOrders(ctx, fleet.OrderFilter{Shards: shards}); err != nil {
		return fmt.Errorf("the change is recorded, and takes effect when its shards answer: %s", err.Error())
	}
	return nil
}

// endTokens commits a command that revokes tokens, and waits for the orders that they gave before. So nothing
// that a token asked for happens after its revocation is confirmed, or after it is said not to exist (promise 9).
func (s *Server) endTokens(ctx context.Context, c fleet.Command, theirs fleet.OrderFilter) error {
	outcome := s.do(ctx, c)
	if outcome != nil && !refusedAs(outcome, fleet.Unknown) {
		return outcome
	}
	if err := s.cfg.Fleet.AwaitOrders(ctx, theirs); err != nil {
		return fmt.Errorf("the revocation is in force, but a change that was recorded before it may still be on its way: %s", err.Error())
	}
	return outcome
}

func refusedAs(err error, ground fleet.Ground) bool {
	refusal, ok := errors.AsType[*fleet.Refusal](err)
	return ok && refusal.Ground == ground
}
