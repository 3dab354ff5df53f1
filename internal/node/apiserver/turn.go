package apiserver

import (
	"context"
	"fmt"
	"net/http"

	"prearm/api"
	"prearm/internal/core/fleet"
)

const turnFormat = "%d %d"

type turnKey struct{}

func withTurn(ctx context.Context, turn fleet.Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, turn)
}

// turnOf returns the turn that the caller had seen.
func turnOf(ctx context.Context) (turn fleet.Turn, given bool) {
	turn, given = ctx.Value(turnKey{}).(fleet.Turn)
	return turn, given
}

func (s *Server) turnHeader() string {
	turn := s.cfg.Fleet.Turn()
	return fmt.Sprintf(turnFormat, turn.Epoch, turn.Number)
}

// noteTurn keeps a request's [api.TurnHeader], if it has one.
func noteTurn(ctx context.Context, r *http.Request) (context.Context, error) {
	text := r.Header.Get(api.TurnHeader)
	if text == "" {
		return ctx, nil
	}
	var turn fleet.Turn
	if _, err := fmt.Sscanf(text, turnFormat+"\n", &turn.Epoch, &turn.Number); err != nil {
		return ctx, invalid("%s: %q is not what GET /healthz gave", api.TurnHeader, text)
	}
	return withTurn(ctx, turn), nil
}

// inTurn runs a request at the turn that its caller gave. If it is overtaken, only the caller knows whether it is
// still wanted. For one that gave no turn, this node stands in for as long as that caller seems to be waiting.
func inTurn[O any](ctx context.Context, s *Server, run func(context.Context) (O, error)) (O, error) {
	turn, given := turnOf(ctx)
	for try := 1; ; try++ {
		if !given {
			turn = s.cfg.Fleet.Turn()
		}
		out, err := run(withTurn(ctx, turn))
		if err == nil || problem(err).GetStatus() != http.StatusPreconditionFailed {
			return out, err
		}
		if err := s.cfg.Fleet.LearnTurn(ctx); err != nil {
			return out, err
		}
		if given || try == api.MaxTurns {
			return out, err
		}
	}
}
