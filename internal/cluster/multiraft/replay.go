package multiraft

import (
	"slices"

	"prearm/internal/sys/clock"
)

// After a restart of every node, each has all of its logs to replay: up to 15 s of
// one core at 240,000 devices. Devices and operators wait only for the leaders, which
// have a fifth of that work. So on each node the leaders replay first.

// yieldToLeaders holds back a follower that is replaying, for as long as a leader on
// its node is. The follower goes on copying the log, so no commit waits for it.
func (rep *Replica) yieldToLeaders() {
	for rep.leadership.Load() == nil && !rep.CaughtUp() {
		if !slices.ContainsFunc(rep.host.openReplicas(), (*Replica).replayingAsLeader) {
			return
		}
		if !clock.Sleep(rep.ctx, replayPollInterval) {
			return
		}
	}
}

// replayingAsLeader reports whether the replica leads, and is applying entries from
// before its start. A leader that waits for a commit uses no CPU, so it does not count.
func (rep *Replica) replayingAsLeader() bool {
	if rep.leadership.Load() == nil || rep.halted.Load() != nil {
		return false
	}
	return !rep.CaughtUp() && rep.lastApplied().Index < rep.consensus.commit.Load()
}
