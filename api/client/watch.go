package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// A node that loses power breaks no connection, so a slow answer looks the same as none. While it waits,
// the client therefore asks for the node's health, which a running node gives at once.
const (
	watchInterval = 2 * time.Second
	watchTimeout  = 4 * time.Second
)

type watchKey struct{}

// watched has a request given up, through cancel, once the node that it waits on falls silent. To go
// on then is as safe as after a broken connection: see [api.TurnHeader] and [api.ChangeHeader].
func watched(ctx context.Context, cancel context.CancelCauseFunc) context.Context {
	return context.WithValue(ctx, watchKey{}, cancel)
}

// watch follows the node that a request goes to, until stop is called.
func (t *deadlineTransport) watch(r *http.Request) (stop func()) {
	giveUp, ok := r.Context().Value(watchKey{}).(context.CancelCauseFunc)
	if !ok {
		return func() {}
	}
	ctx, stop := context.WithCancel(r.Context())
	node := r.URL.Host
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(watchInterval):
			}
			asking, cancel := context.WithTimeout(ctx, watchTimeout)
			_, err := t.askHealth(asking, node)
			cancel()
			if err != nil && ctx.Err() == nil {
				giveUp(fmt.Errorf("%s stopped answering: %s", node, err.Error())) // not wrapped: a failed dial would pass for a request never sent
			}
		}
	}()
	return stop
}
