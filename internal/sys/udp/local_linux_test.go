package udp_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"prearm/internal/sys/udp"
)

// A connected socket, like a home's router, drops what comes from any other address than the one that it asked.
func TestAReplyComesFromTheAddressThatWasAsked(t *testing.T) {
	server := listen(t, "0.0.0.0:0")
	for _, host := range []string{"127.0.0.2", "127.0.0.1", "127.0.0.3", "127.0.0.2"} {
		home, err := net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(host), server.LocalAddr().Port())))
		if err != nil {
			t.Fatal(err)
		}
		defer home.Close()
		_, _ = home.Write([]byte("asked"))
		in := udp.NewBatch(1, 16)
		if n, err := server.Receive(in, time.Minute); n != 1 {
			t.Fatal("nothing came:", err)
		}
		server.Send(in)
		_ = home.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, err := home.Read(make([]byte, 16)); err != nil {
			t.Errorf("%s was asked: %v", host, err)
		}
	}
}
