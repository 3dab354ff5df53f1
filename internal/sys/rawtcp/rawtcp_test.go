package rawtcp

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (dialled, accepted net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialled, err = net.Dial("tcp", l.Addr().String()); err == nil {
		accepted, err = Listener{l}.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return Wrap(dialled), accepted
}

func TestAWriteLargerThanTheBuffersArrivesWholeAndThenItsEnd(t *testing.T) {
	from, to := pair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	written := make(chan error)
	go func() {
		_, err := from.Write(sent)
		written <- errors.Join(err, from.Close())
	}()
	got, err := io.ReadAll(to)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d, and error %v", len(got), len(sent), err)
	}
}

func TestAWaitEndsAtItsDeadlineOrAtAClose(t *testing.T) {
	c, _ := pair(t)
	_ = c.SetDeadline(time.Now().Add(10 * time.Millisecond))
	var timeout net.Error
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !errors.As(err, &timeout) || !timeout.Timeout() {
		t.Errorf("a read gave %v", err)
	}
	_ = c.SetDeadline(time.Time{})
	time.AfterFunc(10*time.Millisecond, func() { _ = c.Close() })
	if _, err := c.Write(make([]byte, 64<<20)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write gave %v", err)
	}
}

func TestAResetIsNoEnd(t *testing.T) {
	c, peer := pair(t)
	_ = peer.(interface{ SetLinger(int) error }).SetLinger(0)
	_ = peer.Close()
	var failed *net.OpError
	if _, err := c.Read(make([]byte, 1)); !errors.As(err, &failed) || failed.Op != "read" {
		t.Errorf("a read gave %v", err)
	}
}
