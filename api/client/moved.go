package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"

	"prearm/api"
)

// movedTimeout is how long the old address of a node that is said to have moved is tried first.
const movedTimeout = connectTimeout / 2

var errHandshakeTimeout = errors.New("TLS handshake timeout")

// A finder dials nodes that have moved. The certificate is still checked against the address that was asked for, so a false hint costs only time.
type finder struct {
	dial  Dialer
	tls   *tls.Config
	hints sync.Map // from one address to another
}

// find tries the hint whatever is wrong at the address, which may have passed to another node.
func (f *finder) find(ctx context.Context, network, address string) (net.Conn, error) {
	connect := func(dialling context.Context, place string) (net.Conn, error) {
		raw, err := f.dial(dialling, network, place)
		if err != nil {
			return nil, err
		}
		return f.secure(ctx, raw, address)
	}
	hint, moved := f.hints.Load(address)
	if !moved {
		return connect(ctx, address)
	}
	brief, cancel := context.WithTimeout(ctx, movedTimeout)
	defer cancel()
	if conn, err := connect(brief, address); err == nil {
		return conn, nil
	}
	return connect(ctx, hint.(string))
}

// secure closes a connection unless its other end has the certificate for an address.
func (f *finder) secure(ctx context.Context, raw net.Conn, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address) // the transport has joined them
	config := f.tls.Clone()
	config.ServerName = cmp.Or(config.ServerName, host)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		if errors.Is(err, context.DeadlineExceeded) {
			err = errHandshakeTimeout // which a caller must not take for its own deadline
		}
		return nil, err
	}
	return conn, nil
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

func (c *Client) forgetMove(address string) {
	if t, ours := c.http.Transport.(*deadlineTransport); ours {
		t.finder.hints.Delete(address)
	}
}

func (f *finder) checkRedirect(next *http.Request, earlier []*http.Request) error {
	f.note(next.URL.Host, next.Response.Header.Get(api.MovedHeader))
	return onlySameRequest(next, earlier)
}
