package multiraft

import "testing"

// A node that was down when a request was first sent does not have it, so no resend may be left to it.
func TestAPeerIsWellOnlyOnceItHasBeenUpForAWhile(t *testing.T) {
	p := &peer{probeReply: probeReply{reach: 1}}
	h := &Host{peers: map[NodeID]*peer{2: p}}
	p.note(true, 0)
	for _, ticks := range []uint64{steadyPeerTicks, wellPeerTicks} {
		h.ticks.Store(ticks)
		if well := len(h.WellPeers()) > 0; well != (ticks == wellPeerTicks) {
			t.Errorf("after %d ticks the peer is well: %v", ticks, well)
		}
	}
}
