package udp

import (
	"cmp"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTrain is the most datagrams that every kernel will cut from one buffer.
const maxTrain = 64

// Trains returns a Conn that takes datagrams of one size, for one loopback address, through the kernel together. They
// are cut apart again before their socket, whose reader sees and pays for each as usual. Its Send reorders a batch, and is for one goroutine.
func Trains(c Conn) Conn { return &trains{socket: c.(*socket)} }

type trains struct {
	*socket
	refused bool
	out     call
	sizes   [maxCall]struct {
		unix.Cmsghdr
		bytes uint16
	}
}

func (t *trains) Send(batch []Packet) {
	if t.refused || len(batch) > maxCall || slices.ContainsFunc(batch, func(p Packet) bool { return !p.Addr.Addr().IsLoopback() }) {
		t.socket.Send(batch)
		return
	}
	slices.SortStableFunc(batch, func(a, b Packet) int {
		return cmp.Or(int(a.Addr.Port())-int(b.Addr.Port()), len(a.Data)-len(b.Data))
	})
	t.socket.Send(batch[t.sendSorted(batch):])
}

// sendSorted returns how many datagrams it has sent.
func (t *trains) sendSorted(batch []Packet) (sent int) {
	const maxBytes = 60_000
	c, count := &t.out, 0
	var lengths [maxCall]int
	for first := 0; first < len(batch); count++ {
		head, end := batch[first], first
		for end < len(batch) && (end == first || end-first < maxTrain && (end-first)*len(head.Data) < maxBytes && len(head.Data) > 0 &&
			batch[end].Addr == head.Addr && len(batch[end].Data) == len(head.Data)) {
			c.set(end, batch[end].Data, 0)
			end++
		}
		header, size := &c.headers[count].Msghdr, &t.sizes[count]
		*header = c.headers[first].Msghdr
		header.Namelen = putAddr(&c.addrs[first], head.Addr)
		header.SetIovlen(end - first)
		size.Level, size.Type, size.bytes = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(len(head.Data))
		size.SetLen(unix.CmsgLen(2))
		header.Control = (*byte)(unsafe.Pointer(size))
		header.SetControllen(unix.CmsgSpace(2))
		lengths[count], first = end-first, end
	}
	t.inUse.RLock()
	defer t.inUse.RUnlock()
	if t.closed.Load() || count == 0 {
		return 0
	}
	done, errno := c.do(unix.SYS_SENDMMSG, t.fds[0].Fd, 0, count)
	t.refused = errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR
	for _, length := range lengths[:done] {
		sent += length
	}
	return sent
}
