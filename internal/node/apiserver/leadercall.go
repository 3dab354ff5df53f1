package apiserver

import (
	"context"
	"errors"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api/topology"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/directive"
	"prearm/internal/core/fleet"
)

// A request that changes the roster runs on the fleet group's leader. Its log takes orders
// only from that node, which itself checks the caller's token, applies the limits and writes the
// audit log. So a stolen node can do no more than any token that it has.
var (
	enrolmentCall  = rpc.LeaderCBOR[relayed[enrolmentRequest], []admitted, *huma.ErrorModel]("api.enrol")
	suspensionCall = rpc.LeaderJSON[relayed[directive.Suspension], *struct{}, *huma.ErrorModel]("api.suspend")
)

// A relayed is a request on its way to the leader, with the secret of the caller's token, the turn that it had seen and the change's name.
type relayed[In any] struct {
	Secret string
	After  fleet.Turn
	Change string
	Input  In
}

type relayCall[In, Out any] = rpc.LeaderCall[relayed[In], Out, *huma.ErrorModel]

// onLeader runs a request on the leader: here, or by the call if that is another node. The holder of
// the authority has already been redirected there.
func onLeader[In, Out any](ctx context.Context, s *Server, call relayCall[In, Out], run func(context.Context, In) (Out, error), in In) (Out, error) {
	ctx, cancel, err := s.beforeDeadline(ctx)
	if err != nil {
		return *new(Out), err
	}
	defer cancel()
	who := caller(ctx)
	if who.Role == fleet.Authority || s.cfg.Fleet.Leader() == s.cfg.Self {
		return run(ctx, in)
	}
	turn, _ := turnOf(ctx)
	ctx, copies := rpc.CountCopies(ctx)
	out, err := call.Ask(ctx, s.cfg.Leaders, topology.Fleet, relayed[In]{who.secret, turn, changeOf(ctx), in})
	if err != nil && copies.Load() > 1 {
		// The refusal of a later copy does not show that nothing changed, so it is no 4xx.
		return out, fmt.Errorf("the leader may have carried this out, though a repeat of it ended with: %s", err.Error())
	}
	return out, err
}

// HandleRelayed has the server run the requests that other nodes relay to it.
func (s *Server) HandleRelayed() {
	s.settler.Serve()
	straysJob.Handle(s.settler, s.findStrays)
	handleRelayed(s, enrolmentCall, s.admit, fleet.Customers, s.relayedEnrolments)
	handleRelayed(s, suspensionCall, s.orderSuspension, fleet.Operate, nil)
	handleRelayed(s, editCall, s.editDevices, fleet.Customers, nil)
	signInCall.Handle(s.cfg.Leaders, s.redeem)
}

// handleRelayed checks the token itself, and does not trust the node that relays. The gate may be nil.
func handleRelayed[In, Out any](s *Server, call relayCall[In, Out], run func(context.Context, In) (Out, error), need fleet.Role, gate *gate) {
	s.cfg.Leaders.HandleLeader(call.Method.Name, func(ctx context.Context, _ topology.GroupID, request []byte) ([]byte, error) {
		if len(request) > 2*maxBody {
			return nil, errors.New("the relayed request is too long")
		}
		ctx, cancel := context.WithTimeout(ctx, enrolmentTimeout)
		defer cancel()
		if gate != nil {
			leave, err := gate.enter(ctx)
			if err != nil {
				return nil, err
			}
			defer leave()
		}
		return call.Serve(request, func(r relayed[In]) (out Out, err error) {
			ctx, err := s.asBearer(ctx, r.Secret, need)
			if err == nil {
				out, err = run(withChange(withTurn(ctx, r.After), r.Change), r.Input)
			}
			if err != nil {
				return out, problem(err)
			}
			return out, nil
		})
	})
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
