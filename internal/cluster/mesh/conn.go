package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var errSilent = errors.New("it has stopped answering pings")

// A conn carries messages both ways. Sending never blocks: whatever is sent
// while one write is under way goes out together in the next.
type conn struct {
	*decoder
	tls    *tls.Conn
	ctx    context.Context // ends when the conn does, with the reason as its cause
	hangUp context.CancelCauseFunc
	missed atomic.Int32 // ticks since the last frame came
	wake   chan struct{}
	silent chan struct{} // is signalled at each tick beyond replacePings
	slack  func() time.Duration

	mu     sync.Mutex
	buffer []byte     // whole frames
	long   []transfer // too long for the buffer; each gives one part to every write, if the pace allows
	pace   pace
}

func (m *Mesh) newConn(ctx context.Context, c *tls.Conn, peer NodeID) *conn {
	k := &conn{tls: c, slack: func() time.Duration { return m.Slack(peer) }, wake: make(chan struct{}, 1), silent: make(chan struct{}, 1)}
	k.decoder = newDecoder(c, k.hear)
	k.ctx, k.hangUp = context.WithCancelCause(ctx)
	// Closing the TLS connection would first write to a peer that may not be reading.
	context.AfterFunc(k.ctx, func() { _ = c.NetConn().Close() })
	return k
}

// hear sends a receipt for each part that comes, and takes those for its own.
func (c *conn) hear(frame message) {
	c.missed.Store(0)
	switch {
	case frame.isReceipt():
		c.mu.Lock()
		c.pace.noteReceipt(time.Now(), c.slack(), slices.ContainsFunc(c.long, func(t transfer) bool { return t.paced }))
		c.mu.Unlock()
		c.wakeWriter()
	case frame.kind == kindPart:
		c.send(message{kind: kindPart, call: frame.call})
	}
}

// miss counts a tick, and returns how many there have been since the last frame came, beyond the slack.
func (c *conn) miss() int { return int(c.missed.Add(1)) - int(c.slack()/PingInterval) }

// run hands each message that arrives to receive, until the conn ends.
func (c *conn) run(receive func(message) error) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(c.write)
	for {
		m, err := c.next()
		if err == nil {
			err = receive(m)
		}
		if err != nil {
			c.hangUp(err)
			return context.Cause(c.ctx)
		}
	}
}

// send queues m. Its body must not change until it is written or withdrawn.
func (c *conn) send(m message) {
	c.mu.Lock()
	switch {
	case len(m.body) <= maxPart && len(c.buffer) < maxBuffered:
		c.buffer = appendFrame(c.buffer, m)
	case len(c.long) < 2*maxCalls:
		c.long = append(c.long, transfer{m, len(m.body) > maxUnpaced})
	default:
		c.hangUp(errors.New("it has stopped reading"))
	}
	c.mu.Unlock()
	c.wakeWriter()
}

func (c *conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// withdraw drops whatever of a call's message has not been written.
func (c *conn) withdraw(call uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.long = slices.DeleteFunc(c.long, func(t transfer) bool { return t.call == call && !t.isReceipt() })
}

func (c *conn) write() {
	var frames []byte
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.wake:
		}
		// Shards commit together, so other goroutines are about to send too. Letting
		// them run first puts their frames in the same write.
		runtime.Gosched()
		for more := true; more; {
			if frames, more = c.take(frames[:0]); len(frames) == 0 {
				break
			}
			if _, err := c.tls.Write(frames); err != nil {
				c.hangUp(err)
				return
			}
		}
	}
}

// take swaps spare for the frames of the next write.
func (c *conn) take(spare []byte) (frames []byte, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames = c.buffer
	c.buffer = spare
	buffered := len(frames)
	var served []transfer // which go to the back
	c.long = slices.DeleteFunc(c.long, func(t transfer) bool {
		switch {
		case t.paced && c.pace.waits(), len(frames) >= maxBuffered && len(frames) > buffered:
			return false
		case len(t.body) <= maxPart:
			frames = appendFrame(frames, t.message)
		default:
			frames = appendFrame(frames, message{kind: kindPart, call: t.call, body: t.body[:maxPart]})
			t.body = t.body[maxPart:]
			c.pace.noteSent(time.Now())
			served = append(served, t)
		}
		return true
	})
	c.long = append(c.long, served...)
	return frames, len(c.long) > 0
}
