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
	want := "bbr"
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, want) != nil {
		want = "reno" // this kernel does not allow it, so the socket must stay as it is
	}
	if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"); err != nil {
		t.Fatal(err)
	}
	rideOutLosses(fd)
	if got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != want {
		t.Errorf("the socket uses %q (%v), want %q", got, err, want)
	}
}
