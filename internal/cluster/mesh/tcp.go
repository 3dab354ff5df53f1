package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"prearm/internal/sys/rawtcp"
)

// ListenTCP listens on the real network.
func ListenTCP(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: tune}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = fmt.Errorf("%w; stop what uses that port, or choose another", err)
	}
	if err != nil {
		return nil, err
	}
	return rawtcp.Listener{Listener: listener}, nil
}

// DialTCP dials on the real network.
func DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: tune}
	c, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return rawtcp.Wrap(c), nil
}

// tune sets the options of a connection between nodes. If the kernel refuses one, we are only slower.
func tune(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// The kernel would otherwise take megabytes of a long message, behind which a heartbeat would have to wait.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 4*maxPart)
		rideOutLosses(int(fd))
	})
}
