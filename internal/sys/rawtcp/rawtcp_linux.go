package rawtcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Wrap returns a TCP connection that reads and writes with raw system calls. Any other it returns as it is.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	return &conn{TCPConn: tcp, in: newCall("read", unix.SYS_READ, raw.Read), out: newCall("write", unix.SYS_WRITE, raw.Write)}
}

type conn struct {
	*net.TCPConn
	in, out *call
}

func (c *conn) Read(p []byte) (int, error) {
	c.in.Lock()
	defer c.in.Unlock()
	n, err := c.do(c.in, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.out.Lock()
	defer c.out.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.do(c.out, p[written:])
		written += n
	}
	return written, err
}

// do fails as package net would.
func (c *conn) do(call *call, p []byte) (int, error) {
	call.data = p
	err := call.retry(call.try)
	call.data = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case call.errno != 0:
		err = os.NewSyscallError(call.name, call.errno)
	default:
		return int(call.moved), nil
	}
	return 0, &net.OpError{Op: call.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// A call is one direction's system call, which is tried again each time that Go's poller finds the socket ready.
type call struct {
	name  string
	retry func(func(fd uintptr) bool) error
	try   func(fd uintptr) bool // is made once, so that no call allocates

	sync.Mutex
	data  []byte
	moved uintptr
	errno syscall.Errno
}

func newCall(name string, trap uintptr, retry func(func(uintptr) bool) error) *call {
	c := &call{name: name, retry: retry}
	c.try = func(fd uintptr) bool {
		for {
			c.moved, _, c.errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))), uintptr(len(c.data)))
			if c.errno != unix.EINTR {
				return c.errno != unix.EAGAIN
			}
		}
	}
	return c
}
