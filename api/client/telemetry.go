package client

import (
	"context"
	"sync"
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
