// Package rawtcp reads and writes sockets without telling Go's scheduler. They never block, so it need not know. If told,
// it wakes its monitor thread, which then polls every 20 µs for as long as any goroutine runs. See journal/fewer-wake-ups.md.
package rawtcp

import "net"

// Listener wraps the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements [net.Listener].
func (l Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(c), nil
}
