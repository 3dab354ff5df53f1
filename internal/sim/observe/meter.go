package observe

import (
	"context"
	"fmt"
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
	admin    *client.Client
	poster   *client.Client // has a token that can only post; nil until that has been made
	failures int
	hz       func(time.Time) float64
	unsent   time.Time
}

// NewMeter returns a meter whose trace begins now. It uses c only to make its own token.
func NewMeter(c *client.Client, hz func(time.Time) float64) *Meter {
	return &Meter{admin: c, hz: hz, unsent: time.Now()}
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
	if m.poster == nil {
		// An attempt whose answer was lost may have taken its name.
		token, err := m.admin.CreateToken(ctx, fmt.Sprint("meter-", time.Now().UnixMilli()), "meter")
		if err != nil {
			return err
		}
		m.poster = m.admin.WithToken(token.Secret)
	}
	if err := m.poster.PostMeter(ctx, samples); err != nil {
		m.failures++
		m.poster.Prefer(m.failures) // a node that is cut off may not know the token
		return err
	}
	m.unsent = next
	return nil
}
