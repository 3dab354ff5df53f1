package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"prearm/internal/sys/clock"
)

// When a link breaks, its connection takes a detour through a node that reaches both ends. That node only
// copies bytes. The two ends still speak TLS to each other, so it can neither read a call nor forge one.

const (
	// directInterval is how often a link that is on a detour tries the direct way.
	directInterval = 2 * time.Second
	// lullTimeout is how long it then waits for a moment with no call in flight.
	lullTimeout = 5 * time.Second
	// maxDetours bounds the connections that one node carries for others; more are hung up on.
	maxDetours = 1024
)

var (
	errNoDetour = errors.New("no node reaches both ends")
	errDirect   = errors.New("the direct way works again")
)

type originKey struct{}

// DetourFrom returns the node for which [Config.Dial] is called, if that is not this one.
func DetourFrom(ctx context.Context) (NodeID, bool) {
	origin, ok := ctx.Value(originKey{}).(NodeID)
	return origin, ok
}

// unreached returns the peers to which this node has no direct way. Its pings carry them. The caller holds m.mu.
func (m *Mesh) unreached() (peers []NodeID) {
	for id, l := range m.links {
		if !l.direct() {
			peers = append(peers, id)
		}
	}
	slices.Sort(peers)
	return peers
}

func (l *link) direct() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up && !l.detour
}

// leadsTo reports whether the peer is reached directly, and says that it reaches another so.
func (l *link) leadsTo(other NodeID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up && !l.detour && l.peer != other && !slices.Contains(l.lacks, other)
}

// nextWay returns, in turn, the links that lead to the peer, or nil if none does.
func (l *link) nextWay() *link {
	l.mesh.mu.RLock()
	ways := slices.SortedFunc(maps.Values(l.mesh.links), func(a, b *link) int { return int(a.peer) - int(b.peer) })
	l.mesh.mu.RUnlock()
	if ways = slices.DeleteFunc(ways, func(via *link) bool { return !via.leadsTo(l.peer) }); len(ways) == 0 {
		return nil
	}
	l.detours++
	return ways[(l.detours+int(l.peer)+int(l.mesh.self))%len(ways)]
}

func (l *link) dialDetour(ctx context.Context, via *link) (*tls.Conn, error) {
	if via == nil || !via.leadsTo(l.peer) {
		return nil, errNoDetour
	}
	outer, err := via.dial(ctx, via.foundAt())
	if err != nil {
		return nil, err
	}
	if _, err := outer.Write(appendFrame(nil, message{kind: kindDetour, call: uint64(l.peer)})); err != nil {
		_ = outer.NetConn().Close()
		return nil, err
	}
	inner, err := l.secure(ctx, tunnel{outer})
	if err == nil {
		l.mesh.log.Warn("the link to a peer is broken, so calls go through another", "peer", l.peer, "via", via.peer)
	}
	return inner, err
}

// A tunnel closes without first writing to a peer that may not be reading.
type tunnel struct{ *tls.Conn }

func (t tunnel) Close() error { return t.NetConn().Close() }

// A way is a new connection to the peer.
type way struct {
	*tls.Conn
	detour bool
}

// awaitBetter ends a connection that is silent or takes a detour, and returns the one that is to replace it. It returns none if c ends first.
// A silent one is kept until then. If a full link is the cause, its answers will come, and no handshake would get through.
func (l *link) awaitBetter(c *conn, detour bool) way {
	var tryDirect <-chan time.Time
	for {
		if detour {
			tryDirect = time.After(directInterval)
		}
		select {
		case <-c.ctx.Done():
			return way{}
		case <-c.silent:
			next, err := l.dialAnyWay(c.ctx)
			if err == nil && c.missed.Load() > replacePings {
				c.hangUp(errSilent)
				return next
			} else if err == nil {
				_ = next.NetConn().Close() // nothing was sent on it
			}
		case <-tryDirect:
			if direct, err := l.find(c.ctx); err == nil {
				l.awaitLull(c.ctx)
				c.hangUp(errDirect)
				return way{Conn: direct}
			}
		}
	}
}

// dialAnyWay tries a detour first, since a direct dial would most likely be met by the same silence.
func (l *link) dialAnyWay(ctx context.Context) (way, error) {
	if secured, err := l.dialDetour(ctx, l.nextWay()); err == nil {
		return way{secured, true}, nil
	}
	direct, err := l.find(ctx)
	return way{Conn: direct}, err
}

func (l *link) awaitLull(ctx context.Context) {
	lull, cancel := context.WithTimeout(ctx, lullTimeout)
	defer cancel()
	for l.inUse() && clock.Sleep(lull, minRedialDelay) {
	}
}

func (l *link) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) > 0
}

// carry joins the caller to another member, until either hangs up or falls silent.
func (in *inbound) carry(to NodeID) error {
	m, l := in.mesh, in.mesh.link(to)
	defer m.carried.Add(-1)
	if m.carried.Add(1) > maxDetours || l == nil {
		m.refused.Add(1)
		return errNoDetour
	}
	dialling, cancel := context.WithTimeout(context.WithValue(in.ctx, originKey{}, in.peer), dialTimeout)
	defer cancel()
	onward, err := m.dial(dialling, l.at(l.foundAt()))
	if err != nil {
		return err
	}
	context.AfterFunc(in.ctx, func() { _ = onward.Close() })
	m.running.Go(func() {
		_, _ = io.Copy(in.tls, onward)
		in.hangUp(net.ErrClosed)
	})
	_, _ = io.Copy(onward, io.TeeReader(in.tls, signOfLife{in.conn}))
	return net.ErrClosed
}

// A signOfLife takes whatever is written to it as heard on a connection.
type signOfLife struct{ of *conn }

func (s signOfLife) Write(b []byte) (int, error) {
	s.of.missed.Store(0)
	return len(b), nil
}

// Detours counts the peers that this node reaches only through another.
func (m *Mesh) Detours() (count int) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, l := range m.links {
		if l.reachable() && !l.direct() {
			count++
		}
	}
	return count
}
