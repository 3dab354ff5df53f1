package fleetserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/annals"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// orderTimeout is how long a caller waits for the shards to obey. It is within the API's usual timeout, so that the error can name them.
const orderTimeout = 8 * time.Second

// maxReceiptDelay is how long an order that has been obeyed waits for others to share its receipt.
const maxReceiptDelay = time.Second

// Progress says how far each shard is known to have obeyed its orders.
type Progress = map[shard.ID]fleet.Progress

var (
	progressCall = newCall[struct{}, Progress]("fleet.progress")
	awaitCall    = newCall[fleet.OrderFilter, struct{}]("fleet.await-orders")
)

// Progress takes no entry, so a deposed leader may give too little. That can only get a command refused.
func (s *Server) Progress(ctx context.Context) (Progress, error) {
	return progressCall.Ask(ctx, s.cfg.Host, topology.Fleet, struct{}{})
}

func (s *Server) readProgress(ctx context.Context, _ topology.GroupID, _ struct{}) (Progress, error) {
	progress := make(Progress)
	return progress, s.read(ctx, func(state *fleet.State) {
		for id, q := range state.Queues {
			progress[id] = q.Obeyed
		}
	})
}

// AwaitOrders returns once the shards have obeyed the orders that a filter picks, of those logged before the call.
func (s *Server) AwaitOrders(ctx context.Context, f fleet.OrderFilter) error {
	_, err := awaitCall.Ask(ctx, s.cfg.Host, topology.Fleet, f)
	return err
}

func (s *Server) awaitOrders(ctx context.Context, _ topology.GroupID, f fleet.OrderFilter) (done struct{}, err error) {
	var awaited map[shard.ID]uint64
	if err = s.confirmLeading(); err == nil {
		err = s.read(ctx, func(state *fleet.State) { awaited = state.Awaited(f) })
	}
	for end := time.Now().Add(orderTimeout); err == nil; {
		applied := s.applied.next()
		err = s.read(ctx, func(state *fleet.State) {
			maps.DeleteFunc(awaited, func(id shard.ID, number uint64) bool { return state.Queues[id].Obeyed.Orders >= number })
		})
		switch {
		case len(awaited) == 0:
			return done, nil
		case time.Now().After(end):
			return done, &fleet.Refusal{Ground: fleet.Busy, Reason: fmt.Sprintf("shard %d has yet to take it", slices.Min(slices.Collect(maps.Keys(awaited))))}
		case !pause(ctx, applied) || s.leading() == nil:
			return done, multiraft.ErrNotLeader
		}
	}
	return done, err
}

// deliverOrders keeps one courier running for each shard that has orders waiting, while this node leads.
// So a shard that is away holds up no other.
func (s *Server) deliverOrders(ctx context.Context) {
	var couriers sync.Map
	for applied := s.applied.next(); pause(ctx, applied); {
		if applied = s.applied.next(); s.leading() == nil {
			continue
		}
		_ = s.read(ctx, func(state *fleet.State) { // if it fails, so would a receipt
			for id, q := range state.Queues {
				if _, running := couriers.Load(id); running || len(q.Waiting) == 0 && q.Doubted == 0 {
					continue
				}
				couriers.Store(id, true)
				s.done.Go(func() {
					s.deliverNext(ctx, id)
					couriers.Delete(id)
					s.applied.signal()
				})
			}
		})
	}
}

// deliverNext gives a shard its next orders, and logs the receipt. After a failure it waits a moment.
func (s *Server) deliverNext(ctx context.Context, id shard.ID) {
	var orders []directive.Order
	var replay *annals.Replay
	var unfiled bool
	err := s.read(ctx, func(state *fleet.State) {
		orders, replay, unfiled = state.NextOrders(id), state.Replay(id), state.Annals.Unfiled != nil
	})
	var last directive.Place
	switch {
	case unfiled: // they are of format 3, and a receipt for nothing files them
	case replay != nil:
		last, err = orders[0].Place, s.replay(ctx, replay, orders[0])
	default:
		last, err = s.deliver(ctx, id, orders)
	}
	if err == nil && len(orders) > 0 {
		_, err = s.commit(fleet.Command{Change: &fleet.Receipt{Shard: id, Place: last}})
	}
	if err != nil && clock.Sleep(ctx, leaderInterval) && !errors.Is(err, multiraft.ErrNotLeader) {
		s.undelivered.Do(func() { s.cfg.Log.Warn("an order waits for its shard", "shard", id, "error", err) })
	}
}

// replay gives a shard each order that it has lost, and then the one that ends its replay.
func (s *Server) replay(ctx context.Context, r *annals.Replay, end directive.Order) error {
	summary, err := s.cfg.Shards.Summary(ctx, r.Shard, shardTimeout)
	if err != nil {
		return err
	}
	give := func(o directive.Order) error {
		if _, err := s.deliver(ctx, r.Shard, []directive.Order{o}); !errors.Is(err, shard.ErrSuperseded) {
			return err
		}
		return nil // an earlier leader has got further
	}
	r.First = s.firstFiled
	err = r.After(summary.LastOrder, func(o directive.Order) error {
		o.Repeats, o.Place.Epoch, o.Place.LastTheft = o.Place, end.Place.Epoch, end.Place.LastTheft
		return give(o)
	})
	if err != nil {
		return err
	}
	return give(end)
}

// firstFiled returns the first deposit that this seat's history has under a key in a range, or nil.
func (s *Server) firstFiled(from, to int64) (first []byte, _ error) {
	err := s.cfg.Shelf.Scan(from, to, math.MaxUint64, func(_ uint64, deposit []byte) error {
		first = bytes.Clone(deposit)
		return errPageFull
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return first, err
}

// deliver gives a shard orders in turn, for as long as a receipt may wait, and returns the place of the last.
// An earlier leader may have got further. Only the shard's taking of a later order then shows that it has obeyed those before.
func (s *Server) deliver(ctx context.Context, id shard.ID, orders []directive.Order) (last directive.Place, err error) {
	began := time.Now()
	for _, order := range orders {
		brief, cancel := context.WithTimeout(ctx, rosterTimeout)
		last, err = order.Place, s.cfg.Shards.Deliver(brief, id, order)
		cancel()
		if !errors.Is(err, shard.ErrSuperseded) && (err != nil || time.Since(began) > maxReceiptDelay) {
			break
		}
	}
	return last, err
}

// pause waits for a signal, or for leaderInterval. It reports false if ctx ends first.
func pause(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-time.After(leaderInterval):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// A broadcast wakes all who wait for it.
type broadcast struct {
	mu      sync.Mutex
	waiting chan struct{}
}

// next returns a channel that the next signal closes.
func (b *broadcast) next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting == nil {
		b.waiting = make(chan struct{})
	}
	return b.waiting
}

func (b *broadcast) signal() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting != nil {
		close(b.waiting)
		b.waiting = nil
	}
}
