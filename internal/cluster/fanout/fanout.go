// Package fanout puts questions to many groups' leaders, with one call to each node.
//
// A node replies when all of its groups have answered. If some are slow, it replies with the answers that
// it has, and the asker calls again for the rest. So a slow group holds up no other, and nothing is asked twice.
// See journal/calls-by-node.md.
package fanout

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api/topology"
	"prearm/protocol/wire"
)

// Mesh carries calls between nodes.
type Mesh interface {
	Handle(method string, handler func(ctx context.Context, from topology.NodeID, request []byte) ([]byte, error))
	Call(ctx context.Context, to topology.NodeID, method string, request []byte) ([]byte, error)
}

// A Question is for one group's leader. It may arrive twice.
type Question struct {
	Group topology.GroupID
	Body  []byte
}

// An Answer is a leader's, or says why there is none.
type Answer struct {
	Group topology.GroupID
	Body  []byte
	Err   error
}

// Pending is an answer that a leader is working on. Result is called once Done is closed.
type Pending struct {
	Done   <-chan struct{}
	Result func() ([]byte, error)
}

// Ready returns an answer that needs no wait.
func Ready(result func() ([]byte, error)) Pending {
	done := make(chan struct{})
	close(done)
	return Pending{Done: done, Result: result}
}

// Failed returns a refusal. After [multiraft.ErrNotLeader] the question is asked again.
func Failed(err error) Pending { return Ready(func() ([]byte, error) { return nil, err }) }

// Config describes a method.
type Config struct {
	Name string
	Mesh Mesh
	// Leader returns the node that seems to lead a group, if one is within reach.
	Leader func(topology.GroupID) (topology.NodeID, bool)
	// Begin starts to answer a question on this node, and does not wait for the answer.
	Begin func(context.Context, Question) Pending
	// Patience is how long a finished answer waits for the others of its call: from once to twice this.
	Patience time.Duration
}

// A Method is one kind of question. It is safe for concurrent use.
type Method struct {
	cfg        Config
	lastTicket atomic.Uint64

	mu   sync.Mutex
	kept map[claim][]task
}

// New serves a method on this node, and returns the way to ask it.
func New(cfg Config) *Method {
	m := &Method{cfg: cfg, kept: make(map[claim][]task)}
	m.lastTicket.Store(rand.Uint64()) // so that a restarted node claims nothing of its last run's
	cfg.Mesh.Handle(cfg.Name, m.serve)
	return m
}

// What a reply says of each question.
const (
	answered = iota
	notLeader
	refused
)

// A request is a ticket, and then its questions. With none, it claims what is left of that ticket's answers.
func encodeRequest(ticket uint64, questions []Question) []byte {
	size := 8
	for _, q := range questions {
		size += len(q.Body) + 8
	}
	b := wire.Fixed(make([]byte, 0, size), ticket)
	for _, q := range questions {
		b = wire.Bytes(wire.Uint(b, q.Group), q.Body)
	}
	return b
}

func readGroup(r *wire.Reader) topology.GroupID { return topology.GroupID(r.UpTo(math.MaxUint16)) }
