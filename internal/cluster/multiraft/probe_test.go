package multiraft

import (
	"testing"
	"time"
)

// A node that was down when a request was first sent does not have it, so no resend may be left to it.
func TestAPeerIsWellOnlyOnceItHasBeenUpForAWhile(t *testing.T) {
	p := &peer{}
	h := &Host{peers: map[NodeID]*peer{2: p}}
	p.presence.note(1, 0)
	for _, ticks := range []uint64{steadyPeerTicks, wellPeerTicks} {
		h.ticks.Store(ticks)
		if well := len(h.WellPeers()) > 0; well != (ticks == wellPeerTicks) {
			t.Errorf("after %d ticks the peer is well: %v", ticks, well)
		}
	}
}

func TestAPeerIsAbsentUntilItHasBeenBackForAWhile(t *testing.T) {
	p, other := &peer{}, &peer{}
	h := &Host{peers: map[NodeID]*peer{2: p, 3: other}}
	expect := func(absent int, when string) {
		if got := h.AbsentPeers(); len(got) != absent {
			t.Errorf("%s, the absent are %v", when, got)
		}
	}
	expect(0, "while this node sees nobody")
	p.presence.note(2, 0)
	other.presence.note(2, 0)
	expect(0, "at the first meeting")
	p.presence.end()
	expect(1, "once one has gone")
	p.presence.note(2, 0)
	expect(1, "when it is just back")
	h.ticks.Store(wellPeerTicks)
	expect(0, "in the end")
}

func TestOnlyAMajoritysSilenceLengthensTheRoundTrip(t *testing.T) {
	for silent, long := range map[NodeID]bool{3: false, 4: true} {
		h := &Host{peers: map[NodeID]*peer{}}
		for id := range NodeID(6) {
			h.peers[id] = &peer{presence: presence{there: true}, took: time.Millisecond, asked: id < silent, askedAt: time.Now().Add(-time.Minute)}
		}
		if h.noteRoundTrip(); (h.RoundTrip() > time.Millisecond) != long {
			t.Errorf("with %d of 6 peers silent, the round trip is %v", silent, h.RoundTrip())
		}
	}
}
