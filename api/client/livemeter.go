package client

import (
	"context"
	"fmt"
	"time"

	"prearm/api"
)

// maxRoundTrip is the slowest post by which clocks are compared.
const maxRoundTrip = 500 * time.Millisecond

// A LiveMeter posts a reference meter's samples as they are read. Each post also
// compares the meter's clock with the cluster's, and the next one passes on the
// difference, so that reports can be scored on the meter's clock. It is not safe for concurrent use.
type LiveMeter struct {
	client *Client
	now    func() time.Time
	// ahead is how far the meter's clock is ahead of the cluster's. It is the least
	// difference that a round trip has proved, so a slow post never shifts a true clock.
	ahead time.Duration
}

// LiveMeter returns a poster for the meter whose samples are dated by now.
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
