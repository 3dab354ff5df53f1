package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListenTCP listens on the real network.
func ListenTCP(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: keepQueueShort}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = fmt.Errorf("%w; stop what uses that port, or choose another", err)
	}
	return listener, err
}

// DialTCP dials on the real network.
func DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: keepQueueShort}
	return dialer.DialContext(ctx, "tcp", addr)
}

// keepQueueShort stops the kernel from taking megabytes of a long message,
// behind which a heartbeat would have to wait. Without it we are only slower.
func keepQueueShort(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 4*maxPart)
	})
}
