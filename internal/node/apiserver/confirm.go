package apiserver

import (
	"context"

	"prearm/api"
	"prearm/internal/core/fleet"
)

func (s *Server) confirm(ctx context.Context, in *body[api.Confirmation]) (*struct{}, error) {
	c := fleet.Confirmation{Tokens: in.Body.Tokens, Roster: in.Body.Roster}
	if end := in.Body.PlansEnd; end != nil {
		c.PlansEnd = &fleet.PlansEnd{Epoch: end.Epoch, Within: end.Within.Duration()}
	} else if len(c.Tokens) == 0 && !c.Roster {
		return nil, invalid("that confirms nothing: name tokens, the roster, or when plans end")
	}
	return nil, s.do(ctx, fleet.Command{Change: &c})
}
