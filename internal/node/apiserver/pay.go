package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/availability"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/pay"
	"prearm/internal/core/quarters"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/internal/sys/timetext"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func (s *Server) payRoutes() {
	s.earningsRoutes()
	serve(s, route{role: fleet.Read, pattern: "GET /v1/months/{month}", id: "get-month", summary: "See what each region sold, held and delivered in each hour of a month"}, s.month)
	serve(s, route{role: fleet.Read, pattern: "GET /v1/months/{month}/homes", id: "list-holders", summary: "See what each of a region's homes held in a month"}, s.holders)
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/months/{month}/energy.csv", id: "export-energy", summary: "Export each home's energy in a month's statements; add up the rows of one home",
		media: csvMedia, timeout: longTimeout, gate: s.exports,
	}, s.exportEnergy)
}

// MonthPath names a month in a route.
type MonthPath struct {
	Month string `path:"month" doc:"Such as 2027-01, in the market's time zone."`
}

func (p MonthPath) parse() (earnings.Month, error) {
	t, err := time.Parse("2006-01", p.Month)
	if err != nil || t.Year() < 2000 {
		return 0, invalid("%q is no month: write it as 2027-01", p.Month)
	}
	return earnings.MonthOf(t), nil
}

// soFar returns what has passed of one of the market's months.
func (s *Server) soFar(month earnings.Month) settlement.Span {
	config := s.cfg.FleetConfig()
	start := config.Months.Start // right only for the year after the zone was set
	if zone := timetext.Named(config.TimeZone); zone != nil {
		start = func(m earnings.Month) unit.UTC {
			return unit.FromTime(time.Date(0, time.January+time.Month(m), 1, 0, 0, 0, 0, zone))
		}
	}
	return settlement.Span{From: start(month), To: min(start(month+1), s.now())}
}

// booksOf returns a month so far, and what the books hold of it.
func (s *Server) booksOf(ctx context.Context, in MonthPath) (span settlement.Span, books fleet.Month, _ error) {
	month, err := in.parse()
	if err != nil {
		return span, books, err
	}
	if span = s.soFar(month); span.To <= span.From {
		return span, books, invalid("%s has not begun", in.Month)
	}
	books, err = s.cfg.Fleet.Month(ctx, span)
	return span, books, err
}

type monthQuery struct {
	MonthPath
	Bare bool `query:"bare" doc:"Leave out the hours and the days."`
}

// reckon works out a month of the products for dips, from the floors of some shards.
func (s *Server) reckon(ctx context.Context, t *topology.Topology, shards []shard.ID, span settlement.Span, books *fleet.Month) (none pay.Reckoning, _ error) {
	floors, err := s.floors(ctx, t, shards, books.Floors)
	if err != nil {
		return none, err // a sum without that shard would look like a shortfall
	}
	return pay.Month(span, t.Regions, books, floors), nil
}

func (s *Server) month(ctx context.Context, in *monthQuery) (*body[api.Month], error) {
	config := s.cfg.FleetConfig()
	span, books, err := s.booksOf(ctx, in.MonthPath)
	if err != nil {
		return nil, err
	}
	reckoning, err := s.reckon(ctx, &config.Topology, config.Topology.Shards(), span, &books)
	if err != nil {
		return nil, err
	}
	continuous, err := s.reckonContinuous(ctx, config, span, &books)
	if err != nil {
		return nil, err
	}
	m := reckoning.Month
	m.TimeZone = cmp.Or(s.cfg.FleetConfig().TimeZone, "UTC")
	s.addMissedDips(ctx, &m, books.Unexplained)
	if s.addRevenue(&m, &reckoning, continuous, in.Bare); in.Bare {
		m.Hours = m.Hours[:0]
	}
	return reply(m, nil)
}

func (s *Server) floors(ctx context.Context, t *topology.Topology, shards []shard.ID, q fleet.FloorsQuery) (map[shard.ID][]availability.PeriodFloor, error) {
	return askEach(ctx, shards, func(ctx context.Context, id shard.ID) ([]availability.PeriodFloor, error) {
		return s.cfg.Shards.Availability(ctx, id, q.For(t, id))
	})
}

// reckonContinuous works out a month of a continuous product, or returns nil if none was sold in it.
// The fleet config must be from before the books, since a sale passes from one to the other when it ends.
func (s *Server) reckonContinuous(ctx context.Context, config *fleet.Config, span settlement.Span, books *fleet.Month) (*pay.Reckoning, error) {
	if len(config.Continuous) == 0 && !books.SoldContinuous {
		return nil, nil
	}
	period := contract.Period{From: span.From, To: span.To}
	past, err := s.cfg.Fleet.Almanac(ctx, fleet.AlmanacQuery{Period: period})
	if err != nil || len(past.Sales) == 0 {
		return nil, err
	}
	if err := s.refuseDeletedLog(span.From); err != nil {
		return nil, err
	}
	q := quarters.LogQuery{Period: period, Edges: pay.Edges(span, past.Sales, past.Contracts), Clocks: books.Floors.Clocks}
	logs, err := askEach(ctx, config.Topology.Shards(), func(ctx context.Context, id shard.ID) (quarters.Log, error) { return s.cfg.Shards.Log(ctx, id, q) })
	if err != nil {
		return nil, err
	}
	return new(pay.Continuous(q.Edges, config.Topology.Regions, past.Sales, past.Contracts, logs, s.now())), nil
}

type holdersQuery struct {
	MonthPath
	Region string `query:"region" required:"true"`
	After  string `query:"after"`
}

func (s *Server) holders(ctx context.Context, in *holdersQuery) (*body[api.HoldersPage], error) {
	if _, err := in.parse(); err != nil {
		return nil, err
	}
	region, exists := s.cfg.FleetConfig().Topology.Region(in.Region)
	if exists && len(region.Shards) == 0 && in.After == "" {
		return reply(api.HoldersPage{Homes: []api.Holder{}}, nil)
	}
	place, q := uint(0), earnings.HeldQuery{}
	if _, err := fmt.Sscanf(cmp.Or(in.After, "0-0"), "%d-%d", &place, &q.From); err != nil || place >= uint(len(region.Shards)) {
		return nil, invalid("give one of the regions %q, and as after only what an answer gave as next", s.cfg.FleetConfig().Regions())
	}
	span, books, err := s.booksOf(ctx, in.MonthPath)
	if err != nil {
		return nil, err
	}
	t := &s.cfg.FleetConfig().Topology
	reckoning, err := s.reckon(ctx, t, t.Shards(), span, &books)
	if err != nil {
		return nil, err
	}
	q.Rates, q.Clocks = reckoning.Rates[region.Name], books.Floors.Clocks
	found, err := s.cfg.Shards.Holders(ctx, region.Shards[place], q)
	page := api.HoldersPage{Homes: each(found.Homes, func(h earnings.Holder) api.Holder {
		return api.Holder{ID: h.ID, Name: h.Name, Held: h.Joules, Payable: &h.Payable, Undecided: h.Undecided, Estimated: h.Estimated}
	})}
	if found.Next == 0 {
		place++
	}
	if place < uint(len(region.Shards)) {
		page.Next = fmt.Sprintf("%d-%d", place, found.Next)
	}
	return reply(page, err)
}

// monthOffsets returns a zone's, for the twelve months from now on. Clocks never change at the midnight that begins a month.
func monthOffsets(zone *time.Location, now time.Time) (offsets earnings.MonthOffsets) {
	for i := range time.Month(len(offsets)) {
		start := time.Date(now.Year(), now.Month()+i, 1, 0, 0, 0, 0, zone)
		_, seconds := start.Zone()
		offsets[start.Month()-1] = int16(seconds / 60)
	}
	return offsets
}
