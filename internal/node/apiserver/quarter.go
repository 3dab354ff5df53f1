package apiserver

import (
	"context"
	"encoding/csv"
	"io"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/quarters"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// longestListing bounds the period of one request about a continuous product's books.
const longestListing = 32 * day

func (s *Server) quarterRoutes() {
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/continuous/records", id: "list-tally-records", summary: "List each of a region's homes' records of one quarter-hour of a continuous product",
		timeout: longTimeout, gate: s.exports,
	}, s.tallyRecords)
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/continuous/records.csv", id: "export-tally-records", summary: "Export those of the quarter-hours that begin in a period",
		media: csvMedia, timeout: -1, gate: s.exports,
	}, s.exportTallyRecords)
	s.logRoutes()
}

// A RegionPeriod is one region's part of a period.
type RegionPeriod struct {
	Period
	Region string `query:"region" required:"true"`
}

func (s *Server) regionNamed(name string) (topology.Region, error) {
	region, exists := s.cfg.FleetConfig().Topology.Region(name)
	if !exists {
		return region, invalid("there is no region %.200q: give one of %q", name, s.cfg.FleetConfig().Regions())
	}
	return region, nil
}

// within returns the period from the first multiple of a step that is in it, until the first that is not, or that is still to come.
func (p Period) within(now unit.UTC, step, longest time.Duration) (contract.Period, error) {
	span, err := p.span(now, day)
	if err == nil && span.To.Sub(span.From) > longest {
		err = invalid("from %v to %v is over %.0f days: ask for a part at a time", span.From, span.To, longest.Hours()/24)
	}
	up := func(t unit.UTC) unit.UTC { return unit.UTC(0).Add((t.Sub(0) + step - time.Millisecond).Truncate(step)) }
	return contract.Period{From: up(span.From), To: max(up(min(span.To, now)), up(span.From))}, err
}

// askEach has each shard's answer to a call, or fails.
func askEach[A any](ctx context.Context, shards []shard.ID, ask func(context.Context, shard.ID) (A, error)) (map[shard.ID]A, error) {
	var mu sync.Mutex
	answers := make(map[shard.ID]A)
	asking, ctx := errgroup.WithContext(ctx)
	for _, id := range shards {
		asking.Go(func() error {
			own, err := ask(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			answers[id] = own
			return err
		})
	}
	return answers, asking.Wait()
}

// refuseDeleted refuses a quarter-hour whose tallies may be gone, since its homes would seem to be missing.
func (s *Server) refuseDeleted(quarter unit.UTC) error {
	if before := s.cfg.FleetConfig().Retention.Before; quarter < before {
		return huma.Error410Gone("the tallies from before " + before.String() + " have been exported and deleted: see prearm retention show")
	}
	return nil
}

// recordsOf returns a region's records of the quarter-hour that begins at a time, in order of shard and then of device.
func (s *Server) recordsOf(ctx context.Context, region topology.Region, quarter unit.UTC) (all []quarters.Record, _ error) {
	ctx, cancel := s.settler.GiveWay(ctx)
	defer cancel()
	past, err := s.cfg.Fleet.Almanac(ctx, fleet.AlmanacQuery{Period: contract.Period{From: quarter, To: quarter.Add(plan.Quarter)}, Trace: true})
	if err != nil {
		return nil, err
	}
	for _, id := range region.Shards {
		movers := map[shard.ID][]checkin.DeviceID{}
		for _, route := range s.cfg.FleetConfig().Topology.Routes {
			for _, other := range route.Shards {
				if _, exists := s.cfg.FleetConfig().Topology.RegionOf(other); exists && slices.Contains(route.Shards, id) {
					movers[other] = append(movers[other], route.Device)
				}
			}
		}
		movers[id] = nil // all of its own homes are wanted
		q := quarters.RecordsQuery{At: quarter, Clocks: past.Clocks}
		leaves, err := askEach(ctx, slices.Collect(maps.Keys(movers)), func(ctx context.Context, from shard.ID) (quarters.Leaf, error) {
			return s.cfg.Shards.Leaf(ctx, from, quarters.RecordsQuery{At: q.At, Clocks: q.Clocks, Only: slices.Sorted(slices.Values(movers[from]))})
		})
		if err != nil {
			return nil, err
		}
		records, err := quarters.Records(q, id, leaves)
		if err != nil {
			return nil, err
		}
		all = append(all, records...)
	}
	return all, s.refuseDeleted(quarter)
}

type recordsQuery struct {
	Region string    `query:"region" required:"true"`
	At     time.Time `query:"at" required:"true" doc:"Any time in the quarter-hour. Homes send their tallies within an hour of its end, and are missing until then."`
}

func (s *Server) tallyRecords(ctx context.Context, in *recordsQuery) (*body[[]api.TallyRecord], error) {
	region, err := s.regionNamed(in.Region)
	if err != nil {
		return nil, err
	}
	if in.At.Year() < 2000 {
		return nil, invalid("%v is before any sale: give a time in the quarter-hour", in.At)
	}
	quarter := plan.QuarterOf(unit.FromTime(in.At))
	records, err := s.recordsOf(ctx, region, quarter)
	return reply(each(records, func(r quarters.Record) api.TallyRecord {
		return api.TallyRecord{
			From: quarter.Time(), Device: r.Device, Name: r.Name, Region: region.Name, Status: string(r.Status),
			Length: int(r.Length / time.Second), Unmeasured: int(r.Unmeasured / time.Second),
			Offered: r.Offered, Held: r.Held, OwedUp: r.OwedUp, OwedDown: r.OwedDown, Up: r.Up, Down: r.Down, Error: r.Error, Baseline: r.Baseline,
		}
	}), err)
}

func (s *Server) exportTallyRecords(ctx context.Context, in *RegionPeriod) (*huma.StreamResponse, error) {
	region, err := s.regionNamed(in.Region)
	if err != nil {
		return nil, err
	}
	period, err := in.within(s.now(), plan.Quarter, longestListing)
	if err != nil {
		return nil, err
	}
	return s.sendFile(region.Name+"-records.csv", csvMedia, nil, func(w io.Writer) error {
		out := csv.NewWriter(w)
		_ = out.Write(append([]string{"from", "device", "name", "region", "status", "length_s", "unmeasured_s"}, quarters.MeansHeadings...)) // it keeps its first error
		for quarter := period.From; quarter < period.To && out.Error() == nil; quarter = quarter.Add(plan.Quarter) {
			records, err := s.recordsOf(ctx, region, quarter)
			if err != nil {
				return err
			}
			for _, r := range records {
				_ = out.Write(recordCells(quarter, region.Name, r))
			}
		}
		out.Flush()
		return out.Error()
	}), nil
}

// recordCells leaves empty what no tally has given.
func recordCells(quarter unit.UTC, region string, r quarters.Record) []string {
	cells := []string{quarter.String(), r.Device.String(), r.Name, region, string(r.Status)}
	figures := quarters.AppendMeans([]string{strconv.Itoa(int(r.Length / time.Second)), strconv.Itoa(int(r.Unmeasured / time.Second))}, r.Means)
	if r.Length == 0 {
		clear(figures)
	}
	return append(cells, figures...)
}
