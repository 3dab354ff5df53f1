package observe

import (
	"context"
	"time"

	"prearm/internal/core/format"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
)

// commitRetryInterval is how often the operator looks whether an upgrade can be committed.
const commitRetryInterval = 250 * time.Millisecond

// commitUpgrade commits the cluster to the next format as soon as every node runs a build that has it.
func (o *Observer) commitUpgrade(ctx context.Context) {
	select {
	case <-o.begun:
	case <-ctx.Done():
		return
	}
	var last time.Duration
	for _, f := range o.scenario.Faults {
		if f.Do == scenario.Upgrade {
			last = max(last, f.Until())
		}
	}
	for wait := time.Until(o.zero.Add(last)); clock.Sleep(ctx, wait); wait = commitRetryInterval {
		if o.tryCommit(ctx) {
			return
		}
	}
}

func (o *Observer) tryCommit(ctx context.Context) (committed bool) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	cluster, err := o.client.Cluster(ctx)
	if err != nil {
		return false
	}
	to := cluster.CommonFormat()
	if to <= int(format.Shipped.Newest().Number) || o.client.CommitUpgrade(ctx, to) != nil {
		return false
	}
	o.log.Printf("%7.2f s  the cluster has committed to format %d", time.Since(o.zero).Seconds(), to)
	return true
}
