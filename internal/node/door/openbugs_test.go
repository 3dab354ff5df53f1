package door

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// A port is a guarded server with the fewest places that a node may have.
type port struct {
	Door
	*testing.T
	server http.Server
}

func newPort(t *testing.T) *port {
	p := &port{T: t, server: http.Server{TLSConfig: new(tls.Config)}}
	if err := p.Guard(&p.server, MinOpenFiles); err != nil {
		t.Fatal(err)
	}
	return p
}

// connect opens a connection that shows a token, unless that is empty. It returns a way to tell whether the port has closed it.
func (p *port) connect(token string) (closed func() bool) {
	raw, _ := net.Pipe()
	conn := tls.Server(raw, p.server.TLSConfig)
	p.server.ConnState(conn, http.StateNew)
	if token != "" {
		p.Seat(httptest.NewRequestWithContext(p.server.ConnContext(p.Context(), conn), http.MethodGet, "/", nil), token, func() bool { return false })
	}
	return func() bool { return raw.SetDeadline(time.Time{}) != nil }
}

func (p *port) flood(token string) {
	for range MinOpenFiles {
		p.connect(token)
	}
}

// Line 370: a connection that has shown a token is never closed to make room.
func TestOneTokenLeavesASeatForAnother(t *testing.T) {
	if known.Bug(t, "S70", "was closed for room") {
		return
	}
	p := newPort(t)
	p.flood("stolen")
	closed := p.connect("operator")
	if p.flood(""); closed() {
		t.Error("the operator's connection was closed for room")
	}
}

// Line 370. The stranger's connections all come within the operator's handshake.
func TestAStrangerPushesOutNoOperatorWhoHasYetToShowAToken(t *testing.T) {
	if known.Bug(t, "N5", "was closed for room") {
		return
	}
	p := newPort(t)
	closed := p.connect("")
	if p.flood(""); closed() {
		t.Error("the operator's connection was closed for room")
	}
}
