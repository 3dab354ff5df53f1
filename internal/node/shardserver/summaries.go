package shardserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"prearm/api/topology"
	"prearm/internal/cluster/fanout"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	methodSummary = "shard/summary"
	// summaryTimeout is the longest that a summary is waited for, even from a shard that has a leader and a majority.
	summaryTimeout = 9 * time.Second
	// summaryPatience is how long one shard's summary waits for another's.
	summaryPatience = shard.CommitInterval / 2
	// forFloors is the question whose answer has lows, and which a resting shard answers without an entry. The other question is empty.
	forFloors = "floors"
)

// A summaryAnswer is a shard's answer to either question.
type summaryAnswer struct {
	Summary *shard.Summary
	Lows    []low `cbor:",omitempty"`
	took    time.Duration
}

// Summary returns a shard's totals as of an entry stamped during the call, so a leader that has been deposed
// cannot report a floor (promise 2). It waits for the given time in any case. After that it waits only while
// the shard has a leader and a majority, whose disks may be slow, and for 9 s at most.
func (s *Server) Summary(ctx context.Context, id shard.ID, timeout time.Duration) (shard.Summary, error) {
	if summary := s.Summaries(ctx, []shard.ID{id}, timeout)[id]; summary != nil {
		return *summary, nil
	}
	return shard.Summary{}, fmt.Errorf("shard %d did not answer", id)
}

// Summaries is [Server.Summary] for many shards, and leaves out those that do not answer.
func (s *Server) Summaries(ctx context.Context, ids []shard.ID, timeout time.Duration) map[shard.ID]*shard.Summary {
	heard := make(map[shard.ID]*shard.Summary, len(ids))
	for id, answer := range s.summaries(ctx, ids, "", timeout) {
		heard[id] = answer.Summary
	}
	return heard
}

func (s *Server) summaries(ctx context.Context, ids []shard.ID, question string, timeout time.Duration) map[shard.ID]*summaryAnswer {
	ctx, cancel := context.WithTimeout(ctx, summaryTimeout)
	defer cancel()
	var mu sync.Mutex
	heard := make(map[shard.ID]*summaryAnswer, len(ids))
	go func() {
		defer cancel()
		awaitWhile(ctx, timeout, func() bool {
			mu.Lock()
			defer mu.Unlock()
			return slices.ContainsFunc(ids, func(id shard.ID) bool { return heard[id] == nil && s.cfg.Host.Quorate(topology.GroupID(id)) })
		})
	}()
	questions := make([]fanout.Question, len(ids))
	for i, id := range ids {
		questions[i] = fanout.Question{Group: topology.GroupID(id), Body: []byte(question)}
	}
	asked := s.cfg.Clock.Now()
	s.summaryCall.Ask(ctx, questions, func(answers []fanout.Answer) {
		for _, a := range answers {
			answer := &summaryAnswer{took: s.cfg.Clock.Now().Sub(asked)}
			if a.Err != nil || cbor.Unmarshal(a.Body, answer) != nil || answer.Summary == nil || answer.Summary.Shard != shard.ID(a.Group) {
				continue
			}
			leader, _ := s.cfg.Host.Leader(a.Group)
			s.news.note(*answer.Summary, asked, leader)
			mu.Lock()
			heard[answer.Summary.Shard] = answer
			mu.Unlock()
		}
	})
	return heard
}

// awaitWhile waits for the least time, and then for as long as an answer may come.
// It takes two looks in a row to give up, since a slow leader hands over in under 200 ms.
func awaitWhile(ctx context.Context, least time.Duration, hopeful func() bool) {
	for wait, was := least, false; clock.Sleep(ctx, wait); wait = shard.CommitInterval {
		is := hopeful()
		if !is && !was {
			return
		}
		was = is
	}
}

func (s *Server) beginSummary(ctx context.Context, q fanout.Question) fanout.Pending {
	p, err := s.leader(shard.ID(q.Group))
	if err != nil {
		return fanout.Failed(err)
	}
	arrived, floors := s.cfg.Clock.Now(), string(q.Body) == forFloors
	if last := p.resting(ctx); last != nil && floors {
		return fanout.Ready(func() ([]byte, error) { return cbor.Marshal(summaryAnswer{Summary: last}) })
	}
	j, err := p.nextBarrier(true)
	if err != nil {
		return fanout.Failed(err)
	}
	return fanout.Pending{Done: j.done, Result: func() ([]byte, error) {
		r := j.result
		if r.failed != nil {
			return nil, r.failed
		}
		answer := summaryAnswer{Summary: &r.summary}
		if now := s.cfg.Clock.Now(); floors {
			answer.Lows = r.lows.before(r.summary.Index, r.slow.Add(now.Sub(r.stamped)), now.Sub(arrived))
		}
		return cbor.Marshal(answer)
	}}
}
