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
