// Package prequalify plays a grid operator's tests to a region, through the API, and writes what the operator asks to see.
package prequalify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/nordic"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

const (
	pollInterval = 2 * time.Second
	// restTimeout is how long a region may take to be armed and at rest before a test.
	restTimeout = 5 * time.Minute
	// reportTimeout is how long homes are given to report. Every reachable one does so within it.
	reportTimeout = 30 * time.Second
	// orderMargin is the part of a test's notice that is for ordering it, and for resends.
	orderMargin = 5 * time.Second
	// leastReportingPercent of the homes that held plans must report a test. Fewer means that it was cut short.
	leastReportingPercent = 90
)

// ErrYielded says that a test must be played again.
var ErrYielded = errors.New("it gave way to a real dip")

// A Player plays tests to one region.
type Player struct {
	// Client must act as the authority.
	Client *client.Client
	Region string
	// MostWatts is the largest share with which a home may answer.
	MostWatts unit.Watts
	// Progress is told what is going on.
	Progress io.Writer
}

// A Result is one test as it was played. Its capacity is the region's share.
type Result struct {
	nordic.Log
	Region, Product string
	Start           time.Time
	// Side is the product's. The signal and the response are as homes saw them, in its mirror.
	Side plan.Side `json:",omitempty"`
	// Homes is how many reported, and Baseline what those drew beforehand.
	Homes    int
	Baseline unit.Watts
}

// Play plays one test, and returns once it has been reported. If ctx ends first, it stops the test.
func (p *Player) Play(ctx context.Context, test nordic.Test) (Result, error) {
	group, err := p.group(ctx)
	if err != nil {
		return Result{}, err
	}
	capacity, region, err := p.awaitRest(ctx)
	if err != nil {
		return Result{}, err
	}
	status, err := p.Client.Contract(ctx)
	if err != nil {
		return Result{}, err
	}
	notice := 2*status.Ordered.CheckIn.Duration() + orderMargin
	signed := warrant.Test{Start: unit.FromTime(capacity.Time.Add(notice).Truncate(time.Second)), Shards: group, MostWatts: p.MostWatts, Signal: test.Signal}
	if err := p.Client.OrderTest(ctx, p.Region, &signed); err != nil {
		return Result{}, err
	}
	fmt.Fprintf(p.Progress, "%s: %g MW from %v, for %v\n", test.Name, region.Share.MW(), signed.Start, test.Signal.Length().Round(time.Second))
	if !clock.Sleep(ctx, notice+test.Signal.Length()+reportTimeout) {
		stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
		defer cancel()
		return Result{}, p.stop(stopping)
	}

	played := api.Test{Region: p.Region, Start: signed.Start.Time(), End: signed.End().Time()}
	log, err := p.Client.TestLog(ctx, played)
	if err != nil {
		return Result{}, err
	}
	if err := p.checkUndisturbed(ctx, played, log.Homes, region.Devices.Leased); err != nil {
		return Result{}, fmt.Errorf("%s: %w", test.Name, err)
	}
	return Result{
		Log:    nordic.Log{Test: test, Capacity: region.Share, Response: log.Response},
		Region: p.Region, Product: region.Product.String(), Side: region.Product.Side, Start: played.Start, Homes: log.Homes, Baseline: log.Baseline,
	}, nil
}

// stop stops an interrupted test, and says how that went.
func (p *Player) stop(ctx context.Context) error {
	if err := p.Client.StopTest(ctx); err != nil {
		return fmt.Errorf("interrupted, but the test may still be playing, so run prearm prequalify stop: %w", err)
	}
	return errors.New("interrupted: the test is stopped, and each home ends it at its next check-in")
}

// group returns the numbers that the ids of the region's homes begin with.
func (p *Player) group(ctx context.Context) (shards []checkin.ShardID, _ error) {
	for filter := (client.DeviceFilter{Region: p.Region, Limit: 1000}); ; {
		page, err := p.Client.Devices(ctx, filter)
		for _, d := range page.Devices {
			if !slices.Contains(shards, d.ID.Shard()) {
				shards = append(shards, d.ID.Shard())
			}
		}
		if filter.After = page.Next; err != nil || page.Next == "" {
			return shards, err
		}
	}
}

// awaitRest returns a reading in which the region is armed, and none of its homes is responding.
func (p *Player) awaitRest(ctx context.Context) (api.Capacity, api.Region, error) {
	for began, told := time.Now(), false; ; {
		capacity, err := p.Client.Capacity(ctx)
		if err != nil {
			return capacity, api.Region{}, err
		}
		i := slices.IndexFunc(capacity.Regions, func(r api.Region) bool { return r.Name == p.Region })
		if i < 0 {
			return capacity, api.Region{}, fmt.Errorf("there is no region %q: see prearm status", p.Region)
		}
		// A few homes with faulty sensors may never be at rest.
		switch r := capacity.Regions[i]; {
		case r.Share == 0:
			return capacity, r, fmt.Errorf("%s has no share: give it the one that you apply for", r.Name)
		case capacity.Change == nil && r.Armed >= r.Share && r.Borrowed == 0 && r.Devices.Responding*20 <= r.Devices.Leased:
			return capacity, r, nil
		case time.Since(began) > restTimeout:
			return capacity, r, fmt.Errorf("%s has %g of its %g MW armed, covers %g MW for others, and has %d homes responding: wait, or lower its share",
				r.Name, r.Armed.MW(), r.Share.MW(), r.Borrowed.MW(), r.Devices.Responding)
		case !told:
			told = true
			fmt.Fprintf(p.Progress, "waiting up to %v for %s to be fully armed and at rest: it has %g of its %g MW\n", restTimeout, r.Name, r.Armed.MW(), r.Share.MW())
		}
		if !clock.Sleep(ctx, pollInterval) {
			return capacity, api.Region{}, errors.New("interrupted: no test is playing")
		}
	}
}

// checkUndisturbed returns an error if the log is not that of the whole test.
func (p *Player) checkUndisturbed(ctx context.Context, played api.Test, reported, homes int) error {
	events, err := p.Client.Events(ctx)
	if err != nil {
		return err
	}
	for _, e := range events {
		if e.Crossing.Before(played.End) && e.End.After(played.Start) {
			return fmt.Errorf("%w, event %d", ErrYielded, e.ID)
		}
	}
	if 100*reported < leastReportingPercent*homes {
		return fmt.Errorf("only %d of %d homes reported it: see that they can be reached, and that their firmware plays tests", reported, homes)
	}
	return nil
}
