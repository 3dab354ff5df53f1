// Package prequalify plays a grid operator's tests to a region, through the API, and writes what the operator asks to see.
package prequalify

import (
	"cmp"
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
	// watchInterval is how often a test is looked at while it plays, in case it has been stopped.
	watchInterval = 2 * time.Second
)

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
	// Played is the shares of the homes that played it through, and Absent those of the few that did not.
	Played, Absent unit.Watts
	// Baselines is the baseline at each step, in a test of FCR-N. Homes is then those that offer it.
	Baselines []unit.Watts `json:",omitempty"`
	// LagGiven says that the user's figure has taken the place of the homes' SensorLag.
	LagGiven bool `json:"-"`
}

// Play plays one test, and returns once it has been reported. It fails unless the homes that held the share played it through.
// If ctx ends first, it stops the test.
func (p *Player) Play(ctx context.Context, test nordic.Test) (Result, error) {
	if test.Kind.Normal() {
		return p.playNormal(ctx, test)
	}
	if _, _, err := p.awaitRest(ctx); err != nil {
		return Result{}, err
	}
	group, held, lag, err := p.homes(ctx)
	if err != nil {
		return Result{}, err
	}
	capacity, region, err := p.awaitRest(ctx) // again, since a long roster takes time
	if err != nil {
		return Result{}, err
	}
	var restoring restoringLog
	played, err := p.order(ctx, test, group, capacity.Time, region.Share, func(ctx context.Context, played api.Test, c api.Capacity) error {
		if test.Kind.FromLeastStore() {
			restoring.read(ctx, p, played)
		}
		return checkSameSale(region, c.Regions)
	})
	if err != nil {
		return Result{}, err
	}

	log, err := p.Client.TestLog(ctx, played)
	if err != nil {
		return Result{}, err
	}
	turnout := countTurnout(held, log.Parts, region.Share, p.MostWatts, lastActive(test.Signal, region.Product.Rules))
	if err := cmp.Or(p.checkUndisturbed(ctx, played, log), turnout.check(region.Share)); err != nil {
		return Result{}, fmt.Errorf("%s: %w", test.Name, err)
	}
	if turnout.absent() > 0 {
		fmt.Fprintf(p.Progress, "%s: homes with %g MW did not report all of it, so its log may be short by that much\n", test.Name, turnout.absent().MW())
	}
	scored := nordic.Log{Test: test, Capacity: region.Share, Response: log.Response, SensorLag: lag}
	if test.Kind.FromLeastStore() {
		if scored.Restoring, err = restoring.steps(len(log.Response)); err != nil {
			return Result{}, fmt.Errorf("%s: %w", test.Name, err)
		}
	}
	return Result{
		Log:    scored,
		Region: p.Region, Product: region.Product.String(), Side: region.Product.Side, Start: played.Start, Homes: log.Homes, Baseline: log.Baseline,
		Played: turnout.played, Absent: turnout.absent(),
	}, nil
}

// A watch is called at each look while a test lasts. An error stops the test.
type watch func(context.Context, api.Test, api.Capacity) error

// order has a group of homes play a test, and returns once they have had the time to report it. now is by the cluster.
func (p *Player) order(ctx context.Context, test nordic.Test, group []checkin.ShardID, now time.Time, share unit.Watts, w watch) (api.Test, error) {
	status, err := p.Client.Contract(ctx)
	if err != nil {
		return api.Test{}, err
	}
	notice := 2*status.Ordered.CheckIn.Duration() + orderMargin
	signed := warrant.Test{Start: unit.FromTime(now.Add(notice).Truncate(time.Second)), Shards: group, MostWatts: p.MostWatts, Signal: test.Signal}
	signed.LeastStore, signed.Continuous = test.Kind.FromLeastStore(), test.Kind.Normal()
	if err := p.Client.OrderTest(ctx, p.Region, &signed); err != nil {
		return api.Test{}, err
	}
	fmt.Fprintf(p.Progress, "%s: %g MW from %v, for %v\n", test.Name, share.MW(), signed.Start, test.Signal.Length().Round(time.Second))
	played := api.Test{Region: p.Region, Start: signed.Start.Time(), End: signed.End().Time()}
	if why := p.awaitEnd(ctx, played, notice+test.Signal.Length()+reportTimeout, w); why != nil {
		stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
		defer cancel()
		return played, p.stop(stopping, why)
	}
	return played, nil
}

// awaitEnd waits for so long, or until someone has stopped the test. It fails if ctx ends first, or if the watch does.
func (p *Player) awaitEnd(ctx context.Context, test api.Test, length time.Duration, w watch) error {
	playing, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	for clock.Sleep(playing, watchInterval) {
		// The log is costly to read, so the warning is looked at first. A look that fails only makes the wait longer.
		c, err := p.Client.Capacity(playing)
		if err != nil || !c.Time.Before(test.End) {
			continue
		}
		if err := w(playing, test, c); err != nil {
			return err
		}
		if slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == "under_test" }) {
			continue
		}
		if log, err := p.Client.TestLog(playing, test); err == nil && log.Stopped {
			break
		}
	}
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	return nil
}

// checkSameSale returns an error if a region's homes are now planned for anything but what is tested, or too many could not play it.
func checkSameSale(tested api.Region, now []api.Region) error {
	for _, r := range now {
		switch {
		case r.Name != tested.Name:
		case r.Share != tested.Share || r.Product != tested.Product:
			return fmt.Errorf("%s was to play %g MW of %v, and now has %g MW of %v", r.Name, tested.Share.MW(), tested.Product, r.Share.MW(), r.Product)
		case 100*r.Devices.EarlierAgents > mostAbsentPercent*r.Devices.Leased:
			return fmt.Errorf("%d homes in %s run an agent of release 0.2.0, which plays no test: upgrade them, as prearm device list v0.2.0 shows", r.Devices.EarlierAgents, r.Name)
		case r.Borrowed > tested.Share.Percent(mostAbsentPercent):
			return fmt.Errorf("%s was to play %g MW, and now also covers %g MW for others", r.Name, tested.Share.MW(), r.Borrowed.MW())
		}
	}
	return nil
}

// stop stops a test that cannot count, and says how that went.
func (p *Player) stop(ctx context.Context, why error) error {
	if err := p.Client.StopTest(ctx); err != nil {
		return fmt.Errorf("%w, but the test may still be playing, so run prearm prequalify stop: %w", why, err)
	}
	return fmt.Errorf("%w: the test is stopped, and each home ends it at its next check-in", why)
}

// homes returns the numbers that the ids of the region's homes begin with, what each has armed, and the mean lag of their sensors,
// by those watts. It fails if one has a share with which it would not answer.
func (p *Player) homes(ctx context.Context) (group []checkin.ShardID, held shares, lag time.Duration, _ error) {
	held = make(shares)
	var largest, armed unit.Watts
	var lags float64
	group, err := p.roster(ctx, func(d *api.Device) {
		if d.Armed > 0 && d.Held != nil {
			held[d.ID], largest = d.Armed, max(largest, d.Held.Curve.Watts)
			armed += d.Armed
			lags += float64(d.Armed) * float64(cmp.Or(d.SensorLag.Duration(), nordic.DefaultSensorLag))
		}
	})
	if err != nil {
		return nil, nil, 0, err
	}
	if largest > p.MostWatts {
		return nil, nil, 0, shareTooLarge(largest)
	}
	return group, held, time.Duration(lags / float64(max(armed, 1))).Round(time.Millisecond), nil
}

// roster visits the region's homes, and returns the numbers that their ids begin with.
func (p *Player) roster(ctx context.Context, visit func(*api.Device)) (group []checkin.ShardID, _ error) {
	for filter := (client.DeviceFilter{Region: p.Region, Limit: 1000}); ; {
		page, err := p.Client.Devices(ctx, filter)
		if err != nil {
			return nil, err
		}
		for i, d := range page.Devices {
			if visit(&page.Devices[i]); !slices.Contains(group, d.ID.Shard()) {
				group = append(group, d.ID.Shard())
			}
		}
		if filter.After = page.Next; page.Next == "" {
			return group, nil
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

// checkUndisturbed returns an error if the cluster knows of something that ended the test.
func (p *Player) checkUndisturbed(ctx context.Context, played api.Test, log api.TestLog) error {
	if log.Stopped {
		return errors.New("it was stopped before its end: prearm audit says by whom")
	}
	events, err := p.Client.Events(ctx)
	if err != nil {
		return err
	}
	for _, e := range events {
		if e.Crossing.Before(played.End) && e.End.After(played.Start) {
			return fmt.Errorf("%w, event %d", ErrYielded, e.ID)
		}
	}
	return nil
}
