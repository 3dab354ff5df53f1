package door

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type remote struct {
	net.Conn
	from netip.Addr
}

func (r remote) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(r.from, 1)) }

// A port is a guarded server with the fewest places that a node may have.
type port struct {
	Door
	*testing.T
	server http.Server
	// from is where the next connections come from.
	from netip.Addr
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
	conn := tls.Server(remote{raw, p.from}, p.server.TLSConfig)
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

// S70.
func TestOneTokenLeavesASeatForAnother(t *testing.T) {
	p := newPort(t)
	p.flood("stolen")
	closed := p.connect("operator")
	if p.flood(""); closed() {
		t.Error("the operator's connection was closed for room")
	}
}

func TestATokenLosesNoSeatToOneThatWouldThenHaveMore(t *testing.T) {
	p := newPort(t)
	var operators []func() bool
	for range p.seats / 2 {
		operators = append(operators, p.connect("operator"))
	}
	p.flood("stolen")
	if p.flood(""); slices.ContainsFunc(operators, func(closed func() bool) bool { return closed() }) {
		t.Error("the operator's connection was closed for room")
	}
}

// N5. The stranger's connections all come within the operator's handshake.
func TestAFloodPushesOutNoOperatorAtAnotherAddress(t *testing.T) {
	for first, next := range map[string]func(netip.Addr) netip.Addr{
		"192.0.2.9":   func(a netip.Addr) netip.Addr { return a },
		"2001:db8::9": netip.Addr.Next, // one machine can have all the addresses of its network
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPort(t)
			p.from = netip.MustParseAddr("198.51.100.1")
			closed := p.connect("")
			p.from = netip.MustParseAddr(first)
			for range MinOpenFiles {
				p.connect("")
				p.from = next(p.from)
			}
			if closed() {
				t.Errorf("a flood from %s closed the operator's connection", first)
			}
		})
	}
}

// A browser opens six connections, and a proxy any number. Each home opens one.
func TestHomesThatFillTheHallGoBeforeAnOperatorWithManyConnections(t *testing.T) {
	for connections, after := range map[int]time.Duration{6: 0, 200: grace} {
		synctest.Test(t, func(t *testing.T) {
			p := newPort(t)
			p.from = netip.MustParseAddr("10.0.0.1")
			for range p.hallSize {
				p.connect("")
				p.from = p.from.Next()
			}
			time.Sleep(after)
			var operators []func() bool
			for range connections {
				operators = append(operators, p.connect(""))
			}
			if slices.ContainsFunc(operators, func(closed func() bool) bool { return closed() }) {
				t.Errorf("one of the operator's %d connections was closed", connections)
			}
		})
	}
}
