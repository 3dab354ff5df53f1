package observe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"prearm/api"
	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/warrant"
)

// continuousPrice is made up. A sale needs one for its homes to earn anything.
const continuousPrice = "20 EUR"

// sellContinuous has the authority allow the scenario's continuous product, and books its sales at time zero.
func (o *Observer) sellContinuous(ctx context.Context) {
	c := o.scenario.Continuous
	err := insist(ctx, func() error {
		allowed := plan.Envelope{LeastSustain: contract.MaxSustain, Continuous: c.Preset()} // which widens nothing else
		return o.client.Widen(ctx, warrant.WideningTo(allowed, unit.FromTime(time.Now())))
	})
	select {
	case <-o.begun:
	case <-ctx.Done():
		return
	}
	var results []api.ContinuousSale
	for _, sale := range c.Sales {
		for _, r := range o.scenario.Regions {
			if from := o.zero.Add(sale.At); sale.Share(r.Name) > 0 {
				results = append(results, api.ContinuousSale{From: from, To: from.Add(sale.For), Region: r.Name, Product: c.Preset(), Share: sale.Share(r.Name), Price: continuousPrice})
			}
		}
	}
	if err == nil && len(results) > 0 {
		err = insist(ctx, func() error {
			_, err := o.client.Overselling().BookContinuous(ctx, results) // homes have not yet said what they could hold
			return err
		})
	}
	if err != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.failures = errors.Join(o.failures, fmt.Errorf("%s was not sold: %w", c.Product, err))
	}
}

func continuousSales(s *scenario.Scenario) *history.Continuous {
	if s.Continuous == nil {
		return nil
	}
	c := &history.Continuous{Product: s.Continuous.Product}
	for _, sale := range s.Continuous.Sales {
		sold := history.ContinuousSale{At: sale.At, Until: sale.At + sale.For}
		for _, r := range s.Regions {
			sold.Shares = append(sold.Shares, sale.Share(r.Name))
		}
		c.Sales = append(c.Sales, sold)
	}
	return c
}

// noteContinuous adds to a call what its answer said of the continuous product.
func noteContinuous(call *history.Call, said *api.ContinuousReserve) {
	if said == nil {
		return
	}
	for _, r := range said.Regions {
		for i := range call.Regions {
			if c := &call.Regions[i]; c.Region == r.Name {
				c.ContinuousArmed, c.ContinuousRoom = r.Armed, r.Room
			}
		}
	}
}

// quarters fetches the records, the scores and the measured log of the whole run.
func (o *Observer) quarters(ctx context.Context) (*history.Quarters, error) {
	if o.scenario.Continuous == nil {
		return nil, nil
	}
	q, first, end := new(history.Quarters), o.epoch.Truncate(plan.Quarter), o.zero.Add(o.scenario.Duration)
	scores, err := o.client.QuarterScores(ctx, first, end)
	if err != nil {
		return nil, fmt.Errorf("fetch the quarter-hours' scores: %w", err)
	}
	for _, s := range scores {
		q.Scores = append(q.Scores, history.QuarterScore{From: unit.FromTime(s.From), Group: s.Group, Gaps: s.Gaps, Error: s.Error})
	}
	for _, region := range o.scenario.Regions {
		var logged []history.LoggedSecond
		for from := first; from.Before(end); from = from.Add(plan.Quarter) {
			records, recordsErr := o.client.TallyRecords(ctx, region.Name, from)
			seconds, logErr := o.client.MeasuredLog(ctx, region.Name, from, from.Add(plan.Quarter))
			if err := errors.Join(recordsErr, logErr); err != nil {
				return nil, fmt.Errorf("fetch %s's quarter-hour from %v: %w", region.Name, from, err)
			}
			for _, r := range records {
				q.Records = append(q.Records, history.QuarterRecord{From: unit.FromTime(r.From), Device: uint64(r.Device), Status: r.Status, Length: r.Length, Up: r.Up, Down: r.Down})
			}
			for _, s := range seconds {
				if s.Draw != nil && s.Baseline != nil {
					logged = append(logged, history.LoggedSecond{At: unit.FromTime(s.At), Armed: s.Armed, Covered: s.Covered, Gives: *s.Baseline - *s.Draw})
				}
			}
		}
		q.Logs = append(q.Logs, logged)
	}
	return q, nil
}
