package storm

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/shard"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// even returns a node that has the equal part of the homes.
func even(homes, cores float64, packets PacketRate) Node {
	return Node{Machine: Machine{Packets: packets, Cores: cores}, Homes: homes, Mean: homes}
}

func TestHowTheConstantsRelate(t *testing.T) {
	crowded := even(5_000_000, 1, 0)
	for why, holds := range map[string]bool{
		"a beat of calm is also one of a storm":                 shard.CommitInterval%UrgentInterval == 0,
		"a crowded node forwards together with the others":      crowded.ForwardInterval()%UrgentInterval == 0,
		"a crowded node that keeps its beat is not late":        !Node{}.Defers(1, 3*crowded.ForwardInterval()),
		"a leader is ready for each beat of a storm":            GatherWait+CommitDelay(0) < UrgentInterval,
		"a gateway that keeps its beat is not late":             !Node{}.Defers(1, 3*UrgentInterval),
		"a gateway is late before the first resends reach it":   Node{}.Defers(1, MinResendDelay),
		"a resend after a lost reply is not taken to cross it":  CrossingWait < MinResendDelay,
		"a storm outlasts an acknowledgement's first resends":   MinSpan >= 4*MinResendDelay,
		"a request is resent in its life, with time to answer":  maxResendDelay+MinSpan < plan.RequestLife,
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

func TestTheResendDelayFollowsTheCrowdAndTheMachine(t *testing.T) {
	usual := even(40_000, 1, 400_000)
	delay := usual.ResendDelay(0)
	busier := usual
	busier.Homes *= 2
	for why, holds := range map[string]bool{
		"a node with no homes names the least":   even(0, 1, 0).ResendDelay(3*UrgentInterval) == MinResendDelay,
		"a huge crowd gets the most":             even(5_000_000, 4, 0).ResendDelay(0) == maxResendDelay,
		"more cores shorten it":                  even(40_000, 4, 400_000).ResendDelay(0) < delay,
		"less than a core counts as one":         even(40_000, 0.05, 400_000).ResendDelay(0) == delay,
		"a slower link lengthens it":             even(40_000, 1, 100_000).ResendDelay(0) > delay,
		"more than the equal part lengthens it":  busier.ResendDelay(0) > delay,
		"a slow reply is believed":               usual.ResendDelay(2*delay) == 2*delay,
		"a reply that waited an election is not": usual.ResendDelay(time.Minute) == 3*delay,
	} {
		if !holds {
			t.Errorf("it is no longer so that %s", why)
		}
	}
}

func TestOnlyACrowdedNodeSkipsBeats(t *testing.T) {
	for node, want := range map[Node]time.Duration{
		even(48_000, 4, 0):                      UrgentInterval,
		even(48_000, 1, 0):                      UrgentInterval,
		{Machine: Machine{Cores: 4}, Seats: 72}: 2 * UrgentInterval,
		{Machine: Machine{Cores: 1}, Seats: 72}: 4 * UrgentInterval,
		even(160_000, 4, 0):                     2 * UrgentInterval,
		even(1000, 0, 0):                        UrgentInterval,
	} {
		if got := node.ForwardInterval(); got != want {
			t.Errorf("%+v: got %v, want %v", node, got, want)
		}
	}
}

func TestARoundWaitsForTheBeatsCalls(t *testing.T) {
	const ms, crowded = time.Millisecond, 2 * UrgentInterval
	beat := unit.UTC(0).Add(1000 * crowded)
	for why, c := range map[string]struct {
		round       Round
		after, want time.Duration
	}{
		"gateways are near":            {Round{Beat: UrgentInterval}, 0, 0},
		"one is far":                   {Round{Beat: UrgentInterval, Farthest: 15 * ms}, 2 * ms, 13 * ms},
		"its call is in already":       {Round{Beat: UrgentInterval, Farthest: 15 * ms}, 30 * ms, 0},
		"one is too far to wait for":   {Round{Beat: UrgentInterval, Farthest: time.Hour}, 0, UrgentInterval / 2},
		"a second round in a beat":     {Round{Beat: UrgentInterval, Storm: true, Last: beat.Add(3 * ms)}, 30 * ms, 0},
		"the same, on a crowded node":  {Round{Beat: crowded, Storm: true, Last: beat.Add(3 * ms)}, 30 * ms, crowded - 30*ms},
		"a crowded node's first, late": {Round{Beat: crowded, Storm: true, Last: beat.Add(-3 * ms)}, 30 * ms, 0},
		"time has gone back":           {Round{Beat: crowded, Storm: true, Last: beat.Add(time.Hour)}, 30 * ms, 0},
	} {
		if got := c.round.Delay(beat.Add(c.after)); got != c.want+GatherWait {
			t.Errorf("%s: it waits %v", why, got)
		}
	}
}
