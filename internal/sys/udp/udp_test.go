package udp_test

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"prearm/internal/sys/udp"
)

func listen(t *testing.T, addr string) udp.Conn {
	t.Helper()
	c, err := udp.ListenWide(addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// The server listens on every address, as a gateway does, and so may be an IPv6 socket.
func TestABatchGoesThereAndBack(t *testing.T) {
	client, server := listen(t, "127.0.0.1:0"), listen(t, ":0")
	out := make([]udp.Packet, 200)
	for i := range out {
		out[i] = udp.Packet{Data: []byte{byte(i)}, Addr: netip.AddrPortFrom(client.LocalAddr().Addr(), server.LocalAddr().Port())}
	}
	client.Send(out)
	for _, c := range []udp.Conn{server, client} {
		in := udp.NewBatch(len(out), 16)
		for got := 0; got < len(in); {
			n, err := c.Receive(in[got:], time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			got += n
		}
		seen := map[byte]bool{}
		for _, p := range in {
			seen[p.Data[0]] = len(p.Data) == 1
		}
		if len(seen) != len(out) {
			t.Fatalf("%d different packets came", len(seen))
		}
		if c == server {
			server.Send(in)
		}
	}
}

func TestCloseEndsAWait(t *testing.T) {
	c := listen(t, "127.0.0.1:0")
	if n, err := c.Receive(udp.NewBatch(1, 16), 0); n != 0 || err != nil {
		t.Fatalf("an empty socket gave %d, %v", n, err)
	}
	go c.Close()
	var err error
	for err == nil {
		_, err = c.Receive(udp.NewBatch(1, 16), time.Hour)
	}
	if !errors.Is(err, net.ErrClosed) {
		t.Error(err)
	}
}

func TestATakenPortIsNamed(t *testing.T) {
	addr := listen(t, "127.0.0.1:0").LocalAddr().String()
	if _, err := udp.ListenWide(addr); err == nil || !strings.Contains(err.Error(), addr) {
		t.Errorf("got %v", err)
	}
}
