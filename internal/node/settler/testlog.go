package settler

import (
	"context"
	"errors"
	"slices"

	"prearm/internal/core/extract"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
)

// TestLog returns the log of the prequalification test that was played during a span. As in a statement, it has
// the homes that were in the given shards at the start, wherever they were enrolled, and wherever their reports were saved.
func (s *Settler) TestLog(ctx context.Context, shards []shard.ID, span settlement.Span) (*settlement.TestLog, error) {
	var cuts []settlement.Cut
	t := s.FleetConfig().Topology
	for _, id := range t.Shards() {
		if slices.ContainsFunc(t.Routes.Partners(id), func(partner shard.ID) bool { return slices.Contains(shards, partner) }) {
			cuts = append(cuts, settlement.Cut{Shard: id})
		}
	}
	r := &settlement.Revision{Event: settlement.Event{Start: span.From, Crossing: span.From, End: span.To}}
	if s.cutJointly(ctx, r, cuts); len(r.Lacking) > 0 {
		return nil, unread(r.Lacking[0], errors.New("it does not answer, and has had some of the region's homes"))
	}
	log, reach := settlement.NewTestLog(span), settlement.ReportsFor(span)
	for _, id := range shards {
		for _, tests := range []bool{true, false} {
			q := extract.Query{From: reach.From, To: reach.To, Tests: tests, NoParts: !tests}
			if err := s.residents(ctx, r, id, q, log.Add); err != nil {
				return nil, err
			}
		}
	}
	return log, nil
}

// residents visits the answer to a query, for the homes that were in a shard when a revision's event began.
func (s *Settler) residents(ctx context.Context, r *settlement.Revision, id shard.ID, q extract.Query, visit func(*extract.Extract)) error {
	movers, err := s.readMovers(ctx, r, id, func(_ *settlement.Revision, cut settlement.Cut) extract.Query {
		asked := q
		asked.Through = cut.Through
		return asked
	})
	if err != nil {
		return err
	}
	for _, x := range movers.Extracts {
		visit(x)
	}
	q.Through = r.JointCut(id).Through
	return s.Bundles(ctx, id, &q, func(x *extract.Extract) { visit(movers.LeaveOut(x)) })
}
