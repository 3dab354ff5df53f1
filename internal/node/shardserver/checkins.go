package shardserver

import (
	"context"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/fanout"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
)

const (
	methodCheckIn = "shard/checkin"
	// checkInPatience is how long one shard's answers wait for another's. A node's shards commit together, so it is seldom used up.
	checkInPatience = 15 * time.Millisecond
)

// CheckIn has shards commit their batches, with one call to each node that leads some. It sets each parcel's
// answers, unless ctx ends first, and gives it to done. That may be called on several goroutines at once.
func (s *Server) CheckIn(ctx context.Context, parcels []shard.Parcel, done func([]shard.Parcel)) {
	questions := make([]fanout.Question, len(parcels))
	for i, p := range parcels {
		questions[i] = fanout.Question{Group: topology.GroupID(p.Shard), Body: p.Batch}
	}
	s.checkInCall.Ask(ctx, questions, func(answers []fanout.Answer) {
		answered := make([]shard.Parcel, len(answers))
		for i, a := range answers {
			answered[i] = shard.Parcel{Shard: shard.ID(a.Group), Answers: a.Body}
		}
		done(answered)
	})
}

func (s *Server) beginCheckIn(_ context.Context, q fanout.Question) fanout.Pending {
	p, err := s.leader(shard.ID(q.Group))
	if err != nil {
		return fanout.Failed(err)
	}
	j := &job{batch: q.Body}
	if j.count, err = j.batch.Count(); err != nil {
		return fanout.Failed(err)
	}
	if s.cfg.Barred != nil {
		j.batch = j.batch.Without(s.cfg.Barred())
	}
	if err := p.enqueue(j); err != nil {
		return fanout.Failed(err)
	}
	return fanout.Pending{Done: j.done, Result: func() ([]byte, error) { return j.answers, j.result.failed }}
}

// withoutRevoked keeps from the shard the homes whose revocations it has lost (promise 9).
func (p *proposer) withoutRevoked(b shard.Batch) shard.Batch {
	if p.server.cfg.Revoked == nil || len(b) == 0 {
		return b
	}
	revoked := p.server.cfg.Revoked(p.id)
	if len(revoked) == 0 {
		return b
	}
	var last directive.Place
	_ = p.read(p.server.ctx, func(state *shard.Shard) { last = state.LastOrder() }) // if it fails, so will the proposal
	if shuts := revoked.Shuts(last); shuts != nil {
		return b.WithoutAny(shuts)
	}
	return b
}
