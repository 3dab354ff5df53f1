package udp

import (
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A packetInfo is the control message that gives a datagram's local address. It has room for that of either family.
type packetInfo struct {
	unix.Cmsghdr
	unix.Inet6Pktinfo
}

// askForLocals has a socket say to which address each datagram came. An IPv6 one says so of IPv4 datagrams too.
func askForLocals(fd uintptr, ipv4 bool) error {
	if ipv4 {
		return unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func (p *packetInfo) ipv4() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&p.Inet6Pktinfo))
}

func (p *packetInfo) attach(to *unix.Msghdr, size int) {
	to.Control = (*byte)(unsafe.Pointer(p))
	to.SetControllen(unix.CmsgSpace(size))
}

// expect makes room for the address of a datagram that is to be received.
func (p *packetInfo) expect(in *unix.Msghdr) {
	p.Level = -1
	p.attach(in, unix.SizeofInet6Pktinfo)
}

// addr returns the address that was received, or the zero one.
func (p *packetInfo) addr() netip.Addr {
	switch {
	case p.Level == unix.IPPROTO_IP && p.Type == unix.IP_PKTINFO:
		return netip.AddrFrom4(p.ipv4().Spec_dst)
	case p.Level == unix.IPPROTO_IPV6 && p.Type == unix.IPV6_PKTINFO:
		return netip.AddrFrom16(p.Addr).Unmap()
	}
	return netip.Addr{}
}

// sendFrom names a datagram's source, and leaves its interface to the routes.
func (p *packetInfo) sendFrom(out *unix.Msghdr, from netip.Addr) {
	size := unix.SizeofInet6Pktinfo
	if from.Is4() {
		p.Level, p.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*p.ipv4() = unix.Inet4Pktinfo{Spec_dst: from.As4()}
	} else {
		p.Level, p.Type, p.Inet6Pktinfo = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: from.As16()}
	}
	p.SetLen(unix.CmsgLen(size))
	p.attach(out, size)
}

// locals numbers the addresses that datagrams have come to, so that a waiting request keeps only a byte of its own.
// Only the receiver adds to it. Any beyond the first 255 are answered from whichever address the system chooses.
type locals struct{ seen atomic.Pointer[[]netip.Addr] }

func (l *locals) all() []netip.Addr {
	if seen := l.seen.Load(); seen != nil {
		return *seen
	}
	return nil
}

func (l *locals) number(addr netip.Addr) Local {
	seen := l.all()
	if i := slices.Index(seen, addr); i >= 0 {
		return Local(i + 1)
	}
	if !addr.IsValid() || addr.IsMulticast() || len(seen) == math.MaxUint8 {
		return 0
	}
	seen = append(slices.Clip(seen), addr)
	l.seen.Store(new(seen))
	return Local(len(seen))
}
