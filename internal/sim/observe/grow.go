package observe

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

// eachStep does its part of each step of growth, at its time or when the last is done. One that the run does not see finished fails it.
func (o *Observer) eachStep(ctx context.Context, do func(ctx context.Context, step int) error) {
	select {
	case <-o.begun:
	case <-ctx.Done():
		return
	}
	for i, step := range o.scenario.Growth {
		clock.Sleep(ctx, time.Until(o.zero.Add(step.At)))
		if err := do(ctx, i); err != nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.failures = errors.Join(o.failures, fmt.Errorf("the growth at %v was not finished: %w", step.At, err))
			return
		}
	}
}

// insist tries something until it works. If the run ends first, it returns the last failure before that.
func insist(ctx context.Context, try func() error) error {
	last := ctx.Err()
	for ctx.Err() == nil {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		clock.Sleep(ctx, pollInterval)
	}
	return last
}

func (o *Observer) tell(format string, args ...any) {
	o.log.Printf("%7.2f s  %s", time.Since(o.zero).Seconds(), fmt.Sprintf(format, args...))
}

func (o *Observer) addNodes(ctx context.Context, step int) error {
	for node := o.scenario.NodesBy(step); node < o.scenario.NodesBy(step+1); node++ {
		if err := insist(ctx, func() error { return o.AddNode(ctx, node) }); err != nil {
			return err
		}
		o.tell("node %d added", node)
	}
	return nil
}

// addRegions adds those in which a step enrols the first devices. The hosts enrol them.
func (o *Observer) addRegions(ctx context.Context, step int) error {
	s := o.scenario
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Growth[step].Enroll)), func(name string) bool {
		return s.EnrolledBy(step, s.Regions[s.Region(name)]) > 0
	})
	if len(names) == 0 {
		return nil
	}
	return insist(ctx, func() error {
		_, err := o.client.AddRegions(ctx, api.NewRegions{Names: names})
		if err == nil {
			o.tell("%d regions added", len(names))
		}
		return err
	})
}

func (o *Observer) moveDevices(ctx context.Context, step int) error {
	move := o.scenario.Growth[step].Move
	if move == nil {
		return nil
	}
	var ids []checkin.DeviceID
	err := insist(ctx, func() error {
		page, err := o.client.Devices(ctx, client.DeviceFilter{Region: move.From, Limit: move.Devices})
		if err != nil || len(page.Devices) < move.Devices {
			return errors.Join(err, fmt.Errorf("%s lists only %d devices", move.From, len(page.Devices)))
		}
		for _, d := range page.Devices {
			ids = append(ids, d.ID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	asked := time.Since(o.zero)
	err = insist(ctx, func() error { return o.client.Move(ctx, ids, move.To) })
	var arrived []history.Move
	if err == nil {
		err = insist(ctx, func() (err error) {
			arrived, err = o.allArrivals(ctx, move, ids)
			return err
		})
	}
	if err != nil {
		// The run has ended. The homes that have come must still be judged in their new region.
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastLookTimeout)
		defer cancel()
		err = errors.Join(err, insist(last, func() (err error) {
			arrived, err = o.arrivals(last, move, ids)
			return err
		}))
	}
	o.tell("%d devices moved from %s to %s", len(arrived), move.From, move.To)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range arrived {
		m.Asked = asked
		o.moves = append(o.moves, m)
	}
	return err
}

// lastLookTimeout is how long the end of a run waits to learn which homes an unfinished move has moved.
const lastLookTimeout = 10 * time.Second

// allArrivals is arrivals, but fails unless the move is over.
func (o *Observer) allArrivals(ctx context.Context, move *scenario.Move, ids []checkin.DeviceID) ([]history.Move, error) {
	if open, err := o.client.Moves(ctx); err != nil || len(open) > 0 {
		return nil, errors.Join(err, fmt.Errorf("devices are still moving: %v", open))
	}
	arrived, err := o.arrivals(ctx, move, ids)
	if err == nil && len(arrived) != len(ids) {
		err = fmt.Errorf("%s lists %d of the %d devices that were moved there", move.To, len(arrived), len(ids))
	}
	return arrived, err
}

// arrivals returns where in its plans each device changed its region, for those that have.
func (o *Observer) arrivals(ctx context.Context, move *scenario.Move, ids []checkin.DeviceID) (arrived []history.Move, _ error) {
	for filter := (client.DeviceFilter{Region: move.To, Limit: api.MaxEnrolment}); ; {
		page, err := o.client.Devices(ctx, filter)
		if err != nil {
			return nil, err
		}
		for _, d := range page.Devices {
			if slices.Contains(ids, d.ID) {
				arrived = append(arrived, history.Move{Device: uint64(d.ID), After: uint64(d.MovedAfter), Region: o.scenario.Region(move.To)})
			}
		}
		if filter.After = page.Next; page.Next == "" {
			return arrived, nil
		}
	}
}

// forRegionsSoFar returns a contract without the regions that have no share, and have yet to be added.
func (o *Observer) forRegionsSoFar(ctx context.Context, c api.Contract) api.Contract {
	if len(o.scenario.Growth) == 0 {
		return c
	}
	status, _ := o.client.Contract(ctx) // if this fails, the contract may be refused, and is then tried again
	c.Shares = maps.Clone(c.Shares)
	maps.DeleteFunc(c.Shares, func(region string, share unit.Watts) bool {
		_, added := status.Contract.Shares[region]
		return !added && share == 0
	})
	return c
}
