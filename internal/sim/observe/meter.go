package observe

import (
	"context"
	"time"

	"prearm/internal/api"
	"prearm/internal/client"
	"prearm/internal/clock"
)

const (
	sampleEvery = 50 * time.Millisecond
	postEvery   = 500 * time.Millisecond
	// postPatience is how long one node is given, before the next is tried.
	postPatience = 2 * time.Second
)

// A Meter posts the frequency as the reference meter would. What the cluster
// cannot take now, it is sent later.
type Meter struct {
	client *client.Client
	hz     func(time.Time) float64
	unsent time.Time
}

// NewMeter returns a meter whose trace begins now.
func NewMeter(c *client.Client, hz func(time.Time) float64) *Meter {
	return &Meter{client: c, hz: hz, unsent: time.Now()}
}

// Run posts until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for clock.Sleep(ctx, postEvery) {
		_ = m.flush(ctx, time.Now()) // the samples stay unsent
	}
}

func (m *Meter) flush(ctx context.Context, until time.Time) error {
	var samples []api.Sample
	next := m.unsent
	for ; next.Before(until); next = next.Add(sampleEvery) {
		samples = append(samples, api.Sample{Time: next.UTC(), Hz: m.hz(next)})
	}
	ctx, cancel := context.WithTimeout(ctx, postPatience)
	defer cancel()
	err := m.client.PostMeter(ctx, samples)
	if err == nil {
		m.unsent = next
	}
	return err
}
