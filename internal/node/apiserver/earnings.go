package apiserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/earnings"
	"prearm/internal/core/fleet"
	"prearm/internal/core/pay"
	"prearm/internal/core/shard"
	"prearm/internal/sys/timetext"
	"prearm/protocol/checkin"
)

func (s *Server) earningsRoutes() {
	serve(s, route{role: fleet.Read, pattern: "GET /v1/devices/{id}/earnings/{month}", id: "get-earnings", summary: "See what a device earned on each day of a month"}, s.earnings)
	serve(s, route{
		role: fleet.Read, pattern: "GET /v1/months/{month}/earnings.csv", id: "export-earnings", summary: "Export who earned what on each day of a month; the rows add up to the revenue",
		media: csvMedia, timeout: longTimeout, gate: s.exports,
	}, s.exportEarnings)
}

func (s *Server) marketZone() *time.Location {
	return cmp.Or(timetext.Named(s.cfg.FleetConfig().TimeZone), time.UTC)
}

// addRevenue gives a month its money, if anything was sold at a price. A continuous product has no other figures, so it needs none.
func (s *Server) addRevenue(m *api.Month, r, continuous *pay.Reckoning, bare bool) {
	if !r.Priced() && continuous == nil {
		return
	}
	all := r.Takings(s.marketZone())
	if continuous != nil {
		all = append(all, continuous.Takings(s.marketZone())...)
	}
	m.Revenue = pay.Revenue(all, func(l *pay.Line) (_, _, _ string) { return l.Region, "", l.Product })
	m.Totals = pay.Revenue(all, func(*pay.Line) (_, _, _ string) { return "", "", "" })
	if !bare {
		m.Days = pay.Revenue(all, func(l *pay.Line) (_, _, _ string) { return l.Region, l.Day, l.Product })
	}
}

// A payroll is a month, with what the shards of some regions have said of their homes' offers.
type payroll struct {
	pay.Reckoning
	regions []topology.Region
	asked   []string
	query   earnings.OffersQuery
	offers  map[shard.ID]*earnings.Offers
}

// payrollsOf returns that of the products for dips, and then any of a continuous product.
// It asks the regions that a device has been in, or with none all regions.
func (s *Server) payrollsOf(ctx context.Context, in MonthPath, device checkin.DeviceID) ([]*payroll, error) {
	config := s.cfg.FleetConfig()
	span, books, err := s.booksOf(ctx, in)
	if err != nil {
		return nil, err
	}
	t, q := &config.Topology, earnings.OffersQuery{From: span.From, To: span.To, Clocks: books.Floors.Clocks, Device: device}
	dips, continuous := &payroll{query: q}, &payroll{query: q}
	dips.query.Forfeits, continuous.query.Continuous = pay.Forfeits(span, &books), true
	all := []*payroll{dips}
	asking, ctx := errgroup.WithContext(ctx)
	asking.Go(func() error { return s.askOffers(ctx, t, dips) })
	asking.Go(func() (err error) {
		shards := t.Shards()
		if device != 0 { // so that a shard which is away holds up only the homes whose pay depends on it
			asked := each(regionsOf(t, device), func(r topology.Region) string { return r.Name })
			shards = slices.Concat(each(pay.Bearing(t.Regions, books.Sales, asked), func(r topology.Region) []shard.ID { return r.Shards })...)
		}
		dips.Reckoning, err = s.reckon(ctx, t, shards, span, &books)
		return err
	})
	asking.Go(func() error {
		r, err := s.reckonContinuous(ctx, config, span, &books)
		if r == nil {
			return err
		}
		continuous.Reckoning, all = *r, append(all, continuous)
		return s.askOffers(ctx, t, continuous)
	})
	err = asking.Wait()
	return all, err
}

// regionsOf returns the regions that a device has been in, or all of them for no device.
func regionsOf(t *topology.Topology, device checkin.DeviceID) []topology.Region {
	return slices.DeleteFunc(slices.Clone(t.Regions), func(r topology.Region) bool {
		return device != 0 && !slices.ContainsFunc(t.Routes.Of(device).Shards, func(id shard.ID) bool { return slices.Contains(r.Shards, id) })
	})
}

func (s *Server) askOffers(ctx context.Context, t *topology.Topology, p *payroll) (err error) {
	var shards []shard.ID
	for _, region := range regionsOf(t, p.query.Device) {
		p.asked, shards = append(p.asked, region.Name), append(shards, region.Shards...)
	}
	p.regions = t.Regions
	p.offers, err = askEach(ctx, shards, func(ctx context.Context, id shard.ID) (*earnings.Offers, error) {
		offers, err := s.cfg.Shards.Offers(ctx, id, p.query)
		return &offers, err
	})
	return err
}

// divide visits each region that was asked, with its shards.
func (p *payroll) divide(zone *time.Location, visit func(*pay.Division, []shard.ID) error) error {
	for i, takings := range p.Takings(zone, p.asked...) {
		var offers []earnings.Offer
		asked := slices.DeleteFunc(slices.Clone(p.regions[i].Shards), func(id shard.ID) bool { return p.offers[id] == nil })
		for _, id := range asked {
			offers = slices.Concat(offers, p.offers[id].Filed, p.offers[id].Recent)
		}
		if len(asked) > 0 {
			if err := visit(takings.Divide(offers), asked); err != nil {
				return err
			}
		}
	}
	return nil
}

type earningsQuery struct {
	DevicePath
	MonthPath
}

func (s *Server) earnings(ctx context.Context, in *earningsQuery) (*body[api.Earnings], error) {
	if _, err := s.device(ctx, in.id()); err != nil {
		return nil, err
	}
	return reply(s.earningsOf(ctx, in.MonthPath, in.id()))
}

func (s *Server) earningsOf(ctx context.Context, month MonthPath, device checkin.DeviceID) (api.Earnings, error) {
	payrolls, err := s.payrollsOf(ctx, month, device)
	if err != nil {
		return api.Earnings{}, err
	}
	var own []pay.Earning
	answer := api.Earnings{Device: device, From: payrolls[0].From, To: payrolls[0].To, TimeZone: s.marketZone().String()}
	for _, p := range payrolls {
		err = cmp.Or(err, p.divide(s.marketZone(), func(d *pay.Division, shards []shard.ID) error {
			answer.Undivided = answer.Undivided || d.Undivided()
			for _, id := range shards {
				offers := p.offers[id]
				d.Homes(slices.Concat(offers.Filed, offers.Recent), len(offers.Homes), func(_ int, earned []pay.Earning) { own = append(own, earned...) })
			}
			return nil
		}))
	}
	answer.Days, answer.Totals = pay.Shown(own)
	return answer, err
}

func (s *Server) exportEarnings(ctx context.Context, in *MonthPath) (*huma.StreamResponse, error) {
	brief, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	payrolls, err := s.payrollsOf(brief, *in, 0)
	if err != nil {
		return nil, err
	}
	return s.sendFile(in.Month+"-earnings.csv", csvMedia, nil, func(w io.Writer) error { return s.writePayrolls(ctx, payrolls, w) }), nil
}

func (s *Server) writePayrolls(ctx context.Context, payrolls []*payroll, w io.Writer) error {
	out := earningsFile{bufio.NewWriterSize(w, 64<<10), make(map[*pay.Line][2][]byte)}
	_, _ = out.WriteString("payee,device,name,region,day,product,currency,amount,offered_wh,caveat,payable_wh,revenue,homes\n") // the writer keeps its first error
	for _, p := range payrolls {
		err := p.divide(s.marketZone(), func(d *pay.Division, shards []shard.ID) error {
			for _, id := range shards {
				if err := s.writeEarnings(ctx, p, id, d, out); err != nil {
					return err
				}
			}
			d.Rest(out.rest)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return out.Flush()
}

// pageFigures bounds how many figures of offers one answer has.
const pageFigures = 4 << 20

// writeEarnings writes the rows of a shard's homes. Every page is of the offers that the payroll has, however long this takes.
func (s *Server) writeEarnings(ctx context.Context, p *payroll, id shard.ID, d *pay.Division, out earningsFile) error {
	first, q := p.offers[id], p.query
	q.Through, q.Count = first.Through, max(1, pageFigures/max(len(first.Filed), 8*len(d.Lines), 1))
	for ; q.First < first.Enrolled; q.First += q.Count {
		brief, cancel := context.WithTimeout(ctx, defaultTimeout)
		page, err := s.cfg.Shards.Offers(brief, id, q)
		if cancel(); err != nil {
			return err
		}
		for _, o := range first.Recent {
			page.Filed = append(page.Filed, o.Page(q.First, q.Count))
		}
		d.Homes(page.Filed, len(page.Homes), func(place int, earnings []pay.Earning) {
			home := csvCells("home", page.Homes[place].String(), page.Names[place])
			for _, e := range earnings {
				out.row(home, e)
			}
		})
		if err := out.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// An earningsFile has millions of rows, so it encodes the cells of each home and each line once.
type earningsFile struct {
	*bufio.Writer
	lines map[*pay.Line][2][]byte
}

func (f earningsFile) row(payee []byte, e pay.Earning) {
	line, known := f.lines[e.Line]
	if !known {
		line = [2][]byte{csvCells("", e.Region, e.Day, e.Product, e.Currency, ""), []byte("," + strings.Join(e.Caveats.Names(), " ") + ",,,\n")}
		f.lines[e.Line] = line
	}
	b := append(e.AppendAmount(append(append(f.AvailableBuffer(), payee...), line[0]...), e.Minor), ',')
	_, _ = f.Write(append(strconv.AppendInt(b, e.OfferedWh, 10), line[1]...))
}

// rest writes a row that is no home's. The aggregator's has the line's sums too, as of the same moment as the rest of the file.
func (f earningsFile) rest(l *pay.Line, payee string, minor int64) {
	amount, sums := func(minor int64) string { return string(l.AppendAmount(nil, minor)) }, []string{"", "", ""}
	if revenue, cut := l.Amounts(); payee == pay.Aggregator {
		sums = []string{strconv.FormatInt(l.PayableWh(), 10), amount(revenue), amount(revenue - cut)}
	}
	cells := []string{payee, "", "", l.Region, l.Day, l.Product, l.Currency, amount(minor), "", strings.Join(l.Caveats.Names(), " ")}
	_, _ = f.Write(append(csvCells(append(cells, sums...)...), '\n'))
}

// csvCells returns a part of a row.
func csvCells(cells ...string) []byte {
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll([][]string{cells}) // a buffer takes it all
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}
