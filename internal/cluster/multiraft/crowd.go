package multiraft

import (
	"slices"
	"time"

	"prearm/api/topology"
)

// No home waits for a follower to apply an entry, and four in five replicas are followers. So while a node is
// crowded they only sync, and apply once the crowd has passed. See journal/storm-costs.md.

// A backlog says when a replica learnt that its unapplied entries were committed, oldest first.
type backlog []rise

// A rise is one of the commit index.
type rise struct {
	to uint64
	at time.Time
}

// age notes the two indexes, and returns how long the oldest entry between them has waited. It reports false if there is none.
func (b *backlog) age(applied, commit uint64) (time.Duration, bool) {
	if len(*b) == 0 || (*b)[len(*b)-1].to < commit {
		*b = append(*b, rise{commit, time.Now()})
	}
	if *b = slices.DeleteFunc(*b, func(r rise) bool { return r.to <= applied }); len(*b) == 0 {
		return 0, false
	}
	return time.Since((*b)[0].at), true
}

// yieldToClients holds back a follower's next entry while its node is crowded, until that has waited for maxApplyDelay.
func (rep *Replica) yieldToClients(waiting *backlog) {
	for rep.host.Crowded() && rep.mayLag() {
		if age, some := waiting.age(rep.lastApplied().Index, rep.consensus.commit.Load()); !some || age >= maxApplyDelay {
			return
		}
		select {
		case <-rep.consensus.committed: // as it is once the replica has been elected
		case <-time.After(crowdPollInterval):
		case <-rep.ctx.Done():
		}
	}
}

// awaitedAfter reports whether anyone waits for followers to apply the log beyond an index, as a leader may for a record or a barrier.
// Operators wait for every seat of the fleet group, since each signs the fleet config as it applies it.
func (rep *Replica) awaitedAfter(index uint64) bool {
	return rep.id == topology.Fleet || rep.lastRecord.Load() > index
}

// mayLag reports whether nobody waits for the replica to apply its log, and it still counts as caught up.
func (rep *Replica) mayLag() bool {
	applied := rep.lastApplied().Index
	awaited := rep.awaitedAfter(applied) || rep.takingOver.Load() > 0
	return !awaited && rep.phase() == Follower && rep.CaughtUp() && rep.leaderCommit.Load() < applied+rep.host.limits.trailing
}

// HurryFollowers has them apply what this leader has proposed, even if their nodes are crowded. It waits for nothing.
func (rep *Replica) HurryFollowers() {
	if rep.host.Crowded() { // and if this node is not, theirs will not be for long
		rep.Propose(nil)
	}
}
