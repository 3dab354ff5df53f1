package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"prearm/api"
)

// While a region is not heard whole, the other nodes are asked every compareEvery, and given compareTimeout.
const compareEvery, compareTimeout = 5 * time.Second, time.Second

// Telemetry returns what a grid operator watches. If a region is not heard whole, it turns to any node that hears more.
func (c *Client) Telemetry(ctx context.Context) (api.Telemetry, error) {
	best, err := fetch[api.Telemetry](ctx, c, quick("/v1/telemetry"))
	if last := c.compared.Load(); err != nil || unheard(best) == 0 || len(c.nodes) == 1 || last != nil && time.Since(*last) < compareEvery {
		return best, err
	}
	c.compared.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for i := range c.nodes {
		asking.Go(func() {
			other, err := c.At(i).Telemetry(ctx)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && len(other.Regions)-unheard(other) > len(best.Regions)-unheard(best) {
				best = other
				c.Prefer(i)
			}
		})
	}
	asking.Wait()
	return best, nil
}

func unheard(t api.Telemetry) (regions int) {
	for _, r := range t.Regions {
		if !r.Whole {
			regions++
		}
	}
	return regions
}

// listEvery is how often a TelemetryReader asks which nodes there are.
const listEvery = 10 * time.Second

// A TelemetryReader reads telemetry for longer than the profile's nodes may last.
type TelemetryReader struct {
	profile []string
	client  atomic.Pointer[Client] // of the profile's nodes, and then those that the cluster last listed
}

// TelemetryReader returns a reader that looks for the cluster's other nodes until ctx ends.
func (c *Client) TelemetryReader(ctx context.Context) *TelemetryReader {
	r := &TelemetryReader{profile: c.nodes}
	r.client.Store(c)
	go func() {
		for tick := time.Tick(listEvery); ctx.Err() == nil; {
			r.list(ctx)
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	}()
	return r
}

// Read is [Client.Telemetry].
func (r *TelemetryReader) Read(ctx context.Context) (api.Telemetry, error) {
	return r.client.Load().Telemetry(ctx)
}

// list asks only the node in use, since Read chooses that for hearing the most.
func (r *TelemetryReader) list(ctx context.Context) {
	old := r.client.Load()
	inUse := old.At(int(old.current.Load()))
	cluster, err := fetch[api.Cluster](ctx, inUse, quick("/v1/cluster?shared=true"))
	if err != nil || len(cluster.Nodes) == 0 {
		return
	}
	nodes := slices.Clone(r.profile)
	for _, n := range cluster.Nodes[:min(len(cluster.Nodes), maxListed)] {
		nodes = append(nodes, n.API)
	}
	if nodes = withoutRepeats(nodes); !slices.Equal(nodes, old.nodes) {
		next := &Client{nodes: nodes, token: old.token, anchor: old.anchor, http: old.http}
		next.Prefer(max(slices.Index(nodes, inUse.nodes[0]), 0))
		r.client.Store(next)
	}
}
