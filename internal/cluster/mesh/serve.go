package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

var errRemoved = errors.New("it has been removed")

// A visitor is a peer's connection to this node.
type visitor struct {
	*conn
	mesh *Mesh
	peer NodeID

	callsMu sync.Mutex
	calls   map[uint64]context.CancelFunc // those whose handlers are running
}

func (m *Mesh) accept(listener net.Listener) {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors, most likely
			m.log.Warn("cannot accept a connection", "why", err)
			time.Sleep(maxRedial)
			continue
		}
		select {
		case handshakes <- struct{}{}:
		default:
			m.refused.Add(1)
			_ = raw.Close()
			continue
		}
		m.running.Go(func() {
			v, err := m.identify(tls.Server(raw, m.tls))
			<-handshakes
			if err != nil {
				m.refused.Add(1)
				m.log.Debug("refused a connection", "from", raw.RemoteAddr(), "why", err)
				_ = raw.Close()
				return
			}
			v.serve()
		})
	}
}

// identify admits any node of this cluster that is not known to have been
// removed. One that this node has not heard of is newer than its fleet config.
func (m *Mesh) identify(c *tls.Conn) (*visitor, error) {
	if err := handshake(m.ctx, c); err != nil {
		return nil, err
	}
	cluster, peer, err := holder(c.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	if cluster != m.cluster || peer == m.self {
		return nil, fmt.Errorf("it is node %d of cluster %s", peer, cluster)
	}
	v := &visitor{conn: newConn(m.ctx, c), mesh: m, peer: peer, calls: make(map[uint64]context.CancelFunc)}
	if !m.admit(v) {
		defer v.hangUp(errRemoved)
		// Read its ping first: closing on unread bytes resets, and may lose the word.
		_ = c.SetDeadline(time.Now().Add(handshakeWithin))
		_, _ = v.next()
		_, _ = c.Write(appendFrame(nil, message{kind: kindRemoved}))
		return nil, errRemoved
	}
	return v, nil
}

func (m *Mesh) admit(v *visitor) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.banned[v.peer] {
		return false
	}
	m.visitors[v] = struct{}{}
	if l := m.links[v.peer]; l != nil && !l.reachable() {
		select {
		case l.kick <- struct{}{}:
		default:
		}
	}
	return true
}

func (v *visitor) serve() {
	err := v.run(v.receive)
	v.mesh.log.Debug("a peer's connection ended", "peer", v.peer, "why", err)
	v.mesh.mu.Lock()
	defer v.mesh.mu.Unlock()
	delete(v.mesh.visitors, v)
}

func (v *visitor) receive(m message) error {
	if err := v.ctx.Err(); err != nil {
		return err // a removed node's frames may still be in the TLS buffer
	}
	switch m.kind {
	case kindPing:
		v.send(v.mesh.ping())
		return v.mesh.hear(v.peer, m.body)
	case kindRequest:
		v.begin(m)
	case kindCancel:
		v.callsMu.Lock()
		defer v.callsMu.Unlock()
		if cancel, ok := v.calls[m.call]; ok {
			cancel()
		}
	default:
		return errMalformed
	}
	return nil
}

func (v *visitor) begin(request message) {
	v.callsMu.Lock()
	defer v.callsMu.Unlock()
	if len(v.calls) >= maxCalls {
		v.mesh.busy.Add(1)
		v.answer(request.call, nil, ErrBusy)
		return
	}
	ctx, cancel := context.WithCancel(v.ctx)
	v.calls[request.call] = cancel
	v.mesh.work(func() {
		defer cancel()
		reply, err := v.mesh.dispatch(ctx, v.peer, request.method, request.body)
		v.callsMu.Lock()
		delete(v.calls, request.call)
		v.callsMu.Unlock()
		if ctx.Err() == nil {
			v.answer(request.call, reply, err)
		}
	})
}

func (v *visitor) answer(call uint64, reply []byte, err error) {
	if err == nil {
		err = checkSize(reply)
	}
	if err != nil {
		v.send(message{kind: kindFailure, call: call, body: []byte(err.Error())})
		return
	}
	v.send(message{kind: kindReply, call: call, body: reply})
}

// work runs job on a goroutine of its own: one whose stack has already grown,
// if any is idle.
func (m *Mesh) work(job func()) {
	select {
	case m.jobs <- job:
	default:
		m.running.Go(func() { m.worker(job) })
	}
}

func (m *Mesh) worker(job func()) {
	for {
		job()
		if m.idle.Add(1) > maxIdleWorkers {
			m.idle.Add(-1)
			return
		}
		select {
		case job = <-m.jobs:
			m.idle.Add(-1)
		case <-m.ctx.Done():
			return
		}
	}
}
