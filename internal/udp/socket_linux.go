package udp

import (
	"encoding/binary"
	"errors"

	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCall is the most datagrams in one system call. The calls do not block and
// keep their processor, so each must be short.
const maxCall = 128

// A socket is kept away from Go's network poller, which would wake a thread
// for every datagram whether or not anyone was waiting for it, and let only one
// goroutine send at a time. journal/calm.md has the measurements.
type socket struct {
	fd     int
	local  netip.AddrPort
	in     call
	closed atomic.Bool
	inUse  sync.RWMutex // keeps the descriptor from being reused under a call
}

// A call is the arguments of recvmmsg or sendmmsg.
type call struct {
	headers [maxCall]struct {
		unix.Msghdr
		size uint32
	}
	data  [maxCall]unix.Iovec
	addrs [maxCall]unix.RawSockaddrInet6
}

var calls = sync.Pool{New: func() any { return new(call) }}

// adopt takes over c's descriptor, and closes c.
func adopt(c *net.UDPConn) (Conn, error) {
	defer c.Close()
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{local: c.LocalAddr().(*net.UDPAddr).AddrPort()}
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return s, errors.Join(err, dupErr)
}

func (s *socket) LocalAddr() netip.AddrPort { return s.local }

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	_ = unix.Shutdown(s.fd, unix.SHUT_RDWR) // wakes a poll, though it reports ENOTCONN
	s.inUse.Lock()
	defer s.inUse.Unlock()
	return unix.Close(s.fd)
}

func (s *socket) Receive(batch []Packet, wait time.Duration) (int, error) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return 0, net.ErrClosed
	}
	batch = batch[:min(len(batch), maxCall)]
	for i, p := range batch {
		s.in.set(i, p.Data[:cap(p.Data)], unix.SizeofSockaddrInet6)
	}
	n, errno := s.in.do(unix.SYS_RECVMMSG, s.fd, len(batch))
	if errno == unix.EAGAIN && wait > 0 {
		s.poll(unix.POLLIN, wait)
		n, errno = s.in.do(unix.SYS_RECVMMSG, s.fd, len(batch))
	}
	if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
		return 0, os.NewSyscallError("recvmmsg", errno)
	}
	for i := range batch[:n] {
		batch[i] = Packet{Data: batch[i].Data[:s.in.headers[i].size], Addr: addrOf(&s.in.addrs[i])}
	}
	return n, nil
}

func (s *socket) Send(batch []Packet) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	c := calls.Get().(*call)
	defer calls.Put(c)
	for len(batch) > 0 && !s.closed.Load() {
		size := min(len(batch), maxCall)
		for i, p := range batch[:size] {
			c.set(i, p.Data, putAddr(&c.addrs[i], p.Addr))
		}
		n, errno := c.do(unix.SYS_SENDMMSG, s.fd, size)
		switch {
		case errno == unix.EAGAIN:
			s.poll(unix.POLLOUT, time.Second)
		case errno != unix.EINTR:
			batch = batch[max(n, 1):]
		}
	}
}

func (s *socket) poll(event int16, wait time.Duration) {
	timeout := unix.NsecToTimespec(int64(wait))
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(s.fd), Events: event}}, &timeout, nil) // the call that follows tells
}

func (c *call) set(i int, data []byte, addrSize uint32) {
	c.data[i].Base = unsafe.SliceData(data)
	c.data[i].SetLen(len(data))
	c.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&c.addrs[i])), Namelen: addrSize, Iov: &c.data[i], Iovlen: 1}
}

func (c *call) do(trap uintptr, fd, n int) (int, unix.Errno) {
	done, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&c.headers)), uintptr(n), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(done), 0
}

func addrOf(raw *unix.RawSockaddrInet6) netip.AddrPort {
	addr := netip.AddrFrom16(raw.Addr).Unmap()
	if raw.Family == unix.AF_INET {
		addr = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	}
	return netip.AddrPortFrom(addr, swap(raw.Port))
}

// putAddr returns the size of the address. Linux takes an IPv4 one on an IPv6 socket.
func putAddr(raw *unix.RawSockaddrInet6, to netip.AddrPort) uint32 {
	if addr := to.Addr().Unmap(); addr.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swap(to.Port()), Addr: addr.As4()}
		return unix.SizeofSockaddrInet4
	}
	*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: swap(to.Port()), Addr: to.Addr().As16()}
	return unix.SizeofSockaddrInet6
}

// swap converts a port to or from the network's byte order.
func swap(port uint16) uint16 {
	var b [2]byte
	binary.NativeEndian.PutUint16(b[:], port)
	return binary.BigEndian.Uint16(b[:])
}
