package udp

import (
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
	order   []uint64
	sorted  []Packet
	out     call
	sizes   [maxCall]struct {
		unix.Cmsghdr
		bytes uint16
	}
}

func (t *trains) Send(batch []Packet) {
	if t.refused || slices.ContainsFunc(batch, func(p Packet) bool { return !p.Addr.Addr().IsLoopback() }) {
		t.socket.Send(batch)
		return
	}
	t.order, t.sorted = t.order[:0], t.sorted[:0]
	for i, p := range batch { // by port, and then longest first; numbers sort far quicker than packets
		t.order = append(t.order, uint64(p.Addr.Port())<<48|uint64(^uint16(len(p.Data)))<<32|uint64(i))
	}
	slices.Sort(t.order)
	for _, place := range t.order {
		t.sorted = append(t.sorted, batch[uint32(place)])
	}
	for packets := range slices.Chunk(t.sorted, maxCall) {
		t.socket.Send(packets[t.sendSorted(packets):])
	}
}

// trainLength returns how many datagrams from the front can go as one train. Only its last may be shorter.
func trainLength(batch []Packet) int {
	const maxBytes = 60_000
	head, n := batch[0], 1
	for n < min(len(batch), maxTrain) && (n+1)*len(head.Data) <= maxBytes && len(batch[n-1].Data) == len(head.Data) &&
		batch[n].Addr == head.Addr && len(batch[n].Data) > 0 && len(batch[n].Data) <= len(head.Data) {
		n++
	}
	return n
}

// sendSorted returns how many datagrams it has sent.
func (t *trains) sendSorted(batch []Packet) (sent int) {
	c, count := &t.out, 0
	var lengths [maxCall]int
	for first := 0; first < len(batch); count++ {
		head, end := batch[first], first+trainLength(batch[first:])
		for i := first; i < end; i++ {
			c.set(i, batch[i].Data, 0)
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
