package gateway

import (
	"testing"

	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
)

func TestOnlyNewOutdatedRequestsUseUpADevicesAllowance(t *testing.T) {
	for step, want := range []Outcome{underway, Limited} {
		var v cachedDevice
		for n := range 2 * forwardBurst {
			if c := (&request{number: checkin.Number(1 + n*step)}); v.admit(c, 0, 0) == underway {
				v.land(c)
				v.learn(c, shard.Outdated, nil, 0)
			}
		}
		if got := v.admit(&request{number: 100}, 0, 0); got != want {
			t.Errorf("after numbers that rise by %d, the next request is %v, want %v", step, got, want)
		}
	}
}

// Every renewal of a home with a continuous plan may be so long.
func TestAReplyThatIsTooLongToKeepStillStopsReplays(t *testing.T) {
	var v cachedDevice
	earlier, latest := &request{number: 7}, &request{number: 8}
	for _, c := range []*request{earlier, latest} {
		v.learn(c, shard.Accepted, make([]byte, len(v.reply.data)+1), 0)
	}
	if got := v.admit(earlier, 0, 0); got != Replayed {
		t.Errorf("a replay of the earlier request is %v", got)
	}
	if got := v.admit(latest, 0, 0); got != underway {
		t.Errorf("a resend of the latest, whose reply only the shard has, is %v", got)
	}
}
