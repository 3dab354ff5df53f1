package apiserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	// readAhead bounds a statement's memory: this many shards' records at a time.
	readAhead      = 3
	extractTimeout = 30 * time.Second
	// stormPause is the rest before each shard is read, while a storm may break.
	stormPause = time.Second

	// A draft is shared for a while, so that open consoles do not each read every report.
	keepDraft = 5 * time.Second
	keepChart = 10 * time.Minute
)

// stormy reports whether a hundredth of the fleet is responding. Devices say so
// in the check-ins that fall during a dip, which gives warning of the storm.
func (s *Server) stormy() bool {
	var responding, enrolled int
	for _, id := range s.cfg.FleetConfig().Topology.Shards() {
		if summary, ok := s.cfg.Shards.LastKnown(id); ok && s.now().Sub(summary.Time) < usualTimeout {
			responding, enrolled = responding+summary.Responding, enrolled+summary.Enrolled
		}
	}
	return responding*100 > enrolled
}

// extract reads a shard a page at a time, so that no call grows with what is
// stored. Unless it is for one device, it keeps only each one's first reports.
func (s *Server) extract(ctx context.Context, id shard.ID, q shard.Query) (shard.Extract, error) {
	var whole shard.Extract
	allowance := make(shard.Allowance)
	for {
		page, err := s.extractPage(ctx, id, q)
		if err != nil {
			return shard.Extract{}, err
		}
		if q.Device == 0 {
			page.Reports = allowance.Take(page.Reports)
		}
		if q.After == 0 {
			whole = page
		} else {
			whole.Reports = append(whole.Reports, page.Reports...)
		}
		if page.More == 0 {
			whole.Allowance = allowance
			return whole, nil
		}
		q.After, q.Through, q.NoMembers = page.More, page.Through, true
	}
}

// giveWay returns the context for reading one page, after a pause if there may
// be a storm: re-arming the fleet comes before any export.
func (s *Server) giveWay(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.stormy() {
		clock.Sleep(ctx, stormPause)
	}
	return context.WithTimeout(ctx, extractTimeout)
}

func (s *Server) extractPage(ctx context.Context, id shard.ID, q shard.Query) (shard.Extract, error) {
	ctx, cancel := s.giveWay(ctx)
	defer cancel()
	x, err := s.cfg.Shards.Extract(ctx, id, q)
	if err != nil {
		return x, fmt.Errorf("reading the reports of shard %d: %w", id, err)
	}
	return x, nil
}

// A portion is one shard's records of an event, or the reason that there are none.
type portion struct {
	cut     settlement.Cut
	records []settlement.Record
	// reach holds the times at which events were looked for.
	reach settlement.Span
	err   error
}

// gather visits each shard's portion, in order. A cut through zero is made now.
func (s *Server) gather(ctx context.Context, r *settlement.Revision, cuts []settlement.Cut, visit func(portion) error) error {
	e := r.Event
	if retention := s.cfg.FleetConfig().Retention; retention.Expired(e) {
		return huma.Error410Gone(fmt.Sprintf("the reports from before %v have been exported and deleted: "+
			"the closed statement of event %d is in an export that prearm retention show lists", retention.Before, e.ID))
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	reports := r.Around.Holes.Reports(e)
	var coming []chan portion
	for len(cuts) > 0 || len(coming) > 0 {
		for ; len(cuts) > 0 && (len(coming) == 0 || len(coming) < readAhead && !s.stormy()); cuts = cuts[1:] {
			cut, arrival := cuts[0], make(chan portion, 1)
			coming = append(coming, arrival)
			fetching.Go(func() {
				q := shard.Query{From: reports.From, To: reports.To, Through: cut.Through}
				x, err := s.extract(ctx, cut.Shard, q)
				records, reach := settlement.Fold(e, r.Around, x)
				r.Limit(records)
				made := settlement.Cut{Shard: cut.Shard, Through: x.Through, Totals: settlement.Total(records), FirstMinute: x.FirstMinute(q)}
				arrival <- portion{made, records, reach, err}
			})
		}
		if err := visit(<-coming[0]); err != nil {
			return err
		}
		coming = coming[1:]
	}
	return nil
}

// replay visits the portions that a revision was made from, or fails.
func (s *Server) replay(ctx context.Context, r *settlement.Revision, visit func(portion) error) error {
	return s.gather(ctx, r, r.Cuts, func(p portion) error {
		if p.err != nil {
			return p.err
		}
		if cut, _ := r.Cut(p.cut.Shard); cut != p.cut {
			return fmt.Errorf("shard %d no longer holds the reports that revision %d was made from, as after a restore from an older backup", cut.Shard, r.Number)
		}
		return visit(p)
	})
}

// drawn is a revision with its chart.
type drawn struct {
	revision settlement.Revision
	chart    *settlement.Chart
}

// draft settles an event as things stand, without the shards that cannot be heard.
func (s *Server) draft(ctx context.Context, c *fleet.Case) (drawn, error) {
	r := settlement.Revision{Made: s.now(), Event: c.Event, Trace: c.Trace.Sum(), Sale: c.Sale}
	brief, cancel := context.WithTimeout(ctx, usualTimeout)
	defer cancel()
	around, err := s.cfg.Fleet.Surroundings(brief, c.Event.Shown())
	if err != nil {
		return drawn{}, err
	}
	r.Around = around
	r.Longest = settlement.Longest(c.Event, c.Trace)
	r.Excluded = c.Exclusions
	var cuts []settlement.Cut
	for _, reading := range s.read(ctx, s.cfg.FleetConfig().Topology, longSummaryTimeout) {
		if reading.heard {
			cuts = append(cuts, settlement.Cut{Shard: reading.Shard})
		} else {
			r.Lacking = append(r.Lacking, reading.Shard)
		}
	}
	series := settlement.NewSeries(c.Event)
	reach := c.Event.Shown()
	err = s.gather(ctx, &r, cuts, func(p portion) error {
		if p.err != nil {
			r.Lacking = append(r.Lacking, p.cut.Shard)
			return ctx.Err()
		}
		r.Cuts = append(r.Cuts, p.cut)
		reach = reach.Hull(p.reach)
		series.Add(p.records)
		return nil
	})
	slices.Sort(r.Lacking)
	r.Around = around.Within(reach)
	chart := series.Chart(c.Trace, c.Sale)
	r.Score, r.Lenient, r.Peak = chart.Score(c.Event), chart.LenientScore(c.Event), slices.Max(chart.Response)
	return drawn{r, chart}, err
}

type chartKey struct {
	event    settlement.EventID
	revision int
	trace    uint32
}

// drawn returns a revision's chart, or with revision zero, a recent draft.
func (s *Server) drawn(ctx context.Context, c *fleet.Case, r settlement.Revision) (drawn, error) {
	key, keep, trace := chartKey{event: c.Event.ID}, keepDraft, c.TraceOf(&r)
	if r.Number != 0 {
		key, keep = chartKey{c.Event.ID, r.Number, trace.Sum()}, keepChart
	}
	return s.charts.get(ctx, key, keep, func(ctx context.Context) (drawn, error) {
		if err := s.exports.enter(ctx); err != nil {
			return drawn{}, err
		}
		defer s.exports.leave()
		if r.Number == 0 {
			return s.draft(ctx, c)
		}
		chart, err := s.replayChart(ctx, &r, trace)
		return drawn{r, chart}, err
	})
}

func (s *Server) replayChart(ctx context.Context, r *settlement.Revision, trace settlement.Trace) (*settlement.Chart, error) {
	series := settlement.NewSeries(r.Event)
	err := s.replay(ctx, r, func(p portion) error {
		series.Add(p.records)
		return nil
	})
	return series.Chart(trace, r.Sale), err
}
