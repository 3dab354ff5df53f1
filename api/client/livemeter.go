package client

import (
	"context"
	"fmt"
	"time"

	"prearm/api"
)

// maxRoundTrip is the longest that a post may take and still be used to compare the clocks.
const maxRoundTrip = 500 * time.Millisecond

// A LiveMeter posts a reference meter's samples as they are read. Each post also
// compares the meter's clock with the cluster's, and the next one passes on the
// difference, so that reports can be scored on the meter's clock. It is not safe for concurrent use.
type LiveMeter struct {
	client *Client
	now    func() time.Time
	// ahead is how far the meter's clock is ahead of the cluster's. Each round trip gives a range for
	// it. It changes only if it is outside that range, to the value in the range that is nearest to
	// zero. So a slow post never shifts a correct clock.
	ahead time.Duration
}

// LiveMeter returns a LiveMeter for a meter whose clock is now.
func (c *Client) LiveMeter(now func() time.Time) *LiveMeter {
	return &LiveMeter{client: c, now: now}
}

// Post adds samples, in order of time, to the reference meter's trace.
func (m *LiveMeter) Post(ctx context.Context, samples []api.Sample) error {
	path := fmt.Sprintf("/v1/meter?ahead_ms=%d", m.ahead.Milliseconds())
	sent := m.now()
	receipt, err := m.client.postSamples(ctx, path, samples, api.MaxSamples)
	if err != nil || receipt.ClusterTime.IsZero() {
		return err
	}
	// Cluster time is rounded down to the millisecond.
	least := sent.Sub(receipt.ClusterTime) - time.Millisecond
	most := m.now().Sub(receipt.ClusterTime)
	disproved := m.ahead < least || m.ahead > most
	if disproved && most-least <= maxRoundTrip {
		m.ahead = min(max(0, least), most)
	}
	return nil
}
