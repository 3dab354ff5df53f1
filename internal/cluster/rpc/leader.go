package rpc

import (
	"context"
	"errors"
	"fmt"

	"prearm/api/topology"
)

// Leaders carries requests to the leaders of groups, wherever they are. A multiraft.Host is one.
type Leaders interface {
	AskLeader(ctx context.Context, group topology.GroupID, method string, request []byte) ([]byte, error)
	HandleLeader(method string, serve func(ctx context.Context, group topology.GroupID, request []byte) ([]byte, error))
}

// A LeaderCall is a call to a group's leader, whose question is a Q and whose answer is an A. The leader
// may refuse with an error of type R, which reaches the caller whole. Of any other error only the text does.
type LeaderCall[Q, A any, R error] struct {
	Method Method[Q, verdict[A, R]]
}

// A verdict is an answer or a refusal.
type verdict[A any, R error] struct {
	Answer  A
	Refusal *R `json:",omitempty"`
}

// LeaderJSON is [JSON] for a call to a leader.
func LeaderJSON[Q, A any, R error](name string) LeaderCall[Q, A, R] {
	return LeaderCall[Q, A, R]{JSON[Q, verdict[A, R]](name)}
}

// LeaderCBOR is [CBOR] for a call to a leader.
func LeaderCBOR[Q, A any, R error](name string) LeaderCall[Q, A, R] {
	return LeaderCall[Q, A, R]{CBOR[Q, verdict[A, R]](name)}
}

// Ask puts a question to a group's leader, and tries until ctx ends. The question may arrive twice.
func (c LeaderCall[Q, A, R]) Ask(ctx context.Context, leaders Leaders, group topology.GroupID, question Q) (A, error) {
	v, err := c.Method.Call(ctx, func(ctx context.Context, method string, request []byte) ([]byte, error) {
		return leaders.AskLeader(ctx, group, method, request)
	}, question)
	switch {
	case err != nil:
		return v.Answer, fmt.Errorf("the %v group did not answer: %w", group, err)
	case v.Refusal != nil:
		return v.Answer, *v.Refusal
	}
	return v.Answer, nil
}

// Handle has respond answer the call, for the groups that this node leads.
func (c LeaderCall[Q, A, R]) Handle(leaders Leaders, respond func(context.Context, topology.GroupID, Q) (A, error)) {
	leaders.HandleLeader(c.Method.Name, func(ctx context.Context, group topology.GroupID, request []byte) ([]byte, error) {
		return c.Serve(request, func(question Q) (A, error) { return respond(ctx, group, question) })
	})
}

// Serve is [Method.Serve]. It is for a handler that has work to do before the
// question is decoded, or that holds a lock until the answer is encoded.
func (c LeaderCall[Q, A, R]) Serve(request []byte, respond func(Q) (A, error)) (reply []byte, err error) {
	return c.Method.Serve(request, func(question Q) (verdict[A, R], error) {
		answer, err := respond(question)
		if refusal, ok := errors.AsType[R](err); ok {
			return verdict[A, R]{Refusal: &refusal}, nil
		}
		return verdict[A, R]{Answer: answer}, err
	})
}
