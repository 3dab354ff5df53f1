package shardserver

import (
	"context"
	"sync"

	"prearm/api/topology"
	"prearm/internal/cluster/packing"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A courier is the mesh as it carries check-ins. It compresses them, and times their transit.
// A message is a zero, which no packed one begins with, then its sender's cluster time, and its body.
type courier struct {
	server *Server
	local  func(context.Context, topology.NodeID, []byte) ([]byte, error)
}

func (c *courier) Call(ctx context.Context, to topology.NodeID, method string, request []byte) ([]byte, error) {
	if to == c.server.cfg.Mesh.Self() {
		return c.local(ctx, to, request)
	}
	reply, err := c.server.cfg.Mesh.Call(ctx, to, method, c.wrap(request))
	if err != nil {
		return nil, err
	}
	reply, _, err = unwrap(reply)
	return reply, err
}

func (c *courier) Handle(method string, handler func(context.Context, topology.NodeID, []byte) ([]byte, error)) {
	c.local = handler
	c.server.cfg.Mesh.Handle(method, func(ctx context.Context, from topology.NodeID, message []byte) ([]byte, error) {
		request, sent, err := unwrap(message)
		if err != nil {
			return nil, err
		}
		if now := c.server.Time(); sent != 0 && now != 0 {
			c.server.rounds.noteTransit(from, now.Sub(sent), c.server.cfg.Clock.Now())
		}
		reply, err := handler(ctx, from, request)
		return c.wrap(reply), err
	})
}

func (c *courier) wrap(body []byte) []byte {
	room := messageBuffers.Get().(*[]byte)
	defer messageBuffers.Put(room)
	*room = append(wire.Uint(append((*room)[:0], 0), c.server.Time()), body...)
	return packing.Pack(*room)
}

func unwrap(message []byte) (body []byte, sent unit.UTC, err error) {
	if message, err = packing.Unpack(message); err != nil {
		return nil, 0, err
	}
	r := wire.NewReader(message)
	r.UpTo(0)
	sent = unit.UTC(r.Uint())
	body = r.Take(r.Len())
	return body, sent, r.End()
}
