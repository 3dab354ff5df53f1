package observe

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"prearm/api"
	"prearm/internal/core/shard"
	"prearm/internal/sim/history"
	"prearm/internal/sim/host"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

// DefaultPoll is short enough to show what the reported capacity does in a failover.
const DefaultPoll = 200 * time.Millisecond

const (
	pollInterval = 200 * time.Millisecond
	// pollTimeout is the timeout of a call, and so bounds the calls that are open at once. It is
	// long, because a paused node's late answer is the one most worth checking.
	pollTimeout = 30 * time.Second
)

// poll asks each node in turn, never waiting for the last one's answer.
func (o *Observer) poll(ctx context.Context, every time.Duration, ask func(ctx context.Context, node int)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for turn := 0; clock.Sleep(ctx, every); turn++ {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, pollTimeout)
			defer cancel()
			ask(ctx, turn%o.scenario.Cluster.Nodes)
		})
	}
}

func (o *Observer) askCapacity(ctx context.Context, node int) {
	call := history.Call{Start: o.Stamp(time.Now()), Node: node}
	var capacity api.Capacity
	err := o.client.At(node).Call(ctx, http.MethodGet, "/v1/capacity", nil, &capacity)
	call.End = o.Stamp(time.Now())
	if err != nil {
		call.Error = err.Error()
		capacity = api.Capacity{}
	}
	call.Armed = capacity.Fleet.Armed
	for _, r := range capacity.Regions {
		call.Regions = append(call.Regions, history.Capacity{
			Region: r.Name, Armed: r.Armed, Borrowed: r.Borrowed, Lent: r.Lent, LoansUnknown: r.LoansUnknown, Offered: r.Offered, Partial: r.Unknown > 0,
		})
	}
	noteContinuous(&call, capacity.Continuous)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.calls = append(o.calls, call)
}

func namesLeader(f scenario.Fault) bool {
	return slices.ContainsFunc(f.Node, func(t scenario.Target) bool {
		_, ok := t.Leader()
		return ok
	})
}

// askLeaders updates what Leader returns, so that no fault has to wait for the API.
func (o *Observer) askLeaders(ctx context.Context, node int) {
	ctx, cancel := context.WithTimeout(ctx, 5*pollInterval)
	defer cancel()
	cluster, err := o.client.At(node).Cluster(ctx)
	if err != nil || cluster.CanLose < 0 {
		return // a node that is cut off has a stale view
	}
	shards := map[string][]shard.ID{}
	for _, g := range cluster.Groups {
		shards[g.Region] = append(shards[g.Region], shard.ID(g.ID))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, g := range cluster.Groups {
		if g.Leader != nil && checkin.Place(host.Name(g.Region, 0), shards[g.Region]).Shard() == shard.ID(g.ID) {
			o.leaders[g.Region] = *g.Leader - 1 // the API counts nodes from 1
		}
	}
}

// Leader returns the node, counting from 0, that was last seen to lead the
// shard of the region's first device.
func (o *Observer) Leader(region string) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.leaders[region]
}
