package apiserver

import (
	"context"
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
	"prearm/internal/core/roster"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

const (
	benchStart unit.UTC = 1_893_456_000_000
	benchHours          = 31 * 24
)

// A benchMonth answers for nine shards and the fleet group. Offers come from real shards and a real archive, and each answer is
// encoded and decoded, but nothing crosses a network.
type benchMonth struct {
	archive *archive.Archive
	shards  map[shard.ID]*shard.Shard
	books   fleet.Month
	floors  map[shard.ID][]availability.PeriodFloor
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

func (m benchShards) Offers(ctx context.Context, id shard.ID, q earnings.OffersQuery) (earnings.Offers, error) {
	r := m.shards[id].BeginOffers(q)
	if err := m.archive.Shelf(topology.GroupID(id)).Find(r.Minutes(), 0, r.Through, func(d archive.Deposit) error { return r.Add(d.Data) }); err != nil {
		return r.Offers, err
	}
	return encoded(ctx, r.Offers)
}

// addShard gives it homes, and files another offer of each for every hour. To play a month's looks would take hours.
func (m *benchMonth) addShard(b *testing.B, id shard.ID, homes int, dice *rand.Rand) {
	s, applicants := shard.New(id), make([]roster.Applicant, homes)
	for i := range applicants {
		name := fmt.Sprint("home-", id, "-", i)
		applicants[i] = roster.Applicant{ID: checkin.Place(name, []shard.ID{id}), Name: name, Rating: 8000}
	}
	s.Apply(benchHours+1, 1, &shard.Entry{
		Stamp: ledger.Stamp{Term: 1, Leader: ledger.Reading{Clock: 1, At: 1}}, Time: benchStart, Order: &directive.Order{Enroll: applicants},
		Assignment: directive.Assignment{Revision: 1, Terms: contract.NewTerms(contract.Static, 2*time.Minute, 15*time.Minute), Devices: homes},
	}, true)
	shelf, x := m.archive.Shelf(topology.GroupID(id)), s.BeginExtract(extract.Query{Through: benchHours + 1, Device: applicants[0].ID})
	era := x.Timeline.Era()
	for hour := range benchHours {
		from, total, figures := benchStart.Add(time.Duration(hour)*time.Hour), 0, make([]byte, 0, 2*homes)
		for range homes {
			watts := dice.IntN(8000)
			total, figures = total+watts, append(figures, byte(watts>>8), byte(watts))
		}
		data := checkin.Moment{Era: era, Time: from.Add(time.Hour)}.Append(checkin.Moment{Era: era, Time: from}.Append([]byte(deposit.OffersMark)))
		if err := shelf.Put(uint64(hour+1), wire.Bytes(wire.Uint(wire.Uint(wire.Uint(data, 3600), total), 2), figures), []int64{earnings.OfferMinute(from)}); err != nil {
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
	config, month := &fleet.Config{Topology: *t}, MonthPath{"2030-01"}
	s := &Server{cfg: Config{
		Shards: benchShards{benchMonth: m}, Fleet: benchFleet{benchMonth: m}, FleetConfig: func() *fleet.Config { return config },
		Clocks: func() mesh.Clocks { return mesh.Clocks{Cluster: benchStart.Add(benchHours * time.Hour)} },
	}}
	b.Run("one home", func(b *testing.B) {
		for b.Loop() {
			if e, err := s.earningsOf(b.Context(), month, checkin.Place("home-1-49999", []shard.ID{1})); err != nil || len(e.Days) != 31 || e.Totals[0].Caveats != nil || e.Undivided {
				b.Fatal(e, err)
			}
		}
	})
	b.Run("all homes", func(b *testing.B) {
		for b.Loop() {
			var file byteCount
			p, err := s.payrollsOf(b.Context(), month, 0)
			if err == nil {
				err = gzipped(func(w io.Writer) error { return s.writePayrolls(b.Context(), p, io.MultiWriter(w, &file)) })(io.Discard)
			}
			if b.ReportMetric(float64(file)/1e6, "MB"); err != nil || file < 240_000*31*50 {
				b.Fatal(file, err)
			}
		}
	})
}
