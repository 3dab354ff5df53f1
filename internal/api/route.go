package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/internal/fleet"
	"prearm/internal/shard"
	"prearm/internal/unit"
)

const (
	bearer = "token"

	// usualTimeout outlasts an election or two.
	usualTimeout = 10 * time.Second
	longTimeout  = 10 * time.Minute
	maxBody      = 16 << 20
)

// A route is one operation of the API, and who may use it.
type route struct {
	role fleet.Role
	// pattern is a method and a path, as in "GET /v1/events".
	pattern, id, summary string

	timeout time.Duration // usualTimeout if zero; none if negative
	gate    *gate         // if set, entered before the body is read
	media   string        // of an answer that is not JSON
}

// A body is an input or an output that has nothing else.
type body[T any] struct{ Body T }

func reply[T any](value T, err error) (*body[T], error) {
	if err != nil {
		return nil, err
	}
	return &body[T]{value}, nil
}

type callerKey struct{}

// caller returns the token that the request came with.
func caller(ctx context.Context) fleet.Token { return ctx.Value(callerKey{}).(fleet.Token) }

// serve adds a route. There is no other way to, so none lacks a role.
func serve[I, O any](s *Server, r route, handler func(context.Context, *I) (*O, error)) {
	method, path, _ := strings.Cut(r.pattern, " ")
	op := huma.Operation{
		OperationID: r.id, Method: method, Path: path, Summary: r.summary,
		Security:     []map[string][]string{{bearer: {r.role.String()}}},
		MaxBodyBytes: maxBody, BodyReadTimeout: time.Minute,
		Middlewares: huma.Middlewares{s.guard(r)},
	}
	if r.media != "" {
		op.Responses = map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{r.media: {}}}}
	}
	huma.Register(s.api, op, func(ctx context.Context, in *I) (*O, error) {
		out, err := handler(ctx, in)
		if err != nil {
			return nil, problem(err)
		}
		return out, nil
	})
}

func (s *Server) guard(r route) func(huma.Context, func(huma.Context)) {
	if r.timeout == 0 {
		r.timeout = usualTimeout
	}
	return func(h huma.Context, next func(huma.Context)) {
		h.SetHeader("Cache-Control", "no-store")
		token, refusal := s.authorize(h.Header("Authorization"), r.role)
		if refusal != nil {
			if refusal.GetStatus() == http.StatusUnauthorized {
				h.SetHeader("WWW-Authenticate", "Bearer")
			}
			s.refuse(h, refusal)
			return
		}
		ctx := context.WithValue(h.Context(), callerKey{}, token)
		if r.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, r.timeout)
			defer cancel()
		}
		if r.gate != nil {
			if err := r.gate.enter(ctx); err != nil {
				s.refuse(h, problem(err))
				return
			}
			defer r.gate.leave()
		}
		next(huma.WithContext(h, ctx))
	}
}

func (s *Server) refuse(h huma.Context, refusal huma.StatusError) {
	_ = huma.WriteErr(s.api, h, refusal.GetStatus(), refusal.Error()) // fails only if the caller has gone
}

// authorize looks only at this node's charter, so that it needs no quorum.
func (s *Server) authorize(header string, need fleet.Role) (fleet.Token, huma.StatusError) {
	secret, ok := strings.CutPrefix(header, "Bearer ")
	if !ok {
		return fleet.Token{}, huma.Error401Unauthorized("no token: send one as Authorization: Bearer TOKEN")
	}
	charter := s.cfg.Charter()
	if charter == nil {
		return fleet.Token{}, huma.Error503ServiceUnavailable("this node's disk is empty, and it has yet to hear from the others: ask another")
	}
	token, ok := charter.Token(secret)
	if !ok {
		return token, huma.Error401Unauthorized("unknown or revoked token: an administrator can make one with prearm token create")
	}
	if token.Role < need {
		return token, huma.Error403Forbidden(fmt.Sprintf("token %q may only %v: use one that may %v", token.Name, token.Role, need))
	}
	return token, nil
}

// problem gives an error its status. One that is not the caller's doing means
// that some group could not be reached.
func problem(err error) huma.StatusError {
	if status, ok := errors.AsType[huma.StatusError](err); ok {
		return status
	}
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok {
		return huma.NewError(map[fleet.Ground]int{
			fleet.Invalid: http.StatusUnprocessableEntity, fleet.Unknown: http.StatusNotFound, fleet.Conflict: http.StatusConflict,
		}[refusal.Ground], refusal.Reason)
	}
	if errors.Is(err, shard.ErrNotEnrolled) {
		return huma.Error404NotFound(err.Error() + ": check its id, or look it up by name")
	}
	return huma.Error503ServiceUnavailable(err.Error() + "; see prearm status, and try again")
}

func invalid(format string, args ...any) error {
	return huma.Error422UnprocessableEntity(fmt.Sprintf(format, args...))
}

// do has a command committed in the caller's name.
func (s *Server) do(ctx context.Context, c fleet.Command) error {
	return s.cfg.Fleet.Do(ctx, caller(ctx).Name, c)
}

// now is the cluster's time. A node that has heard too few others to know it
// labels its answers by its own clock.
func (s *Server) now() unit.UTC {
	if t := s.cfg.Time(); t != 0 {
		return t
	}
	return unit.FromTime(time.Now())
}

// timeOf keeps "unknown" as the zero time, which JSON leaves out.
func timeOf(t unit.UTC) time.Time {
	if t == 0 {
		return time.Time{}
	}
	return t.Time()
}

// each converts a list. The result is never nil, so JSON never says null.
func each[A, B any](list []A, convert func(A) B) []B {
	converted := make([]B, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}
