package fleetserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"prearm/api/topology"
	"prearm/internal/cluster/multiraft"
	"prearm/internal/core/armed"
	"prearm/internal/core/availability"
	"prearm/internal/core/fleet"
	"prearm/internal/core/settlement"
)

const (
	recordInterval = time.Minute
	// gatherTimeout is within the API's usual timeout, so that the error can name a shard that is away.
	gatherTimeout = 8 * time.Second
	// figuresPerCommand keeps an entry small when a year is first asked for.
	figuresPerCommand = 1000
)

var availabilityCall = newCall[settlement.Span, []fleet.HalfHour]("fleet.availability")

// Availability returns the half hours that meet a span. Their figures are in the fleet group's log first, so no later answer is
// lower but in a new revision. It fails if a shard cannot be heard, since a sum without it would look like a shortfall.
func (s *Server) Availability(ctx context.Context, span settlement.Span) ([]fleet.HalfHour, error) {
	return availabilityCall.Ask(ctx, s.cfg.Host, topology.Fleet, span)
}

// recordEnded records the last two half hours that have ended, while the shards' bounds on them are at their tightest.
func (s *Server) recordEnded(ctx context.Context) error {
	clocks := s.cfg.Mesh.Clocks()
	now := fleet.NowBy(clocks.Cluster, clocks.MeterHeld)
	if now.Cluster == 0 {
		return nil
	}
	running := availability.PeriodOf(cmp.Or(now.Meter, now.Cluster))
	_, err := s.recordAvailability(ctx, topology.Fleet, settlement.Span{From: running.Add(-2 * availability.Period), To: running - 1})
	return err
}

// recordAvailability brings the record up to date for a span, and then reads it.
func (s *Server) recordAvailability(ctx context.Context, _ topology.GroupID, span settlement.Span) (periods []fleet.HalfHour, err error) {
	if refusal := fleet.CheckPeriod(span); refusal != nil {
		return nil, refusal
	}
	brief, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	select {
	case s.recording <- struct{}{}:
		defer func() { <-s.recording }()
	case <-brief.Done():
		return nil, fmt.Errorf("waiting for earlier readers of availability: %w", brief.Err())
	}
	figures, additions, err := s.gatherFloors(brief, span)
	if err == nil {
		err = s.commitNews(ctx, figures, additions)
	}
	if err != nil {
		return nil, err
	}
	err = s.read(ctx, func(state *fleet.State) {
		first := availability.PeriodOf(state.Began())
		for i, p := range state.Periods(span) {
			trusted := state.Meter.Trusted(settlement.Span{From: p.From, To: p.From.Add(availability.Period) - 1})
			periods = append(periods, fleet.HalfHour{Period: p, Armed: state.Availability.Record.Answer(figures[i]), Unfounded: p.From < first, Trusted: trusted})
		}
	})
	return periods, err
}

// gatherFloors adds up every shard's floor. It also returns how many additions the record had before.
func (s *Server) gatherFloors(ctx context.Context, span settlement.Span) (_ []armed.Figures, additions uint64, _ error) {
	if err := s.confirmLeading(); err != nil {
		return nil, 0, err
	}
	var q fleet.FloorsQuery
	config := s.committed()
	err := s.read(ctx, func(state *fleet.State) { q, additions = state.FloorsQuery(span), state.Availability.Additions })
	if err != nil || config == nil {
		return nil, 0, cmp.Or(err, multiraft.ErrNotLeader) // until the cluster has been founded
	}
	for {
		floors, err := s.askFloors(ctx, &config.Topology, q)
		// A shard that misses a change of product goes on counting for the old one, up to the moment of its answer.
		asked := q
		if err == nil {
			err = s.read(ctx, func(state *fleet.State) { q = state.FloorsQuery(span) })
		}
		if err != nil {
			return nil, 0, err
		} else if q.SameSales(asked) {
			return availability.SumFloors(asked.Query, asked.Marks, floors), additions, nil
		}
	}
}

func (s *Server) askFloors(ctx context.Context, t *topology.Topology, q fleet.FloorsQuery) ([]availability.PeriodFloor, error) {
	ids := t.Shards()
	floors := make([][]availability.PeriodFloor, len(ids))
	asking, ctx := errgroup.WithContext(ctx)
	for i, id := range ids {
		asking.Go(func() (err error) {
			floors[i], err = s.cfg.Shards.Availability(ctx, id, q.For(t, id))
			return err
		})
	}
	err := asking.Wait()
	return slices.Concat(floors...), err
}

// commitNews commits those of the figures that would change the record.
func (s *Server) commitNews(ctx context.Context, figures []armed.Figures, additions uint64) error {
	news := slices.Clone(figures)
	err := s.read(ctx, func(state *fleet.State) {
		news = slices.DeleteFunc(news, func(f armed.Figures) bool { return !state.Availability.Record.Changes(f, state.Availability.Gaps) })
	})
	if err != nil {
		return err
	}
	for part := range slices.Chunk(news, figuresPerCommand) {
		out, err := s.commit(fleet.Command{Actor: Itself, Change: &fleet.Armed{Figures: part, Additions: additions}})
		if err != nil {
			return err
		} else if out.Refusal != nil {
			return multiraft.ErrNotLeader // another node has led meanwhile; the caller retries this error
		}
		additions++
	}
	return nil
}

// Month is [fleet.Books.Month].
func (s *Server) Month(ctx context.Context, span settlement.Span) (fleet.Month, error) {
	return monthCall.Ask(ctx, s.cfg.Host, topology.Fleet, span)
}
