package apiserver

import (
	"context"
	"errors"
	"net/http"

	"prearm/api"
)

var (
	errGivenUp    = errors.New("the change was not done by its sender's deadline")
	errOtherClock = errors.New("the change's deadline is not by this node's clock, so it was not carried out")
)

type deadlineKey struct{}

// moment reads this node's monotonic clock.
func (s *Server) moment() api.Moment {
	clocks := s.cfg.Clocks()
	return api.Moment{Clock: clocks.Clock, At: clocks.At}
}

// noteDeadline keeps a request's [api.DeadlineHeader], if it has one, for beforeDeadline.
func noteDeadline(ctx context.Context, r *http.Request) (context.Context, error) {
	text := r.Header.Get(api.DeadlineHeader)
	if text == "" {
		return ctx, nil
	}
	deadline, err := api.ParseMoment(text)
	if err != nil {
		return ctx, invalid("%s: %v", api.DeadlineHeader, err)
	}
	return context.WithValue(ctx, deadlineKey{}, deadline), nil
}

// beforeDeadline returns a context that ends at the caller's deadline, or an error if that has passed.
// The caller may since have made other changes, which this one would undo (promise 6).
func (s *Server) beforeDeadline(ctx context.Context) (context.Context, context.CancelFunc, error) {
	deadline, ok := ctx.Value(deadlineKey{}).(api.Moment)
	if !ok {
		return ctx, func() {}, nil
	}
	switch now := s.moment(); {
	case now.Clock != deadline.Clock:
		return nil, nil, errOtherClock
	case now.At >= deadline.At:
		return nil, nil, errGivenUp
	default:
		ctx, cancel := context.WithTimeout(ctx, deadline.At.Sub(now.At))
		return ctx, cancel, nil
	}
}
