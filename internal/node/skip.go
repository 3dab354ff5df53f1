package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/node/fleetserver"
	"prearm/internal/sys/clock"
)

const skipPollInterval = 200 * time.Millisecond

// Skip returns once a halted group has left out an entry. The authority calls it on every node, as it
// does Decide. The node that has the group's halted leader does the skipping. Every node keeps the
// note until the audit log can take it, since the halted group may be the fleet group itself.
func (n *Node) Skip(ctx context.Context, group topology.GroupID, index uint64, note fleetserver.Note) error {
	for !n.hasSkipped(ctx, group, index) {
		if err := n.host.Skip(group, index); err != nil && !errors.Is(err, multiraft.ErrNotLeader) {
			return err
		}
		if !clock.Sleep(ctx, skipPollInterval) {
			return fmt.Errorf("a skip takes three of the five seats of %v: %w", group, ctx.Err())
		}
	}
	return n.fleetServer.NoteOnceQuorate(note)
}

func (n *Node) hasSkipped(ctx context.Context, group topology.GroupID, index uint64) bool {
	for _, status := range n.statuses(ctx) {
		if slices.ContainsFunc(status.Seats, func(s multiraft.Status) bool { return s.Group == group && s.Skipped == index }) {
			return true
		}
	}
	return false
}

// isAheadOfSeat reports whether this node holds a newer fleet config than its seat in the fleet group has applied.
func (n *Node) isAheadOfSeat(group topology.GroupID) bool {
	applied := n.applied.Load()
	return group == topology.Fleet && applied != nil && n.fleetConfig.Load().Newer(applied)
}
