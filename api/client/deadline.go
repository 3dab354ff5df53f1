package client

import (
	"context"
	"io"
	"net/http"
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
// to. A redirect passes through it again.
type deadlineTransport struct{ *http.Transport }

func (t deadlineTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	// A live meter posts every second, and is spared the round trip. An import, which has a query, is not.
	exempt := r.Method == http.MethodGet || r.Method == http.MethodPost && r.URL.RequestURI() == "/v1/meter"
	giveUp, timed := r.Context().Value(giveUpKey{}).(time.Time)
	if exempt || !timed {
		return t.Transport.RoundTrip(r)
	}
	now, err := t.askTime(r.Context(), r.URL.Host)
	if err != nil {
		return nil, err
	}
	// Whatever does not give the time is no node, and its answer to the change will say more.
	if deadline, err := api.ParseMoment(now); err == nil {
		// The last twentieth is for the node to commit in, and for clocks that run at different rates.
		deadline.At = deadline.At.Add(time.Until(giveUp) / 20 * 19)
		r = r.Clone(r.Context())
		r.Header.Set(api.DeadlineHeader, deadline.String())
	}
	return t.Transport.RoundTrip(r)
}

func (t deadlineTransport) askTime(ctx context.Context, node string) (string, error) {
	const longestAnswer = 1 << 10
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node+"/healthz", nil)
	if err != nil {
		return "", err
	}
	answer, err := t.Transport.RoundTrip(r)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(answer.Body, longestAnswer)) // so that the change can use this connection
	return answer.Header.Get(api.NowHeader), err
}
