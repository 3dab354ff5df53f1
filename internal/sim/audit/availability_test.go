//go:build audit

package audit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"prearm/api/client"
	"prearm/internal/sim/history"
)

// invoicer reads the availability over and over. Whichever node answers, the armed
// energy must not fall. In the end it must be no more than the devices acknowledged,
// and more than half of that.
func (t *trial) invoicer() clerk {
	read := func(ctx context.Context, node *client.Client) (joules float64, err error) {
		periods, err := node.Availability(ctx, t.zero.Add(-time.Hour), t.zero.Add(time.Hour))
		for _, p := range periods {
			joules += float64(p.Mean) * (30 * time.Minute).Seconds()
		}
		return joules, err
	}
	var latest float64
	step := func(d *desk) bool {
		return d.call("read the availability", func(ctx context.Context, node *client.Client) error {
			joules, err := read(ctx, node)
			if err != nil {
				return err
			}
			if joules < latest {
				t.Errorf("at %v the armed energy has fallen from %.0f J to %.0f J", t.now(), latest, joules)
			}
			latest = joules
			return nil
		})
	}
	var oneAtATime sync.Mutex
	return clerk{"invoicer", step, func(ctx context.Context, node *client.Client) error {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		joules, err := read(ctx, node)
		if err != nil {
			return err
		}
		most := t.acknowledgedEnergy(history.At(time.Now()))
		t.Logf("the availability is %.3f of what was acknowledged", joules/most)
		if joules > most || joules < max(latest, most/2) {
			return fmt.Errorf("the armed energy is %.0f J; it was %.0f J, and the devices acknowledged %.0f J", joules, latest, most)
		}
		return nil
	}}
}

// acknowledgedEnergy is the integral, up to a time, of promise 2's bound: the
// share of each device's latest acknowledged plan, for as long as it was unexpired.
func (t *trial) acknowledgedEnergy(until history.Time) (joules float64) {
	type lease struct {
		watts    int32
		from, to history.Time
	}
	t.eachLife(func(l *history.Life) {
		sent, granted := map[uint64]history.Time{}, map[uint64]lease{}
		var version uint64
		var acknowledged lease
		countUntil := func(end history.Time) {
			joules += float64(acknowledged.watts) * max(min(end, acknowledged.to).Sub(acknowledged.from).Seconds(), 0)
		}
		for _, r := range l.Records {
			switch r.Kind {
			case history.Got:
				granted[r.Version] = lease{watts: r.Curve.Watts, to: sent[r.Request].Add(r.Lease)}
			case history.Sent:
				sent[r.Request] = r.At
				if r.Version > version {
					countUntil(r.At)
					version = r.Version
					acknowledged = granted[version]
					acknowledged.from = r.At
				}
			default:
			}
		}
		countUntil(until)
	})
	return joules
}
