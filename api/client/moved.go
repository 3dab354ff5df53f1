package client

import (
	"context"
	"net"
	"net/http"
	"sync"

	"prearm/api"
)

// movedTimeout is how long the old address of a node that is said to have moved is tried first.
const movedTimeout = connectTimeout / 2

// A finder dials nodes that have moved. The certificate is still checked against the address that was asked for, so a false hint costs only time.
type finder struct {
	dial  Dialer
	hints sync.Map // from one address to another
}

func (f *finder) find(ctx context.Context, network, address string) (net.Conn, error) {
	hint, moved := f.hints.Load(address)
	if !moved {
		return f.dial(ctx, network, address)
	}
	brief, cancel := context.WithTimeout(ctx, movedTimeout)
	defer cancel()
	if conn, err := f.dial(brief, network, address); err == nil {
		return conn, nil
	}
	return f.dial(ctx, network, hint.(string))
}

func (f *finder) note(address, movedTo string) {
	if movedTo != "" {
		f.hints.Store(address, movedTo)
	}
}

func (c *Client) noteMove(address, movedTo string) {
	if t, ours := c.http.Transport.(*deadlineTransport); ours {
		t.finder.note(address, movedTo)
	}
}

func (f *finder) checkRedirect(next *http.Request, earlier []*http.Request) error {
	f.note(next.URL.Host, next.Response.Header.Get(api.MovedHeader))
	return onlySameRequest(next, earlier)
}
