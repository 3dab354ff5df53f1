package link

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// hear returns the next byte, or the reason that none came within the timeout.
func hear(c net.Conn, timeout time.Duration) (string, error) {
	_ = c.SetReadDeadline(time.Now().Add(timeout))
	buf := make([]byte, 1)
	n, err := c.Read(buf)
	return string(buf[:n]), err
}

func TestAOneWayCutIsSilenceAndThenALateDelivery(t *testing.T) {
	server, front := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	var out, back Gate
	go Serve(t.Context(), front, server.Addr().String(), &out, &back)
	caller := must(net.Dial("tcp", front.Addr().String()))
	called := must(server.Accept())
	defer called.Close()

	out.Shut(true)
	must(io.WriteString(caller, "a"))
	must(io.WriteString(called, "b"))
	if got, err := hear(caller, time.Minute); got != "b" {
		t.Fatalf("the open direction gave %q, %v", got, err)
	}
	caller.Close()
	if got, err := hear(called, 50*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the shut direction gave %q, %v", got, err)
	}

	out.Shut(false)
	if got, err := hear(called, time.Minute); got != "a" {
		t.Fatalf("after the heal: %q, %v", got, err)
	}
	if _, err := hear(called, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("the caller has gone, but: %v", err)
	}
}

func TestAGateDelaysEveryByte(t *testing.T) {
	server, front := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	out, back := Gate{Delay: 30 * time.Millisecond}, Gate{}
	go Serve(t.Context(), front, server.Addr().String(), &out, &back)
	caller := must(net.Dial("tcp", front.Addr().String()))
	defer caller.Close()
	called := must(server.Accept())
	defer called.Close()

	for _, text := range []string{"a", "b"} {
		sent := time.Now()
		must(io.WriteString(caller, text))
		if got, err := hear(called, time.Minute); got != text || time.Since(sent) < out.Delay {
			t.Fatalf("got %q, %v, after %v", got, err, time.Since(sent))
		}
	}
}
