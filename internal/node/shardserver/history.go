package shardserver

import (
	"context"
	"errors"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/core/earnings"
	"prearm/internal/core/quarters"
	"prearm/internal/core/shard"
)

// This file has the calls that are answered from a shard's state and its history together.

// A gatherer has what the state held after some entry, and takes the deposits up to that one.
type gatherer interface {
	Minutes() [][2]int64
	Add(deposit []byte) error
}

// gather begins an answer from the state, and gives it the deposits that it asks for.
func gather[G gatherer](ctx context.Context, p *proposer, begin func(*shard.Shard) (_ G, through uint64)) (g G, _ error) {
	if _, err := p.barrier(ctx); err != nil {
		return g, err
	}
	var through uint64
	if err := p.read(ctx, func(state *shard.Shard) { g, through = begin(state) }); err != nil {
		return g, err
	}
	// The last entry that was applied may not be archived yet.
	if _, err := p.barrier(ctx); err != nil {
		return g, err
	}
	return g, p.shelf.Find(g.Minutes(), 0, through, func(b archive.Deposit) error { return errors.Join(g.Add(b.Data), ctx.Err()) })
}

// Holders is [earnings.HeldSum.Holders].
func (s *Server) Holders(ctx context.Context, id shard.ID, q earnings.HeldQuery) (earnings.Holders, error) {
	return holdersCall.Ask(ctx, s.cfg.Host, topology.GroupID(id), q)
}

func serveHolders(ctx context.Context, p *proposer, q earnings.HeldQuery) (page earnings.Holders, _ error) {
	sum, err := gather(ctx, p, func(state *shard.Shard) (*earnings.HeldSum, uint64) {
		sum := state.BeginHeldSum(q)
		return sum, sum.Through
	})
	if err == nil {
		err = p.read(ctx, func(state *shard.Shard) { page = sum.Holders(state.Roster()) })
	}
	return page, err
}

// Offers returns what a shard's homes offered.
func (s *Server) Offers(ctx context.Context, id shard.ID, q earnings.OffersQuery) (earnings.Offers, error) {
	return offersCall.Ask(ctx, s.cfg.Host, topology.GroupID(id), q)
}

func serveOffers(ctx context.Context, p *proposer, q earnings.OffersQuery) (earnings.Offers, error) {
	var answer *earnings.Offers
	_, err := gather(ctx, p, func(state *shard.Shard) (gatherer, uint64) {
		if q.Continuous {
			r := state.BeginWeights(q)
			answer = &r.Offers
			return r, r.Through
		}
		r := state.BeginOffers(q)
		answer = &r.Offers
		return r, r.Through
	})
	if err != nil {
		return earnings.Offers{}, err
	}
	return *answer, nil
}

// Leaf returns what a shard has of a continuous product's records of one quarter-hour.
func (s *Server) Leaf(ctx context.Context, id shard.ID, q quarters.RecordsQuery) (quarters.Leaf, error) {
	return leafCall.Ask(ctx, s.cfg.Host, topology.GroupID(id), q)
}

func serveLeaf(ctx context.Context, p *proposer, q quarters.RecordsQuery) (leaf quarters.Leaf, _ error) {
	r, err := gather(ctx, p, func(state *shard.Shard) (*quarters.RecordsReader, uint64) {
		return state.BeginRecords(q), state.Index()
	})
	if err == nil {
		err = p.read(ctx, func(state *shard.Shard) { leaf = r.End(state.Roster()) })
	}
	return leaf, err
}

// Log returns a shard's part of the measured log.
func (s *Server) Log(ctx context.Context, id shard.ID, q quarters.LogQuery) (quarters.Log, error) {
	return logCall.Ask(ctx, s.cfg.Host, topology.GroupID(id), q)
}

func serveLog(ctx context.Context, p *proposer, q quarters.LogQuery) (quarters.Log, error) {
	r, err := gather(ctx, p, func(state *shard.Shard) (*quarters.LogReader, uint64) { return state.BeginLog(q), state.Index() })
	if err != nil {
		return quarters.Log{}, err
	}
	return r.Answer(), nil
}
