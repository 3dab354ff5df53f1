package ocpp

import (
	"fmt"
	"net"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"
)

// ports are those that the process listens on. Chargers that share one are told apart by their identities.
var ports = struct {
	sync.Mutex
	open map[string]*port
}{open: map[string]*port{}}

type port struct {
	name     string
	listener net.Listener
	server   http.Server
	chargers []*Charger // under the lock of ports
}

// Port returns a name that is the same for all ways to write where the charger is awaited.
func (c Config) Port() string {
	host, number, _ := net.SplitHostPort(c.Listen)
	if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(host, number)
}

// join listens on the charger's port, unless another charger does.
func (c *Charger) join() error {
	ports.Lock()
	defer ports.Unlock()
	if c.port = ports.open[c.config.Port()]; c.port == nil {
		listener, err := net.Listen("tcp", c.config.Listen)
		if err != nil {
			return fmt.Errorf("%w; stop what uses that port, or choose another", err)
		}
		p := &port{name: c.config.Port(), listener: listener}
		if _, number, _ := net.SplitHostPort(p.name); number == "0" { // each such listener gets a port of its own
			p.name = listener.Addr().String()
		}
		p.server = http.Server{Handler: p, ReadTimeout: 10 * time.Second}
		go p.server.Serve(listener) //nolint:errcheck // it returns only on Close
		c.port, ports.open[p.name] = p, p
	}
	c.port.chargers = append(c.port.chargers, c)
	return nil
}

// leave stops listening, unless another charger has the port.
func (c *Charger) leave() error {
	ports.Lock()
	defer ports.Unlock()
	p := c.port
	if !slices.Contains(p.chargers, c) {
		return nil
	}
	if p.chargers = slices.DeleteFunc(p.chargers, func(other *Charger) bool { return other == c }); len(p.chargers) > 0 {
		return nil
	}
	delete(ports.open, p.name)
	err := p.server.Close()
	_ = p.listener.Close() // the server may not have begun to serve it
	return err
}

// ServeHTTP passes a caller to the charger whose identity it gives. Any other may be one of them, set up wrongly, so all note it.
func (p *port) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	identity := path.Base(r.URL.Path)
	ports.Lock()
	chargers := slices.Clone(p.chargers)
	ports.Unlock()
	if i := slices.IndexFunc(chargers, func(c *Charger) bool { return c.config.Identity == identity }); i >= 0 {
		chargers[i].accept(w, r)
		return
	}
	for _, c := range chargers {
		c.noteTurnedAway(r, fmt.Sprintf("gave the identity %.50q", identity))
	}
	http.Error(w, unknownCaller, http.StatusUnauthorized)
}
