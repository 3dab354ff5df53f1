package mesh

import "golang.org/x/sys/unix"

// rideOutLosses asks for BBR. In a storm the homes' packets overflow a link's queue, and do not slow down for that. Under
// CUBIC the commits that they wait for would, and the storm would take twice as long: see journal/six-million.md.
func rideOutLosses(fd int) {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
