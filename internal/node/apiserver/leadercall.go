package apiserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"prearm/internal/core/fleet"
)

// A leaderCall is an API call that changes the roster, and so must run on the fleet group's leader.
// Shards accept such a change only from that leader, which itself checks the caller's token, applies
// the limits and writes the audit log. So a stolen node can do no more than any token that it has.
// Messages between nodes call this an errand.
type leaderCall[In, Out any] struct {
	name string
	run  func(*Server, context.Context, In) (Out, error)
}

var (
	enrolmentCall  = newLeaderCall("enrol", (*Server).admit)
	suspensionCall = newLeaderCall("suspend", (*Server).orderSuspension)
)

func newLeaderCall[In, Out any](name string, run func(*Server, context.Context, In) (Out, error)) leaderCall[In, Out] {
	return leaderCall[In, Out]{name: name, run: run}
}

// A relayed is a leaderCall on its way to the leader, with the secret of the caller's token.
type relayed struct {
	Errand string
	Secret string
	Input  json.RawMessage
}

type leaderCallResult[Out any] struct {
	Output  Out
	Problem *huma.ErrorModel `json:",omitempty"`
}

// send runs the call on the leader, relaying it if that is another node. The holder of the authority
// has already been redirected there.
func (e leaderCall[In, Out]) send(ctx context.Context, s *Server, in In) (Out, error) {
	who := caller(ctx)
	if who.Role == fleet.Authority || s.cfg.Fleet.Leader() == s.cfg.Self {
		return e.run(s, ctx, in)
	}
	var result leaderCallResult[Out]
	input, err := json.Marshal(in)
	if err != nil {
		return result.Output, err
	}
	request, err := json.Marshal(relayed{Errand: e.name, Secret: who.secret, Input: input})
	if err != nil {
		return result.Output, err
	}
	answer, err := s.cfg.Relay(ctx, request)
	if err != nil {
		return result.Output, fmt.Errorf("the fleet group did not answer: %w", err)
	}
	if err := json.Unmarshal(answer, &result); err != nil || result.Problem == nil {
		return result.Output, err
	}
	return result.Output, result.Problem
}

// ServeRelayed runs a call that another node has relayed. It checks the token itself, and does not
// trust that node.
func (s *Server) ServeRelayed(ctx context.Context, request []byte) ([]byte, error) {
	var r relayed
	if len(request) > 2*maxBody || json.Unmarshal(request, &r) != nil {
		return nil, errors.New("the errand is too long, or malformed")
	}
	ctx, cancel := context.WithTimeout(ctx, enrolmentTimeout)
	defer cancel()
	switch r.Errand {
	case enrolmentCall.name:
		if err := s.enrolments.enter(ctx); err != nil {
			return nil, err
		}
		defer s.enrolments.leave()
		return enrolmentCall.serve(ctx, s, r)
	case suspensionCall.name:
		return suspensionCall.serve(ctx, s, r)
	default:
		return nil, fmt.Errorf("there is no errand %q", r.Errand)
	}
}

func (e leaderCall[In, Out]) serve(ctx context.Context, s *Server, r relayed) ([]byte, error) {
	var in In
	if err := json.Unmarshal(r.Input, &in); err != nil {
		return nil, err
	}
	var result leaderCallResult[Out]
	ctx, err := s.asBearer(ctx, r.Secret, fleet.Operate)
	if err == nil {
		result.Output, err = e.run(s, ctx, in)
	}
	if err != nil {
		status := problem(err)
		model, ok := errors.AsType[*huma.ErrorModel](status)
		if !ok {
			return nil, status
		}
		result = leaderCallResult[Out]{Problem: model}
	}
	return json.Marshal(result)
}

// asBearer returns a context whose caller is the token with the given secret.
func (s *Server) asBearer(ctx context.Context, secret string, need fleet.Role) (context.Context, error) {
	config := s.cfg.FleetConfig()
	if config == nil {
		return ctx, errors.New("the fleet group's leader has no fleet config yet")
	}
	token, refusal := config.Authorize(fleet.HashSecret(secret), need, s.now())
	if refusal != nil {
		return ctx, refusal
	}
	return context.WithValue(ctx, callerKey{}, principal{Token: token, secret: secret}), nil
}
