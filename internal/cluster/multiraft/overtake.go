package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A follower that lacks much of the log gets it in large calls. On a slow line one takes longer than reorderTimeout,
// so roll calls overtake it, and their answers say that its entries are missing. If each had them sent again,
// the copies would share the line and none would arrive. So the leader waits for the large call's own answer.
// See journal/bugs/N12-no-refill-over-a-slow-line.md.

// A largeCall has over maxSmallCall bytes.
type largeCall struct {
	began time.Time
	batch []outgoing
}

// asksAgain reports whether an answer would have the library send once more the entries that are on their way.
func asksAgain(node raftNode, o outgoing, a appendReply) bool {
	return a.term == o.term &&
		(a.outcome == rejected || a.outcome == accepted && o.empty && node.progress()[o.seat].State == tracker.StateProbe)
}

// overtook reports whether an earlier call, which is overdue, still carries entries to the same follower.
func (l *line) overtook(number uint64, o outgoing) bool {
	feeds := func(e outgoing) bool { return e.lead == o.lead && !e.empty }
	l.mu.Lock()
	defer l.mu.Unlock()
	for earlier, c := range l.large {
		if earlier < number && time.Since(c.began) >= reorderTimeout && slices.ContainsFunc(c.batch, feeds) {
			return true
		}
	}
	return false
}
