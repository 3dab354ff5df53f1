package node

import (
	"context"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

// collectInterval is the least time between two collections that are made ahead of a storm.
const collectInterval = 20 * time.Second

// prepareForStorms collects garbage during a dip. That leaves the heap room for the
// storm, in which a collection would take about 0.3 s of a core.
func prepareForStorms(ctx context.Context, expected func() bool, collect func()) {
	for clock.Sleep(ctx, shard.CommitInterval) {
		if expected() {
			collect()
			clock.Sleep(ctx, collectInterval)
		}
	}
}

func (n *Node) expectsStorm() bool { return n.shardServer.InDip() && !n.gateway.InStorm() }
