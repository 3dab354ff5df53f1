package udp_test

import (
	"bytes"
	"testing"
	"time"

	"prearm/internal/sys/udp"
)

func TestTrainsArriveAsTheDatagramsThatWereSent(t *testing.T) {
	sender := udp.Trains(listen(t, ":0"))
	servers := []udp.Conn{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
	awaited := []map[string]bool{{}, {}}
	out := make([]udp.Packet, 200) // more than fit one call
	for i := range out {
		to, size := 0, 9 // more than fit one train
		if i%3 == 0 {
			to, size = i%2, 8+i%5
		}
		out[i] = udp.Packet{Data: bytes.Repeat([]byte{byte(i)}, size), Addr: servers[to].LocalAddr()}
		awaited[to][string(out[i].Data)] = true
	}
	sender.Send(out)
	for i, server := range servers {
		for in := udp.NewBatch(len(out), 1024); len(awaited[i]) > 0; {
			n, err := server.Receive(in, time.Minute)
			if n == 0 {
				t.Fatalf("%d datagrams have not reached server %d: %v", len(awaited[i]), i, err)
			}
			for _, p := range in[:n] {
				if !awaited[i][string(p.Data)] {
					t.Fatalf("server %d got %v", i, p.Data)
				}
				delete(awaited[i], string(p.Data))
			}
		}
	}
}
