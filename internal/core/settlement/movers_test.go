package settlement

import (
	"testing"
	"time"

	"prearm/internal/core/shard"
	"prearm/protocol/unit"
)

// Its second shard knows it by a higher rating than its first did at the event.
func TestAMoverHasTheRatingOfTheShardsThatItHadReachedByTheEvent(t *testing.T) {
	const mover = 1<<48 | 7
	for moved, want := range map[time.Duration]unit.Watts{-time.Hour: 6000, time.Hour: 3000} {
		r := &Revision{Event: theDip, Joint: []Cut{{Shard: 1, Through: 9}, {Shard: 2, Through: 9}}}
		r.Around.Clocks.TrustWall = true
		in := func(id shard.ID, rating unit.Watts, stay shard.Stay) shard.Extract {
			return shard.Extract{Shard: id, Members: []shard.Member{{Applicant: shard.Applicant{ID: mover, Rating: rating}}}, Stays: []shard.Stay{stay}}
		}
		extracts := []shard.Extract{in(1, 3000, shard.Stay{Device: mover}), in(2, 6000, shard.Stay{Device: mover, Moves: 1, Since: theDip.End.Add(moved)})}
		found := append(r.GatherMovers(1, extracts).Extracts, r.GatherMovers(2, extracts).Extracts...)
		if len(found) != 1 || found[0].Members[0].Rating != want {
			t.Errorf("moved %v after the event, it is in %+v", moved, found)
		}
	}
}
