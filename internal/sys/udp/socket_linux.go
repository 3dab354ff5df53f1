package udp

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCall is the most datagrams in one system call. The calls are raw, so Go's scheduler cannot use
// the thread's processor meanwhile, and each must be short.
const maxCall = 128

// A socket is kept away from Go's network poller, which would wake a thread
// for every datagram whether or not anyone was waiting for it, and let only one
// goroutine send at a time. journal/calm.md has the measurements.
type socket struct {
	fds    []unix.PollFd // all on one port
	local  netip.AddrPort
	closed atomic.Bool
	inUse  sync.RWMutex  // keeps the descriptors from being reused under a call
	sends  atomic.Uint32 // spreads senders over the sockets

	// locals is nil unless a server listens on every address.
	locals *locals

	in   call
	turn int // the next to be read
}

// A call is the arguments of recvmmsg or sendmmsg.
type call struct {
	headers [maxCall]struct {
		unix.Msghdr
		size uint32
	}
	data  [maxCall]unix.Iovec
	addrs [maxCall]unix.RawSockaddrInet6
	infos [maxCall]packetInfo
}

var calls = sync.Pool{New: func() any { return new(call) }}

// adopt takes over first's descriptor, and binds more to its port. The first was
// bound without SO_REUSEPORT, so a port that another process has is still refused.
func adopt(first *net.UDPConn, sockets int) (Conn, error) {
	s := &socket{local: first.LocalAddr().(*net.UDPAddr).AddrPort()}
	if sockets > 1 && s.local.Addr().IsUnspecified() {
		s.locals = new(locals)
	}
	err := s.take(first)
	if err == nil && sockets > 1 {
		err = sharePort(uintptr(s.fds[0].Fd))
	}
	sharing := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return control(raw, sharePort) }}
	for err == nil && len(s.fds) < sockets {
		var next net.PacketConn
		if next, err = sharing.ListenPacket(context.Background(), "udp", s.local.String()); err == nil {
			err = s.take(next.(*net.UDPConn))
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *socket) take(c *net.UDPConn) error {
	defer c.Close()
	enlarge(c)
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return control(raw, func(fd uintptr) error {
		own, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			s.fds = append(s.fds, unix.PollFd{Fd: int32(own), Events: unix.POLLIN})
		}
		if err == nil && s.locals != nil {
			err = askForLocals(fd, s.local.Addr().Is4())
		}
		return err
	})
}

func control(raw syscall.RawConn, f func(fd uintptr) error) (err error) {
	failed := raw.Control(func(fd uintptr) { err = f(fd) })
	return errors.Join(failed, err)
}

func sharePort(fd uintptr) error {
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func (s *socket) LocalAddr() netip.AddrPort { return s.local }

func (s *socket) Close() (err error) {
	if s.closed.Swap(true) {
		return net.ErrClosed
	}
	for i := range s.fds {
		_ = unix.Shutdown(int(s.fds[i].Fd), unix.SHUT_RDWR) // wakes a poll, though it reports ENOTCONN
	}
	s.inUse.Lock()
	defer s.inUse.Unlock()
	for i := range s.fds {
		err = errors.Join(err, unix.Close(int(s.fds[i].Fd)))
	}
	return err
}

func (s *socket) Receive(batch []Packet, wait time.Duration) (int, error) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return 0, net.ErrClosed
	}
	n, err := s.drain(batch)
	if n == 0 && err == nil && wait > 0 {
		poll(s.fds, wait)
		return s.drain(batch)
	}
	return n, err
}

// drain reads the sockets in turn until the batch is full or each was empty.
func (s *socket) drain(batch []Packet) (total int, err error) {
	batch = batch[:min(len(batch), maxCall)]
	for i, p := range batch {
		s.in.set(i, p.Data[:cap(p.Data)], unix.SizeofSockaddrInet6)
		if s.locals != nil {
			s.in.infos[i].expect(&s.in.headers[i].Msghdr)
		}
	}
	for left := len(s.fds); left > 0 && total < len(batch); left-- {
		s.turn = (s.turn + 1) % len(s.fds)
		n, errno := s.in.do(unix.SYS_RECVMMSG, s.fds[s.turn].Fd, total, len(batch))
		total += n
		if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
			err = os.NewSyscallError("recvmmsg", errno)
		}
	}
	for i := range batch[:total] {
		batch[i] = Packet{Data: batch[i].Data[:s.in.headers[i].size], Addr: addrOf(&s.in.addrs[i])}
		if s.locals != nil {
			batch[i].Local = s.locals.number(s.in.infos[i].addr())
		}
	}
	return total, err
}

func (s *socket) Send(batch []Packet) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	c := calls.Get().(*call)
	defer calls.Put(c)
	fd := s.fds[s.sends.Add(1)%uint32(len(s.fds))].Fd
	for len(batch) > 0 && !s.closed.Load() {
		size := min(len(batch), maxCall)
		for i, p := range batch[:size] {
			c.set(i, p.Data, putAddr(&c.addrs[i], p.Addr))
			if p.Local != 0 {
				c.infos[i].sendFrom(&c.headers[i].Msghdr, s.locals.all()[p.Local-1])
			}
		}
		switch n, errno := c.do(unix.SYS_SENDMMSG, fd, 0, size); {
		case errno == unix.EAGAIN:
			poll([]unix.PollFd{{Fd: fd, Events: unix.POLLOUT}}, time.Second)
		case errno != unix.EINTR:
			batch = batch[max(n, 1):]
		}
	}
}

func poll(fds []unix.PollFd, wait time.Duration) {
	timeout := unix.NsecToTimespec(int64(wait))
	_, _ = unix.Ppoll(fds, &timeout, nil) // any error shows in the call that follows
}

func (c *call) set(i int, data []byte, addrSize uint32) {
	c.data[i].Base = unsafe.SliceData(data)
	c.data[i].SetLen(len(data))
	c.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&c.addrs[i])), Namelen: addrSize, Iov: &c.data[i], Iovlen: 1}
}

func (c *call) do(trap uintptr, fd int32, from, to int) (int, unix.Errno) {
	done, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&c.headers[from])), uintptr(to-from), unix.MSG_DONTWAIT, 0, 0)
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
