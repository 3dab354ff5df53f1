package mesh

import (
	"context"
	"crypto/tls"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A node is known by its certificate, so its address is only a hint. One that listens elsewhere says so in its
// pings, and so do those that have found it. A link tries such hosts, at the same port, whenever the
// address itself fails. A false hint costs a dial, since whoever answers must show the node's certificate.

const (
	// maxHints bounds the hosts that are tried at once.
	maxHints        = 4
	recheckInterval = 10 * time.Second
)

// Whereabouts gives the hosts at which some nodes answer, though their addresses name others.
type Whereabouts map[NodeID]netip.Addr

func (w Whereabouts) append(b []byte) []byte {
	return wire.List(b, slices.Sorted(maps.Keys(w)), func(b []byte, id NodeID) []byte { return wire.Bytes(wire.Uint(b, id), w[id].AsSlice()) })
}

func readWhereabouts(r *wire.Reader) (w Whereabouts) {
	for n := r.UpTo(math.MaxUint8); n > 0 && !r.Failed(); n-- {
		id := NodeID(r.UpTo(math.MaxUint16))
		if host, ok := netip.AddrFromSlice(r.Bytes()); ok {
			if w == nil {
				w = Whereabouts{}
			}
			w[id] = host
		}
	}
	return w
}

// whereabouts returns what this node's pings say: where it listens, and where it has found others. The caller holds m.mu.
func (m *Mesh) whereabouts() Whereabouts {
	w := Whereabouts{}
	if m.bound.IsValid() {
		w[m.self] = m.bound
	}
	for id, l := range m.links {
		if host := l.foundAt(); host.IsValid() && l.direct() && len(w) < math.MaxUint8 {
			w[id] = host
		}
	}
	return w
}

// Moved returns the peers that last answered at another host than their addresses name. This node is
// among them if two peers say that they have found it so.
func (m *Mesh) Moved() Whereabouts {
	m.mu.RLock()
	defer m.mu.RUnlock()
	moved := Whereabouts{}
	for id, l := range m.links {
		if host := l.foundAt(); host.IsValid() {
			moved[id] = host
		}
	}
	if said := m.said(m.self); len(said) >= 2 {
		moved[m.self] = said[0]
	}
	return moved
}

// said returns where the peers that are calling say that a node is, with its own word first. The caller holds m.mu.
func (m *Mesh) said(node NodeID) (hosts []netip.Addr) {
	for _, in := range m.inbounds {
		told := in.whereabouts.Load()
		if told == nil || !(*told)[node].IsValid() {
			continue
		}
		switch host := (*told)[node]; {
		case in.peer != node:
			hosts = append(hosts, host)
		case !host.IsUnspecified():
			hosts = slices.Insert(hosts, 0, host)
		default: // it listens on every interface
			if source, err := netip.ParseAddrPort(in.tls.RemoteAddr().String()); err == nil {
				hosts = slices.Insert(hosts, 0, source.Addr().Unmap())
			}
		}
	}
	return hosts
}

// hints returns the other hosts at which the peer may be.
func (l *link) hints() (hosts []netip.Addr) {
	if slices.Contains(l.mesh.routed, l.peer) {
		return nil
	}
	l.mesh.mu.RLock()
	said := l.mesh.said(l.peer)
	l.mesh.mu.RUnlock()
	for _, host := range slices.Insert(said, min(1, len(said)), l.foundAt()) {
		if host.IsValid() && l.at(host) != l.addr && !slices.Contains(hosts, host) && len(hosts) < maxHints {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (l *link) foundAt() netip.Addr {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.found
}

// at returns the peer's address at a host, or as it was given if there is none.
func (l *link) at(host netip.Addr) string {
	if _, port, err := net.SplitHostPort(l.addr); err == nil && host.IsValid() {
		return net.JoinHostPort(host.String(), port)
	}
	return l.addr
}

// find dials the peer's address, and if that fails its hints. Those are read first, so that a peer
// which starts meanwhile is not taken to have moved.
func (l *link) find(ctx context.Context) (*tls.Conn, error) {
	hints := l.hints()
	c, err := l.dial(ctx, netip.Addr{})
	host := netip.Addr{}
	if err != nil {
		if c, host = l.dialHints(ctx, hints); c == nil {
			return nil, err
		}
	}
	l.noteFound(host)
	return c, nil
}

// recheck tries the address of a peer that was found elsewhere, now and then. It may only have been out of order, and the host be one that homes cannot reach.
func (l *link) recheck(ctx context.Context) {
	for clock.Sleep(ctx, recheckInterval) {
		if !l.foundAt().IsValid() || !l.direct() {
			continue
		}
		if c, err := l.dial(ctx, netip.Addr{}); err == nil {
			_ = c.NetConn().Close()
			l.noteFound(netip.Addr{})
		}
	}
}

func (l *link) noteFound(host netip.Addr) {
	l.mu.Lock()
	old := l.found
	l.found = host
	l.mu.Unlock()
	if host != old {
		l.mesh.log.Warn("a peer answers at a new address", "peer", l.peer, "addr", l.at(host))
		l.mesh.onMove()
	}
}

func (l *link) dialHints(ctx context.Context, hints []netip.Addr) (first *tls.Conn, at netip.Addr) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dials sync.WaitGroup
	var once sync.Once
	for _, host := range hints {
		dials.Go(func() {
			c, err := l.dial(ctx, host)
			if err != nil {
				return
			}
			if once.Do(func() { first, at = c, host }); first != c {
				_ = c.NetConn().Close()
			}
			cancel()
		})
	}
	dials.Wait()
	return first, at
}
