package multiraft

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"prearm/internal/cluster/laggard"
	"prearm/internal/sys/clock"
)

var errReset = errors.New("connection reset")

// A message is one leg of a call.
type message struct {
	from, to NodeID
	method   string
	reply    bool
	body     []byte
}

// A network holds back what its rule picks out, as TCP does across a cut, and
// delivers it when the rule changes: even if the sender has given up or died.
type network struct {
	ctx   context.Context
	calls sync.WaitGroup
	// jitter is the most that is added to a message's half millisecond.
	jitter atomic.Int64
	// voteDelay is added to each leg of a call for a vote.
	voteDelay atomic.Int64

	mu      sync.Mutex
	ports   map[NodeID]*port
	held    func(message) bool
	changed chan struct{}
	dropped int // how often all that was held has been lost
}

func (n *network) hold(rule func(message) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held = rule
	close(n.changed)
	n.changed = make(chan struct{})
}

// drop loses what is held back, as when connections time out. It takes effect at the next change of the rule.
func (n *network) drop() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dropped++
}

func (n *network) heal() { n.hold(nil) }

// split holds all traffic between the given nodes and the rest.
func (n *network) split(side ...NodeID) {
	n.hold(func(m message) bool { return among(m.from, side...) != among(m.to, side...) })
}

func (n *network) carry(m message) bool {
	if m.method == methodVote {
		time.Sleep(time.Duration(n.voteDelay.Load()))
	}
	for since := -1; ; {
		n.mu.Lock()
		held, changed, dropped := n.held, n.changed, n.dropped
		n.mu.Unlock()
		if since >= 0 && since != dropped {
			return false
		}
		since = dropped
		if held == nil || !held(m) {
			return clock.Sleep(n.ctx, 500*time.Microsecond+time.Duration(float64(n.jitter.Load())*math.Pow(rand.Float64(), 4)))
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return false
		}
	}
}

func (n *network) port(id NodeID) *port {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ports[id]
}

type handler = func(context.Context, NodeID, []byte) ([]byte, error)

// A port is one process's Mesh.
type port struct {
	net       *network
	id        NodeID
	alive     context.Context
	die       context.CancelFunc
	handlers  map[string]handler
	onReset   func(NodeID)
	unplugged atomic.Bool
}

func (n *network) newPort(id NodeID) *port {
	p := &port{net: n, id: id, handlers: map[string]handler{}}
	p.alive, p.die = context.WithCancel(n.ctx)
	return p
}

func (p *port) listen() {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	p.net.ports[p.id] = p
}

func (p *port) Self() NodeID                    { return p.id }
func (p *port) Handle(method string, h handler) { p.handlers[method] = h }
func (p *port) OnReset(f func(NodeID))          { p.onReset = f }

// Lag sees no slow link: those are played on a real mesh, in package virtual.
func (p *port) Lag(to NodeID) laggard.Link {
	peer := p.net.port(to)
	return laggard.Link{Heard: peer != nil && peer.alive.Err() == nil}
}

func (p *port) Call(ctx context.Context, to NodeID, method string, req []byte) ([]byte, error) {
	peer := p.net.port(to)
	if peer == nil || p.alive.Err() != nil || p.unplugged.Load() || peer.unplugged.Load() {
		return nil, errReset
	}
	if to == p.id {
		return p.handlers[method](ctx, to, req)
	}
	var reply []byte
	err, done, req := errReset, make(chan struct{}), bytes.Clone(req)
	p.net.calls.Go(func() {
		if !p.net.carry(message{p.id, to, method, false, req}) {
			return
		}
		if peer.alive.Err() == nil {
			reply, err = peer.handlers[method](peer.alive, p.id, req)
		}
		if peer.alive.Err() != nil {
			reply, err = nil, errReset
		}
		if p.net.carry(message{to, p.id, method, true, reply}) && p.alive.Err() == nil {
			close(done)
		}
	})
	select {
	case <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
