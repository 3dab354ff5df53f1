package uplink

import (
	"bytes"
	"net"
	"time"
)

const (
	// resendDelay is how long TCP takes to resend what a full queue has lost: the least that Linux allows.
	resendDelay = 200 * time.Millisecond
	// A stream has up to maxChunks in the queue each way, as TCP's window would allow.
	maxChunks, maxChunk = 1024, 16 << 10
	// linger is how long a closed stream tries to deliver what was written.
	linger = 5 * time.Second
)

type listener struct {
	net.Listener
	link *Link
}

func (l listener) Accept() (net.Conn, error) { return l.link.newStream(l.Listener.Accept()) }

// A stream is a connection behind a link. The node holds one end of a pipe, and the other end is
// relayed to the network.
type stream struct {
	net.Conn
	network net.Conn
}

func (l *Link) newStream(network net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	near, far := net.Pipe()
	go l.relay(far, network)
	go l.relay(network, far)
	return stream{near, network}, nil
}

func (s stream) LocalAddr() net.Addr  { return s.network.LocalAddr() }
func (s stream) RemoteAddr() net.Addr { return s.network.RemoteAddr() }

func (s stream) Close() error {
	_ = s.network.SetWriteDeadline(time.Now().Add(linger)) // it fails only if the connection has ended
	return s.Conn.Close()
}

type chunk struct {
	data   []byte
	passes time.Time
}

// relay copies one direction of a stream through the queue, and then passes on its end.
func (l *Link) relay(to, from net.Conn) {
	defer to.Close()
	chunks := make(chan chunk, maxChunks)
	go l.collect(from, chunks)
	for c := range chunks {
		l.sleepUntil(c.passes, nil)
		_, _ = to.Write(c.data) // if the receiver has gone, the other direction ends the stream
	}
}

func (l *Link) collect(from net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, maxChunk)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			chunks <- chunk{bytes.Clone(buffer[:n]), l.enqueueBytes(n)}
		}
		if err != nil {
			return
		}
	}
}

// enqueueBytes is enqueue for a part of a stream, which is sent again until the queue has room.
func (l *Link) enqueueBytes(size int) time.Time {
	for {
		if passes, ok := l.enqueue(time.Now(), float64(size)/BytesPerPacket); ok {
			return passes
		}
		time.Sleep(resendDelay)
	}
}
