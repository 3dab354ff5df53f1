package mesh

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodesUseBBRWhateverTheSystemsDefault(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	for _, name := range []string{"bbr", "reno"} {
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
			t.Skipf("this kernel does not allow %s: %v", name, err)
		}
	}
	rideOutLosses(fd)
	if got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != "bbr" {
		t.Errorf("the socket uses %q (%v)", got, err)
	}
}
