package apiserver

import (
	"context"

	"prearm/api"
	"prearm/internal/core/annals"
	"prearm/internal/core/fleet"
	"prearm/protocol/unit"
)

func (s *Server) confirm(ctx context.Context, in *body[api.Confirmation]) (*struct{}, error) {
	c := fleet.Confirmation{Tokens: in.Body.Tokens, Roster: in.Body.Roster}
	for _, m := range in.Body.Moves {
		move := annals.Move{Devices: m.Devices, Leg: annals.Leg{Region: m.Region, At: unit.FromTime(m.Time), Dated: m.Arrived}}
		if !m.Again.IsZero() {
			move.Again = unit.FromTime(m.Again)
		}
		c.Moves = append(c.Moves, move)
	}
	for _, at := range in.Body.Recoveries {
		c.Recoveries = append(c.Recoveries, unit.FromTime(at))
	}
	if end := in.Body.PlansEnd; end != nil {
		c.PlansEnd = &fleet.PlansEnd{Epoch: end.Epoch, Within: end.Within.Duration()}
	} else if len(c.Tokens)+len(c.Moves)+len(c.Recoveries) == 0 && !c.Roster {
		return nil, invalid("that confirms nothing: name tokens, the roster, moves, or when plans end")
	}
	return nil, s.do(ctx, fleet.Command{Change: &c})
}
