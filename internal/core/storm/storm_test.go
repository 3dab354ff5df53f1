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
	crowded := Node{Devices: 5_000_000, Cores: 1}
	for why, holds := range map[string]bool{
		"a beat of calm is also one of a storm":                 shard.CommitInterval%UrgentInterval == 0,
		"a crowded node forwards together with the others":      crowded.ForwardInterval()%UrgentInterval == 0,
		"a crowded node that keeps its beat is not late":        !Defers(1, 3*crowded.ForwardInterval()),
		"a leader is ready for each beat of a storm":            GatherWait+CommitDelay(0) < UrgentInterval,
		"a gateway that keeps its beat is not late":             !Defers(1, 3*UrgentInterval),
		"a gateway is late before the first resends reach it":   Defers(1, MinResendDelay),
		"a resend after a lost reply is not taken to cross it":  CrossingWait < MinResendDelay,
		"a storm outlasts an acknowledgement's first resends":   Span >= 4*MinResendDelay,
		"a request is resent at least twice in its life":        2*maxResendDelay < plan.RequestLife,
		"a gateway with no replies to send takes a whole batch": BatchLimit(0) == MaxBatch,
		"a gateway with many shards still forwards to each":     BatchLimit(1000) == MinBatch,
		"an entry takes a whole shard's reports":                MaxEntry >= 80*topology.ShardSize,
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
		after, age, interval, want time.Duration
	}{
		{10 * ms, 0, shard.CommitInterval, shard.CommitInterval - 10*ms},
		{10 * ms, 0, UrgentInterval, UrgentInterval - 10*ms},
		{10 * ms, 10 * ms, UrgentInterval, UrgentInterval - 10*ms},
		{10 * ms, 11 * ms, UrgentInterval, 0}, // it missed the beat
		{UrgentInterval, 5 * ms, UrgentInterval, 0},
		{UrgentInterval, 5 * ms, shard.CommitInterval, shard.CommitInterval - UrgentInterval},
	} {
		if got := ForwardDelay(beat.Add(c.after), c.age, c.interval); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestTheResendDelayFollowsTheCrowdAndTheQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		node       Node
		took, want time.Duration
	}{
		{Node{0, 1, false}, 0, MinResendDelay},
		{Node{0, 1, false}, 3 * UrgentInterval, MinResendDelay},
		{Node{48_000, 4, false}, 0, 312 * ms},
		{Node{48_000, 1, false}, 0, 672 * ms},
		{Node{48_000, 0.05, false}, 0, 672 * ms},
		{Node{48_000, 2.5, false}, 0, 384 * ms},
		{Node{48_000, 4, true}, 0, 696 * ms},
		{Node{48_000, 4, false}, 750 * ms, 750 * ms},
		{Node{48_000, 4, false}, time.Minute, 936 * ms},
		{Node{160_000, 4, false}, 0, 1040 * ms},
		{Node{5_000_000, 4, false}, 0, maxResendDelay},
	} {
		if got := c.node.ResendDelay(c.took); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOnlyACrowdedNodeSkipsBeats(t *testing.T) {
	for node, want := range map[Node]time.Duration{
		{Devices: 48_000, Cores: 4}:  UrgentInterval,
		{Devices: 48_000, Cores: 1}:  2 * UrgentInterval,
		{Devices: 160_000, Cores: 4}: 2 * UrgentInterval,
		{Devices: 1000, Cores: 0}:    UrgentInterval,
	} {
		if got := node.ForwardInterval(); got != want {
			t.Errorf("%+v: got %v, want %v", node, got, want)
		}
	}
}
