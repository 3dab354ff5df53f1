package apiserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/api/topology"
	"prearm/internal/cluster/archive"
	"prearm/internal/cluster/mesh"
	"prearm/internal/cluster/rpc"
	"prearm/internal/core/availability"
	"prearm/internal/core/deposit"
	"prearm/internal/core/directive"
	"prearm/internal/core/earnings"
	"prearm/internal/core/extract"
	"prearm/internal/core/fleet"
	"prearm/internal/core/ledger"
	"prearm/internal/core/measured"
	"prearm/internal/core/quarters"
	"prearm/internal/core/roster"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	benchStart unit.UTC = 1_893_456_000_000
	benchHours          = 31 * 24
	// benchEntries has one for each hour's offers, and two for each quarter-hour of FCR-N.
	benchEntries = 9 * benchHours
)

// A benchMonth answers for nine shards and the fleet group. Offers come from real shards and a real archive, and each answer is
// encoded and decoded, but nothing crosses a network.
type benchMonth struct {
	archive *archive.Archive
	shards  map[shard.ID]*shard.Shard
	books   fleet.Month
	floors  map[shard.ID][]availability.PeriodFloor
	past    fleet.ContinuousPast
}

func encoded[A any](ctx context.Context, answer A) (A, error) {
	call := rpc.CBOR[int, A]("bench")
	return call.Call(ctx, func(_ context.Context, _ string, request []byte) ([]byte, error) {
		return call.Serve(request, func(int) (A, error) { return answer, nil })
	}, 0)
}

func (m benchFleet) Month(ctx context.Context, _ settlement.Span) (fleet.Month, error) {
	return encoded(ctx, m.books)
}

func (m benchShards) Availability(ctx context.Context, id shard.ID, _ availability.Query) ([]availability.PeriodFloor, error) {
	return encoded(ctx, m.floors[id])
}

func (m benchFleet) Almanac(ctx context.Context, _ fleet.AlmanacQuery) (fleet.ContinuousPast, error) {
	return encoded(ctx, m.past)
}

func (m *benchMonth) gather(id shard.ID, keys [][2]int64, add func([]byte) error) error {
	return m.archive.Shelf(topology.GroupID(id)).Find(keys, 0, benchEntries, func(d archive.Deposit) error { return add(d.Data) })
}

func (m benchShards) Offers(ctx context.Context, id shard.ID, q earnings.OffersQuery) (earnings.Offers, error) {
	if q.Continuous {
		r := m.shards[id].BeginWeights(q)
		if err := m.gather(id, r.Minutes(), r.Add); err != nil {
			return r.Offers, err
		}
		return encoded(ctx, r.Offers)
	}
	r := m.shards[id].BeginOffers(q)
	if err := m.gather(id, r.Minutes(), r.Add); err != nil {
		return r.Offers, err
	}
	return encoded(ctx, r.Offers)
}

func (m benchShards) Log(ctx context.Context, id shard.ID, q quarters.LogQuery) (quarters.Log, error) {
	r := m.shards[id].BeginLog(q)
	if err := m.gather(id, r.Minutes(), r.Add); err != nil {
		return quarters.Log{}, err
	}
	return encoded(ctx, r.Answer())
}

// addShard gives it homes, and files another offer of each for every hour. To play a month's looks would take hours.
func (m *benchMonth) addShard(b *testing.B, id shard.ID, homes int, dice *rand.Rand) {
	s, applicants := shard.New(id), make([]roster.Applicant, homes)
	for i := range applicants {
		name := fmt.Sprint("home-", id, "-", i)
		applicants[i] = roster.Applicant{ID: checkin.Place(name, []shard.ID{id}), Name: name, Rating: 8000}
	}
	s.Apply(benchEntries+1, 1, &shard.Entry{
		Stamp: ledger.Stamp{Term: 1, Leader: ledger.Reading{Clock: 1, At: 1}}, Time: benchStart, Order: &directive.Order{Enroll: applicants},
		Assignment: directive.Assignment{Revision: 1, Terms: contract.NewTerms(contract.Static, 2*time.Minute, 15*time.Minute), Devices: homes},
	}, true)
	shelf, x := m.archive.Shelf(topology.GroupID(id)), s.BeginExtract(extract.Query{Through: benchEntries + 1, Device: applicants[0].ID})
	era := x.Timeline.Era()
	for hour := range benchHours {
		from := benchStart.Add(time.Duration(hour) * time.Hour)
		data := checkin.Moment{Era: era, Time: from.Add(time.Hour)}.Append(checkin.Moment{Era: era, Time: from}.Append([]byte(deposit.OffersMark)))
		if err := shelf.Put(uint64(hour+1), appendFigures(wire.Uint(data, 3600), homes, dice), []int64{earnings.OfferMinute(from)}); err != nil {
			b.Fatal(err)
		}
		for half := range 2 {
			floor := availability.PeriodFloor{From: from.Add(time.Duration(half) * availability.Period), WattMillis: int64(homes) * 1000 * availability.Period.Milliseconds()}
			for part := range 16 {
				at := floor.From.Add(time.Duration(part) * availability.Period / 16)
				floor.Parts = append(floor.Parts, availability.FloorPart{From: at, To: at.Add(availability.Period / 16), WattMillis: floor.WattMillis / 16, Highest: unit.Watts(homes) * 1010})
			}
			m.floors[id] = append(m.floors[id], floor)
		}
	}
	if m.shards[id] = s; shelf.Sync(benchHours) != nil {
		b.Fatal("the archive was not synced")
	}
}

func appendFigures(data []byte, homes int, dice *rand.Rand) []byte {
	total, figures := 0, make([]byte, 0, 2*homes)
	for range homes {
		watts := dice.IntN(8000)
		total, figures = total+watts, append(figures, byte(watts>>8), byte(watts))
	}
	return wire.Bytes(wire.Uint(wire.Uint(data, total), 2), figures)
}

// sellFCRN sells it for every hour, and files each quarter-hour's weights and log.
func (m *benchMonth) sellFCRN(b *testing.B, region topology.Region, dice *rand.Rand) {
	id, share := region.Shards[0], unit.Watts(region.Devices)*1000
	shelf, x := m.archive.Shelf(topology.GroupID(id)), m.shards[id].BeginExtract(extract.Query{Through: benchEntries + 1})
	for quarter := range 4 * benchHours {
		from, minutes := checkin.Moment{Era: x.Timeline.Era(), Time: benchStart.Add(time.Duration(quarter) * plan.Quarter)}, make([]measured.Minute, 15)
		for i := range minutes {
			minutes[i].From = checkin.Moment{Era: from.Era, Time: from.Time.Add(time.Duration(i) * time.Minute)}
			for second := range minutes[i].Seconds {
				minutes[i].Seconds[second] = measured.Second{Draw: unit.Watts(dice.IntN(int(share))), Covered: share, Armed: share}
			}
		}
		index, key := uint64(benchHours+1+2*quarter), deposit.Minute(from.Time)
		if err := errors.Join(
			shelf.Put(index, appendFigures(from.Append([]byte(deposit.TalliesMark)), region.Devices, dice), []int64{deposit.WeightMinutes + key}),
			shelf.Put(index+1, measured.AppendMinutes([]byte(deposit.TalliesMark), minutes), []int64{deposit.LogMinutes + key}),
		); err != nil {
			b.Fatal(err)
		}
		if quarter%4 == 0 {
			m.past.Sales = append(m.past.Sales, contract.ContinuousSale{
				Period: contract.Period{From: from.Time, To: from.Time.Add(time.Hour)}, Region: region.Name, Product: plan.FCRN, Share: share,
				Price: contract.PriceOf(contract.Lot{Share: share, Millionths: dice.Int64N(5e7), Currency: "EUR"}),
			})
		}
	}
	if m.books.SoldContinuous = true; shelf.Sync(benchEntries) != nil {
		b.Fatal("the archive was not synced")
	}
}

func (m *benchMonth) sell(regions []topology.Region, dice *rand.Rand) {
	for hour := range benchHours {
		c := contract.Contract{Shares: map[string]unit.Watts{}, Prices: map[string]contract.Price{}, Cut: 2000}
		for _, r := range regions {
			half := unit.Watts(r.Devices * (480 + dice.IntN(40)))
			c.Shares[r.Name] = 2 * half
			c.Prices[r.Name] = contract.PriceOf(contract.Lot{Share: half, Millionths: dice.Int64N(5e7), Currency: "EUR"}, contract.Lot{Share: half, Millionths: dice.Int64N(5e7), Currency: "EUR"})
		}
		from := benchStart.Add(time.Duration(hour) * time.Hour)
		if m.books.Sales = append(m.books.Sales, sales.Stretch{Period: contract.Period{From: from}, Sales: sales.Of(c)}); hour%5 < 3 {
			e := settlement.Event{ID: settlement.EventID(hour + 1), Crossing: from.Add(time.Minute), End: from.Add(2 * time.Minute), Over: true, Closed: true}
			m.books.Events = append(m.books.Events, fleet.Case{Event: e, Revisions: []settlement.Revision{{Number: 1, Event: e, Cuts: make([]settlement.Cut, len(regions))}}})
		}
	}
}

type (
	benchShards struct {
		Shards
		*benchMonth
	}
	benchFleet struct {
		Fleet
		*benchMonth
	}
	byteCount int64
)

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

// BenchmarkMoney has 240,000 homes in nine regions, two prices for each region and hour, and 447 events. The one home is in a full shard.
// Then every home sells FCR-N too.
func BenchmarkMoney(b *testing.B) {
	stored, err := archive.Open(vfs.Default, b.TempDir(), func(err error) { b.Error(err) })
	if err != nil {
		b.Fatal(err)
	}
	defer stored.Close()
	m, dice, t := &benchMonth{archive: stored, shards: map[shard.ID]*shard.Shard{}, floors: map[shard.ID][]availability.PeriodFloor{}}, rand.New(rand.NewPCG(1, 0)), new(topology.Topology)
	for i, homes := range []int{50_000, 50_000, 48_000, 36_000, 24_000, 14_000, 10_000, 6000, 2000} {
		t.Regions = append(t.Regions, topology.Region{Name: fmt.Sprint("region-", i), Devices: homes, Shards: []shard.ID{shard.ID(i + 1)}})
		m.addShard(b, shard.ID(i+1), homes, dice)
	}
	m.sell(t.Regions, dice)
	config := &fleet.Config{Topology: *t}
	s := &Server{cfg: Config{
		Shards: benchShards{benchMonth: m}, Fleet: benchFleet{benchMonth: m}, FleetConfig: func() *fleet.Config { return config },
		Clocks: func() mesh.Clocks { return mesh.Clocks{Cluster: benchStart.Add((benchHours + 2) * time.Hour)} },
	}}
	timeMoney(b, s, "FCR-D", 1)
	for _, region := range t.Regions {
		m.sellFCRN(b, region, dice)
	}
	timeMoney(b, s, "both", 2)
}

func timeMoney(b *testing.B, s *Server, sold string, products int) {
	month := MonthPath{"2030-01"}
	b.Run(sold+"/one home", func(b *testing.B) {
		for b.Loop() {
			if e, err := s.earningsOf(b.Context(), month, checkin.Place("home-1-49999", []shard.ID{1})); err != nil || len(e.Days) != 31*products || e.Totals[0].Caveats != nil || e.Undivided {
				b.Fatal(len(e.Days), e.Totals, e.Undivided, err)
			}
		}
	})
	b.Run(sold+"/all homes", func(b *testing.B) {
		for b.Loop() {
			var file byteCount
			p, err := s.payrollsOf(b.Context(), month, 0)
			if err == nil {
				err = gzipped(func(w io.Writer) error { return s.writePayrolls(b.Context(), p, io.MultiWriter(w, &file)) })(io.Discard)
			}
			if b.ReportMetric(float64(file)/1e6, "MB"); err != nil || int(file) < 240_000*31*50*products {
				b.Fatal(file, err)
			}
		}
	})
}
