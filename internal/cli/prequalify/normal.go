package prequalify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/api"
	"prearm/internal/core/nordic"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// mostArmedPercent of its sale is the most that a region may hold in a test of FCR-N. Any more is cover for others.
const mostArmedPercent = 105

// mostApart is how far the nodes' clocks may be from the meter's in such a test.
const mostApart = 400 * time.Millisecond

// playNormal plays a test of FCR-N. Homes file no reports of it, so the response is read from the measured log.
func (p *Player) playNormal(ctx context.Context, test nordic.Test) (Result, error) {
	var lags, batteries time.Duration
	group, err := p.roster(ctx, func(d *api.Device) {
		if d.Kind == checkin.Battery && d.Offer+d.Armed > 0 {
			lags, batteries = lags+cmp.Or(d.SensorLag.Duration(), nordic.DefaultSensorLag), batteries+1
		}
	})
	if err != nil {
		return Result{}, err
	}
	cluster, err := p.Client.Cluster(ctx)
	if err != nil {
		return Result{}, err
	}
	if err := checkClocks(cluster); err != nil {
		return Result{}, err
	}
	now, region, err := p.awaitNormal(ctx)
	if err != nil {
		return Result{}, err
	}
	played, err := p.order(ctx, test, group, now, region.Sold, func(_ context.Context, _ api.Test, c api.Capacity) error {
		if r, err := p.normalRegion(c); err == nil && r.Sold != region.Sold {
			return fmt.Errorf("%s was to play %g MW, and now has %g MW: book one share for the whole time", p.Region, region.Sold.MW(), r.Sold.MW())
		}
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	reports, err := p.Client.TestLog(ctx, played)
	if err != nil {
		return Result{}, err
	}
	seconds, err := p.Client.MeasuredLog(ctx, p.Region, played.Start, played.End.Add(time.Second))
	if err != nil {
		return Result{}, err
	}
	if err := cmp.Or(p.checkUndisturbed(ctx, played, reports), checkWhole(seconds, played, region.Sold)); err != nil {
		return Result{}, fmt.Errorf("%s: %w", test.Name, err)
	}
	r := Result{
		Log:    nordic.Log{Test: test, Capacity: region.Sold, SensorLag: (lags / max(batteries, 1)).Round(time.Millisecond)},
		Region: p.Region, Product: plan.FCRN.String(), Start: played.Start, Homes: region.Homes, Played: region.Sold,
	}
	r.Response = atSteps(seconds, func(s api.LogSecond) unit.Watts { return *s.Baseline - *s.Draw })
	r.Baselines = atSteps(seconds, func(s api.LogSecond) unit.Watts { return *s.Baseline })
	return r, nil
}

// checkClocks refuses a cluster whose log could be a second out of step with a signal, which would falsify the phase of a sine.
// Homes play by their nodes' clocks, and the log is moved to the nearest second of the meter's.
func checkClocks(c api.Cluster) error {
	var meter time.Duration
	if c.Clock.MeterAhead != nil {
		meter = c.Clock.MeterAhead.Duration()
	}
	for _, node := range c.Nodes {
		if apart := (meter - node.ClockAhead.Duration()).Abs(); apart > mostApart {
			return fmt.Errorf("the clocks of a node and the reference meter are %v apart, and a test needs %v or less: synchronise them", apart, mostApart)
		}
	}
	return nil
}

// checkWhole returns why a measured log is not that of a whole test, if it is not.
func checkWhole(seconds []api.LogSecond, played api.Test, sold unit.Watts) error {
	if want := int(played.End.Sub(played.Start)/time.Second) + 1; len(seconds) < want {
		return fmt.Errorf("the measured log has %d of its %d seconds", len(seconds), want)
	}
	for _, s := range seconds {
		switch at := s.At.UTC().Format(time.TimeOnly); {
		case s.Frequency != nil && (*s.Frequency < 49.9 || *s.Frequency > 50.1):
			return fmt.Errorf("%w or rise, to %g Hz at %s UTC", ErrYielded, *s.Frequency, at)
		case s.Draw == nil || s.Baseline == nil:
			return fmt.Errorf("%w: the measured log, which needs a live reference meter, has a gap at %s UTC", errCutShort, at)
		case s.Armed > sold.Percent(mostArmedPercent):
			return fmt.Errorf("the region held %g MW at %s UTC, and was to play %g MW: it may have been covering for others", s.Armed.MW(), at, sold.MW())
		}
	}
	return nil
}

// atSteps returns a figure of the log at each step, by straight lines between its seconds.
func atSteps(seconds []api.LogSecond, figure func(api.LogSecond) unit.Watts) (steps []unit.Watts) {
	const perSecond = unit.Watts(time.Second / nordic.Step)
	for i, s := range seconds[1:] {
		from, to := figure(seconds[i]), figure(s)
		for step := range perSecond {
			steps = append(steps, from+(to-from)*step/perSecond)
		}
	}
	return steps
}

func (p *Player) normalRegion(c api.Capacity) (api.ContinuousRegion, error) {
	if !slices.ContainsFunc(c.Regions, func(r api.Region) bool { return r.Name == p.Region }) {
		return api.ContinuousRegion{}, fmt.Errorf("there is no region %q: see prearm status", p.Region)
	}
	if c.Continuous == nil || c.Continuous.Product != plan.FCRN {
		return api.ContinuousRegion{}, fmt.Errorf("the fleet's envelope does not name %v: see prearm envelope widen", plan.FCRN)
	}
	for _, r := range c.Continuous.Regions {
		if r.Name == p.Region {
			return r, nil
		}
	}
	return api.ContinuousRegion{Name: p.Region}, nil
}

// awaitNormal returns the cluster's time at a reading in which the region holds its sale of FCR-N.
func (p *Player) awaitNormal(ctx context.Context) (time.Time, api.ContinuousRegion, error) {
	for began, told := time.Now(), false; ; {
		capacity, err := p.Client.Capacity(ctx)
		if err != nil {
			return time.Time{}, api.ContinuousRegion{}, err
		}
		switch r, err := p.normalRegion(capacity); {
		case err != nil:
			return time.Time{}, r, err
		case r.Sold == 0:
			return time.Time{}, r, fmt.Errorf("%s has no sale of %v running: book the share that you apply for, with prearm contract results", r.Name, plan.FCRN)
		case r.Armed >= r.Sold.Percent(100-mostAbsentPercent) && r.Armed <= r.Sold.Percent(mostArmedPercent):
			return capacity.Time, r, nil
		case time.Since(began) > restTimeout:
			return time.Time{}, r, fmt.Errorf("%s holds %g MW of %v, and has sold %g MW: wait, or change its share", r.Name, r.Armed.MW(), plan.FCRN, r.Sold.MW())
		case !told:
			told = true
			fmt.Fprintf(p.Progress, "waiting up to %v for %s to hold its share: it has %g of its %g MW\n", restTimeout, r.Name, r.Armed.MW(), r.Sold.MW())
		}
		if !clock.Sleep(ctx, pollInterval) {
			return time.Time{}, api.ContinuousRegion{}, errors.New("interrupted: no test is playing")
		}
	}
}
