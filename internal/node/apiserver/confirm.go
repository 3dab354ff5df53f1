package apiserver

import (
	"context"

	"prearm/api"
	"prearm/internal/core/fleet"
)

func (s *Server) confirm(ctx context.Context, in *body[api.Confirmation]) (*struct{}, error) {
	if len(in.Body.Tokens) == 0 && !in.Body.Roster {
		return nil, invalid("that confirms nothing: name tokens, or the roster")
	}
	return nil, s.do(ctx, fleet.Command{Confirm: &fleet.Confirmation{Tokens: in.Body.Tokens, Roster: in.Body.Roster}})
}
