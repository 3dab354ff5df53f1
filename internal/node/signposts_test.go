package node_test

import (
	"net"
	"testing"
	"time"

	"prearm/internal/node"
	"prearm/protocol/directory"
)

func TestNoNodeSignsForAPlaceThatItHasNotSeen(t *testing.T) {
	onBench(t, func(b bench) {
		nodes := b.start("/first", "a b c d e")
		nodes[0].Close()
		time.Sleep(5 * time.Second)
		thief := b.impostor("a")
		for _, of := range nodes[:2] {
			at := func(addr string) string {
				_, port, _ := net.SplitHostPort(addr)
				return net.JoinHostPort("192.0.2.1", port)
			}
			self := of.Self()
			s := directory.Signpost{Places: []directory.Place{{Node: uint16(self.ID), UDP: at(self.Gateway), HTTPS: at(self.API)}}}
			if _, err := node.SignpostMethod.Call(b.Context(), thief.Peer(3), s); err == nil || err.Error() != "this node has not found them there" {
				b.Errorf("asked to sign for %s, it said: %v", self.Name, err)
			}
		}
	})
}
