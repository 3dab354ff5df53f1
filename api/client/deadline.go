package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"prearm/api"
)

type giveUpKey struct{}

// givingUpIn notes in ctx when the client will stop waiting for an answer to begin.
func givingUpIn(ctx context.Context, timeout time.Duration) context.Context {
	at := time.Now().Add(timeout)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(at) {
		at = deadline
	}
	return context.WithValue(ctx, giveUpKey{}, at)
}

// A deadlineTransport gives each change an [api.DeadlineHeader], by the clock of the node that it goes
// to, and an [api.TurnHeader]. A redirect passes through it again.
type deadlineTransport struct {
	*http.Transport
	finder *finder
	// turn is the last that a node gave.
	turn atomic.Pointer[string]
}

// An unsentError says that a change failed before it was sent.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

func (t *deadlineTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	defer t.watch(r)()
	giveUp, timed := r.Context().Value(giveUpKey{}).(time.Time)
	if r.Method == http.MethodGet || !timed {
		return t.Transport.RoundTrip(r)
	}
	for try := 1; ; try++ {
		stamped, err := t.stamp(r, giveUp, try)
		if err != nil {
			return nil, unsentError{err}
		}
		answer, err := t.Transport.RoundTrip(stamped)
		if err == nil && answer.StatusCode == http.StatusUnprocessableEntity {
			t.turn.Store(nil) // a stolen node may have given one that no other can read
		}
		if err != nil || answer.StatusCode != http.StatusPreconditionFailed || try == api.MaxTurns {
			return answer, err
		}
		_ = discard(answer) // at worst the next try needs a new connection
	}
}

// stamp returns a copy of a change, with its headers as of now.
func (t *deadlineTransport) stamp(r *http.Request, giveUp time.Time, try int) (_ *http.Request, err error) {
	r = r.Clone(r.Context())
	if r.GetBody != nil {
		if r.Body, err = r.GetBody(); err != nil {
			return nil, err
		}
	}
	// A live meter posts every second, and is spared the round trip: an old turn is good until the trace is
	// replaced, and a post is wanted however late. An import, which has a query, is not.
	live := r.Method == http.MethodPost && r.URL.RequestURI() == "/v1/meter"
	if turn := t.turn.Load(); live && turn != nil && try == 1 {
		r.Header.Set(api.TurnHeader, *turn)
		return r, nil
	}
	health, err := t.askHealth(r.Context(), r.URL.Host)
	if err != nil {
		return nil, err
	}
	// Whatever does not give the time is no node, and its answer to the change will say more.
	if deadline, err := api.ParseMoment(health.Get(api.NowHeader)); err == nil {
		// The last twentieth is for the node to commit in, and for clocks that run at different rates.
		deadline.At = deadline.At.Add(time.Until(giveUp) / 20 * 19)
		r.Header.Set(api.DeadlineHeader, deadline.String())
		turn := health.Get(api.TurnHeader)
		r.Header.Set(api.TurnHeader, turn)
		t.turn.Store(&turn)
	}
	return r, nil
}

func (t *deadlineTransport) askHealth(ctx context.Context, node string) (http.Header, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node+"/healthz", nil)
	if err != nil {
		return nil, err
	}
	answer, err := t.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	return answer.Header, discard(answer)
}

// discard reads a short answer to its end, so that the next request can use its connection.
func discard(answer *http.Response) error {
	const longestAnswer = 1 << 10
	defer answer.Body.Close()
	_, err := io.Copy(io.Discard, io.LimitReader(answer.Body, longestAnswer))
	return err
}
