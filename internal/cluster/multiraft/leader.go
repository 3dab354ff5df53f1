package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/sys/clock"
	"prearm/protocol/wire"
)

// A route is the way to one group's leader.
type route struct {
	node NodeID // the last known to lead, or Nobody
	term uint64
	live bool // the node answers, and still says so
	// ousted says that it is slow, and the others are to elect another.
	ousted bool

	// ctx ends when another leader is known.
	ctx      context.Context
	replaced context.CancelFunc
}

// route returns a group's route, and creates it if need be. The caller holds h.mu.
func (h *Host) route(id GroupID) *route {
	if h.routes[id] == nil {
		r := &route{}
		r.ctx, r.replaced = context.WithCancel(h.ctx)
		h.routes[id] = r
	}
	return h.routes[id]
}

// reroute follows, for each group, the claim with the highest term among the
// nodes within reach, and wakes the replicas that have none. The caller holds h.mu.
func (h *Host) reroute() {
	layout, best := h.Topology(), make(map[GroupID]route, len(h.routes))
	consider := func(node NodeID, led claims) {
		for id, term := range led {
			if term > best[id].term && layout.Seats(id).Has(node) {
				best[id] = route{node: node, term: term}
			}
		}
	}
	consider(h.self, h.ownClaims())
	for node, p := range h.peers {
		if p.up {
			consider(node, p.claims)
		}
	}
	for id, b := range best {
		if r := h.route(id); r.node != b.node || r.term != b.term {
			r.replaced()
			r.node = b.node
			r.term = b.term
			r.ctx, r.replaced = context.WithCancel(h.ctx)
		}
	}
	for id, r := range h.routes {
		r.live = best[id].term > 0
		r.ousted = r.live && h.ousts(id, r.node, layout.Seats(id))
	}
	for id, rep := range h.replicas {
		if best[id].term == 0 || h.routes[id].ousted {
			signal(rep.elector.leaderLost)
		}
	}
}

func (h *Host) currentRoute(id GroupID) route {
	h.mu.Lock()
	defer h.mu.Unlock()
	return *h.route(id)
}

// Leader returns the node that leads a group, if one is within reach. This node
// need not hold a seat. It is a hint: only a committed entry proves who leads.
func (h *Host) Leader(id GroupID) (NodeID, bool) {
	if r := h.currentRoute(id); r.live {
		return r.node, true
	}
	return topology.Nobody, false
}

// Quorate reports whether a group's leader and a majority of its replicas are
// within reach, so that an answer will come, if slowly.
func (h *Host) Quorate(id GroupID) bool {
	reached := 0
	for _, node := range h.Topology().Seats(id) {
		if node == h.self || h.reaches(node) {
			reached++
		}
	}
	return reached > maxFaults && h.currentRoute(id).live
}

// The first byte of a leader's reply.
const (
	replyDone = iota
	replyNotLeader
	replyRefused
)

// A Refusal is the text of an error that a leader's handler returned.
type Refusal string

func (r Refusal) Error() string { return string(r) }

type askerKey struct{}

// Asker returns the node whose request a handler of [Host.HandleLeader] is serving.
func Asker(ctx context.Context) NodeID {
	node, _ := ctx.Value(askerKey{}).(NodeID)
	return node
}

// HandleLeader serves AskLeader for the groups that this node leads. A request
// may arrive twice. If the handler's error is [ErrNotLeader], it is asked again.
func (h *Host) HandleLeader(method string, handler func(ctx context.Context, id GroupID, req []byte) ([]byte, error)) {
	h.Mesh.Handle("leader."+method, func(ctx context.Context, from NodeID, req []byte) ([]byte, error) {
		r := wire.NewReader(req)
		id, body := readGroup(&r), r.Bytes()
		if err := r.End(); err != nil {
			return nil, err
		}
		rep := h.Replica(id)
		if rep == nil || !rep.awaitLeading(ctx) {
			return []byte{replyNotLeader}, nil
		}
		switch reply, err := handler(context.WithValue(ctx, askerKey{}, from), id, body); {
		case err == nil && len(reply) >= mesh.MaxBody: // the mesh would drop it, and the asker try for ever
			return fmt.Appendf([]byte{replyRefused}, "the answer to %s has %d bytes, and one message holds under %d", method, len(reply), mesh.MaxBody), nil
		case err == nil:
			return slices.Concat([]byte{replyDone}, reply), nil
		case errors.Is(err, ErrNotLeader), ctx.Err() != nil:
			return []byte{replyNotLeader}, nil
		default:
			return append([]byte{replyRefused}, err.Error()...), nil
		}
	})
}

// AskLeader puts a request to a group's leader, wherever it is, and tries until
// ctx ends. It leaves a silent leader as soon as another is known. An error of
// the handler's comes back as a [Refusal].
func (h *Host) AskLeader(ctx context.Context, id GroupID, method string, req []byte) ([]byte, error) {
	body := wire.Bytes(wire.Uint(make([]byte, 0, len(req)+8), id), req)
	for pause := probeInterval / 50; ; pause = min(2*pause, probeInterval/2) {
		reply := h.tryLeader(ctx, id, "leader."+method, body, pause)
		switch {
		case reply != nil && reply[0] == replyDone:
			return reply[1:], nil
		case reply != nil:
			return nil, Refusal(reply[1:])
		case ctx.Err() != nil:
			return nil, fmt.Errorf("no leader of %v answered: %w", id, ctx.Err())
		case h.ctx.Err() != nil:
			return nil, fmt.Errorf("no leader of %v answered: %w", id, errClosed)
		}
	}
}

// tryLeader returns a leader's reply, or nil when it is time to try again.
func (h *Host) tryLeader(ctx context.Context, id GroupID, method string, body []byte, pause time.Duration) []byte {
	r := h.currentRoute(id)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	if r.live {
		rpc.NoteCopy(ctx)
		reply, err := h.Mesh.Call(ctx, r.node, method, body)
		if err == nil && len(reply) > 0 && reply[0] != replyNotLeader {
			return reply
		}
	}
	clock.Sleep(ctx, pause)
	return nil
}
