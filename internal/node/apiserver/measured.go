package apiserver

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/deposit"
	"prearm/internal/core/fleet"
	"prearm/internal/core/health"
	"prearm/internal/core/measured"
	"prearm/internal/core/quarters"
	"prearm/internal/core/shard"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// This file serves a continuous product's measured log, and scores it.

const (
	// regionHours bounds the rows that are in memory at once, to about 20 MB.
	regionHours = 100
	// lead is more than any product's [measured.Lead].
	lead = 15 * time.Second
	// The alarm is worked out each lineInterval, from the quarter-hour that ended traceDelay ago, by when homes have sent their traces.
	lineInterval, traceDelay = 30 * time.Second, 2 * plan.LongestContinuousInterval
)

func (s *Server) logRoutes() {
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/continuous/log", id: "get-measured-log", summary: "Get a region's power and baseline at each second of up to a day",
		timeout: longTimeout, gate: s.exports,
	}, s.measuredLog)
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/continuous/log.csv", id: "export-measured-log", summary: "Export that in the Nordic operators' columns",
		media: csvMedia, timeout: longTimeout, gate: s.exports,
	}, s.exportMeasuredLog)
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/continuous/scores", id: "list-quarter-scores", summary: "Score each quarter-hour of a continuous product against the reference meter",
		timeout: longTimeout, gate: s.lookups,
	}, s.quarterScores)
}

// A sheet is some regions' rows for a period.
type sheet struct {
	contract.Period
	fleet.ContinuousPast
	rows map[string][]measured.Row
}

func (s *Server) beginSheet(ctx context.Context, period contract.Period) (*sheet, error) {
	past, err := s.cfg.Fleet.Almanac(ctx, fleet.AlmanacQuery{Period: period, Trace: true})
	return &sheet{period, past, make(map[string][]measured.Row)}, err
}

// fill reads the rows of some regions. It fails if a shard does not answer, unless that is to make a gap.
func (s *Server) fill(ctx context.Context, t *sheet, regions []topology.Region, silenceIsGap bool) error {
	var shards []shard.ID
	for _, region := range regions {
		shards = append(shards, region.Shards...)
	}
	logs, err := askEach(ctx, shards, func(ctx context.Context, id shard.ID) (quarters.Log, error) {
		log, err := s.cfg.Shards.Log(ctx, id, quarters.LogQuery{Period: t.Period, Clocks: t.Clocks})
		if err != nil && silenceIsGap {
			return quarters.Log{Seconds: make([]measured.Second, len(t.Frequency)), Unknown: slices.Repeat([]bool{true}, len(t.Frequency))}, nil
		}
		return log, err
	})
	for _, region := range regions {
		t.rows[region.Name] = measured.Rows(t.From, t.Frequency, t.Sales.In(region.Name))
		for _, id := range region.Shards {
			logs[id].AddTo(t.rows[region.Name])
		}
	}
	return err
}

// A groupScore is that of the regions which a buyer scores together.
type groupScore struct {
	group   string
	product plan.ContinuousProduct
	measured.Score
}

// score returns those of the groups that had sold anything in a part of the sheet, in order of name.
func (t *sheet) score(part contract.Period) (scores []groupScore) {
	place := func(at unit.UTC) int { return int((min(max(at, t.From), t.To) - t.From) / 1000) }
	first, end := place(part.From.Add(-lead)), place(part.To.Add(lead))
	groups, products := make(map[string][]measured.Row), make(map[string]plan.ContinuousProduct)
	for region, rows := range t.rows {
		var group string
		if n := sort.Search(len(t.Contracts), func(i int) bool { return t.Contracts[i].From >= part.To }); n > 0 {
			group = t.Contracts[n-1].SaleOf(region).Group
		}
		groups[group] = measured.Join(groups[group], rows[first:end])
		for _, sale := range t.Sales.In(region) {
			if sale.From < part.To && sale.To > part.From {
				products[group] = max(products[group], sale.Product)
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(products)) {
		if score := measured.ScoreOf(products[group], groups[group], place(part.From)-first, place(part.To)-first); score.Seconds > 0 {
			scores = append(scores, groupScore{group, products[group], score})
		}
	}
	return scores
}

// sheetToScore returns all regions' rows for a period and its lead, as far as now, or none if nothing was sold.
func (s *Server) sheetToScore(ctx context.Context, period contract.Period, silenceIsGap bool) (*sheet, error) {
	now := s.now()
	t, err := s.beginSheet(ctx, contract.Period{From: period.From.Add(-lead), To: max(min(period.To.Add(lead), now-now%1000), period.From)})
	if err != nil || len(t.Sales) == 0 {
		return t, err
	}
	return t, s.fill(ctx, t, s.cfg.FleetConfig().Topology.Regions, silenceIsGap)
}

func (s *Server) quarterScores(ctx context.Context, in *Period) (*body[[]api.QuarterScore], error) {
	period, err := in.within(s.now(), plan.Quarter, longestListing)
	if err := cmp.Or(err, s.refuseDeletedLog(period.From)); err != nil {
		return nil, err
	}
	scores, step := []api.QuarterScore{}, time.Duration(min(max(regionHours/len(s.cfg.FleetConfig().Topology.Regions), 1), 24))*time.Hour
	for from := period.From; from < period.To; from = from.Add(step) {
		part := contract.Period{From: from, To: min(from.Add(step), period.To)}
		brief, cancel := s.settler.GiveWay(ctx)
		t, err := s.sheetToScore(brief, part, false)
		if cancel(); err != nil {
			return nil, err
		}
		for quarter := part.From; quarter < part.To; quarter = quarter.Add(plan.Quarter) {
			for _, g := range t.score(contract.Period{From: quarter, To: quarter.Add(plan.Quarter)}) {
				shown := api.QuarterScore{From: quarter.Time(), Group: g.group, Product: g.product, Seconds: g.Seconds, Held: g.Held, Gaps: g.Gaps}
				if part, known := g.ErrorPart(); known {
					shown.Error = &part
				}
				scores = append(scores, shown)
			}
		}
	}
	return reply(scores, nil)
}

// lineWarnings costs nothing while no continuous product is being sold.
func (s *Server) lineWarnings(ctx context.Context) health.Warnings {
	now := s.now()
	if !slices.ContainsFunc(s.cfg.FleetConfig().Continuous, func(sale contract.ContinuousSale) bool { return sale.From <= now && now < sale.To }) {
		return nil
	}
	until := unit.UTC(0).Add(now.Sub(0).Truncate(lineInterval) - traceDelay)
	warnings, _ := s.lines.get(ctx, until, lineInterval, func(ctx context.Context) (w health.Warnings, _ error) {
		ctx, cancel := context.WithTimeout(ctx, 2*summaryTimeout)
		defer cancel()
		recent := contract.Period{From: until.Add(-plan.Quarter), To: until}
		t, _ := s.sheetToScore(ctx, recent, true) // without the fleet group it has no rows, and no_leader gives the remedy
		for _, g := range t.score(recent) {
			w = append(w, health.OfLine(g.product, g.group, g.Score)...)
		}
		return w, nil
	})
	return warnings
}

// eachDay visits a region's rows, a day at a time.
func (s *Server) eachDay(ctx context.Context, region topology.Region, period contract.Period, visit func(from unit.UTC, rows []measured.Row) error) error {
	for from := period.From; from < period.To; from = from.Add(day) {
		brief, cancel := s.settler.GiveWay(ctx)
		t, err := s.beginSheet(brief, contract.Period{From: from, To: min(from.Add(day), period.To)})
		if err == nil {
			err = s.fill(brief, t, []topology.Region{region}, false)
		}
		if cancel(); err == nil {
			err = visit(from, t.rows[region.Name])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// logAsked refuses a period whose log may be gone, since nothing would seem to have been armed.
func (s *Server) logAsked(in *RegionPeriod, longest time.Duration) (region topology.Region, period contract.Period, err error) {
	if region, err = s.regionNamed(in.Region); err == nil {
		period, err = in.within(s.now(), time.Second, longest)
	}
	if err == nil {
		err = s.refuseDeletedLog(period.From)
	}
	return region, period, err
}

func (s *Server) refuseDeletedLog(from unit.UTC) error {
	if before := s.cfg.FleetConfig().Retention.Before.Add(-deposit.TalliesKept); from < before {
		return huma.Error410Gone("the log from before " + before.String() + " has been deleted: see prearm retention show")
	}
	return nil
}

func (s *Server) measuredLog(ctx context.Context, in *RegionPeriod) (*body[[]api.LogSecond], error) {
	region, period, err := s.logAsked(in, day)
	if err != nil {
		return nil, err
	}
	seconds := []api.LogSecond{}
	err = s.eachDay(ctx, region, period, func(from unit.UTC, rows []measured.Row) error {
		for i, r := range rows {
			shown := api.LogSecond{At: (from + 1000*unit.UTC(i)).Time(), Sold: r.Sold, Armed: r.Armed, Covered: r.Covered}
			if !r.Gap() {
				shown.Draw, shown.Baseline = &rows[i].Draw, &rows[i].Baseline
			}
			if r.Frequency != 0 {
				shown.Frequency = new(r.Frequency.Hz())
			}
			seconds = append(seconds, shown)
		}
		return nil
	})
	return reply(seconds, err)
}

func (s *Server) exportMeasuredLog(ctx context.Context, in *RegionPeriod) (*huma.StreamResponse, error) {
	region, period, err := s.logAsked(in, longestListing)
	if err != nil {
		return nil, err
	}
	return s.sendFile(region.Name+"-log.csv", csvMedia, nil, func(w io.Writer) error {
		file := measured.NewNordicFile(w)
		if err := s.eachDay(ctx, region, period, file.Write); err != nil {
			return err
		}
		return file.Write(period.To, nil) // the headings of a period that has no seconds
	}), nil
}
