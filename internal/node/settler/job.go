package settler

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/extract"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	// maxAhead is the most shards that one request has in hand.
	maxAhead = 48
	// watchInterval is how often a shard whose job takes long must show that it can still be read.
	watchInterval = 5 * time.Second
)

// workers returns how many jobs a node does at once. The rest wait their turn, and the mesh bounds how many each peer may ask for.
func workers() int { return min(max(runtime.GOMAXPROCS(0)*3/4, 3), 12) }

// A Job is work on one shard's reports. The shard's leader does it, so only its result crosses
// the network, and a statement has the cores of every node.
type Job[Q, A any] struct{ call rpc.LeaderCall[Q, A, failure] }

// NewJob returns a job whose question is a Q, and whose answer is an A.
func NewJob[Q, A any](name string) Job[Q, A] {
	return Job[Q, A]{rpc.LeaderJSON[Q, A, failure]("settler." + name)}
}

// A failure is a job's error, in a form that can be sent.
type failure struct {
	Text string
	Kind string `json:",omitempty"` // the text of one of failureKinds
}

var failureKinds = []error{ErrUndated, ErrPaidTwice, ErrExpired, ErrLost}

func failureOf(err error) error {
	for _, kind := range failureKinds {
		if errors.Is(err, kind) {
			return failure{err.Error(), kind.Error()}
		}
	}
	return failure{Text: err.Error()}
}

func (f failure) Error() string        { return f.Text }
func (f failure) Is(target error) bool { return f.Kind == target.Error() }

// Handle has this node do the job for the shards that it leads.
func (j Job[Q, A]) Handle(s *Settler, do func(context.Context, shard.ID, Q) (A, error)) {
	j.call.Handle(s.Leaders, func(ctx context.Context, group topology.GroupID, question Q) (answer A, err error) {
		select {
		case s.working <- struct{}{}:
		case <-ctx.Done():
			return answer, ctx.Err()
		}
		defer func() {
			<-s.working
			if fault := recover(); fault != nil { // a stolen node can ask about any revision that it cares to make up (promise 8)
				err = fmt.Errorf("working on the reports of shard %d: %v", group, fault)
			}
		}()
		if answer, err = do(ctx, shard.ID(group), question); err != nil && ctx.Err() == nil {
			err = failureOf(err)
		}
		return answer, err
	})
}

// Ask has a shard's leader do the job. However long that takes, it gives up only if the shard cannot be read for pageTimeout.
func (j Job[Q, A]) Ask(ctx context.Context, s *Settler, id shard.ID, question Q) (A, error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watching.Go(func() {
		for clock.Sleep(ctx, watchInterval) {
			brief, cancel := context.WithTimeout(ctx, pageTimeout-watchInterval)
			if _, err := s.Shards.Extract(brief, id, extract.Query{Through: 1, After: 1, NoMembers: true}); err != nil {
				giveUp(err)
			}
			cancel()
		}
	})
	answer, err := j.call.Ask(ctx, s.Leaders, topology.GroupID(id), question)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("reading the reports of shard %d: %w", id, context.Cause(ctx))
	}
	return answer, err
}

// InOrder works on several shards at once, or on one in a storm, and visits the results in order. It stops when visit fails.
func InOrder[S, A any](ctx context.Context, s *Settler, shards []S, work func(context.Context, S) (A, error), visit func(S, A, error) error) error {
	var working sync.WaitGroup
	defer working.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type result struct {
		answer A
		err    error
	}
	var results []chan result
	for i, own := range shards {
		ahead := min(2*workers()*max(len(s.FleetConfig().Topology.Nodes), 1), maxAhead)
		if s.stormy() {
			ahead = 1
		}
		for len(results) < min(i+ahead, len(shards)) {
			next, done := shards[len(results)], make(chan result, 1)
			working.Go(func() {
				answer, err := work(ctx, next)
				done <- result{answer, err}
			})
			results = append(results, done)
		}
		r := <-results[i]
		if err := visit(own, r.answer, r.err); err != nil {
			return err
		}
	}
	return nil
}
