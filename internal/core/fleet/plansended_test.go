package fleet

import (
	"testing"
	"time"

	"prearm/api/topology"
	"prearm/internal/core/directive"
	"prearm/internal/core/shard"
)

func TestAShardIsToldThatForgottenPlansHaveEndedOnlyOnceAllSaySo(t *testing.T) {
	c := &Config{Epoch: 2, ForgottenLease: time.Minute, Rollout: Rollout{Revision: 1, Relearning: true}}
	c.Topology.Regions = []topology.Region{{Name: "north", Shards: []shard.ID{1}}, {Name: "south", Shards: []shard.ID{2}}}
	done := shard.Summary{Assignment: directive.Assignment{Epoch: 2}}
	for name, other := range map[string]*shard.Summary{
		"done":             &done,
		"unheard":          nil,
		"in the old epoch": {Assignment: directive.Assignment{Epoch: 1}},
		"lost again":       {Assignment: done.Assignment, Loss: 1},
		"still waiting":    {Assignment: done.Assignment, LearningFor: time.Second},
	} {
		told := c.AssignmentBeside(1, NowBy(1, 0), func(id shard.ID) (shard.Summary, bool) {
			if id == 1 || other == nil {
				return done, id == 1
			}
			return *other, true
		})
		if ended := other == &done; (told.LongestLease == 0) != ended || told.Supersedes(c.AssignmentAt(1, NowBy(1, 0))) != ended {
			t.Errorf("the other shard is %s, and the longest lease is %v", name, told.LongestLease)
		}
	}
}
