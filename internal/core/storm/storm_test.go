package storm

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

func TestHowTheConstantsRelate(t *testing.T) {
	for why, holds := range map[string]bool{
		"a beat of calm is also one of a storm":                  shard.CommitInterval%UrgentInterval == 0,
		"a leader is ready for each beat of a storm":             GatherWait+CommitDelay(0) < UrgentInterval,
		"a gateway that keeps its beat is not late":              !Defers(1, 3*UrgentInterval),
		"a gateway is late before the first resends reach it":    Defers(1, MinResendDelay),
		"a resend after a lost reply is not taken to cross it":   CrossingWait < MinResendDelay,
		"a storm outlasts an acknowledgement's first resends":    Span >= 4*MinResendDelay,
		"a request is resent at least twice in its life":         2*maxResendDelay < plan.RequestLife,
		"a batch is dropped in time for its resends to be heard": Abandons(plan.RequestLife/2, 0),
		"a slow shard's next batch is not dropped":               !Abandons(plan.RequestLife, plan.RequestLife),
		"an entry takes a whole shard's reports":                 MaxEntry >= 80*topology.ShardSize,
	} {
		if !holds {
			t.Errorf("it is no longer so that %s", why)
		}
	}
}

func TestGatewaysForwardTogether(t *testing.T) {
	const ms = time.Millisecond
	beat := unit.UTC(0).Add(1000 * shard.CommitInterval)
	for _, c := range []struct {
		after, age time.Duration
		urgent     bool
		want       time.Duration
	}{
		{10 * ms, 0, false, shard.CommitInterval - 10*ms},
		{10 * ms, 0, true, UrgentInterval - 10*ms},
		{10 * ms, 10 * ms, true, UrgentInterval - 10*ms},
		{10 * ms, 11 * ms, true, 0}, // it missed the beat
		{UrgentInterval, 5 * ms, true, 0},
		{UrgentInterval, 5 * ms, false, shard.CommitInterval - UrgentInterval},
	} {
		if got := ForwardDelay(beat.Add(c.after), c.age, shard.CommitInterval, c.urgent); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestTheResendDelayFollowsTheCrowdAndTheQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		node         Node
		waited, want time.Duration
	}{
		{Node{0, 1, false}, 0, MinResendDelay},
		{Node{0, 1, false}, shard.CommitInterval, MinResendDelay},
		{Node{48_000, 4, false}, 0, 312 * ms},
		{Node{48_000, 1, false}, 0, 672 * ms},
		{Node{48_000, 4, true}, 0, 696 * ms},
		{Node{48_000, 4, false}, 1500 * ms, 750 * ms},
		{Node{48_000, 4, false}, time.Minute, 936 * ms},
		{Node{160_000, 4, false}, 0, 1040 * ms},
		{Node{5_000_000, 4, false}, 0, maxResendDelay},
	} {
		if got := c.node.ResendDelay(c.waited); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
