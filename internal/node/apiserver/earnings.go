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
	// hosts are the shards that have offers which earn in others.
	hosts []shard.ID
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
	q.Forfeits = pay.Forfeits(span, &books)
	dips, continuous := &payroll{query: q}, &payroll{query: q}
	continuous.query.Continuous = true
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
	if p.query.Continuous && p.query.Device != 0 { // homes that have left those regions took their last tallies with them
		shards = append(shards, slices.Concat(each(shards, t.Routes.Partners)...)...)
		slices.Sort(shards)
		shards = slices.DeleteFunc(slices.Compact(shards), func(id shard.ID) bool { _, exists := t.RegionOf(id); return !exists })
	}
	p.regions = t.Regions
	p.offers, err = askEach(ctx, shards, func(ctx context.Context, id shard.ID) (*earnings.Offers, error) {
		offers, err := s.cfg.Shards.Offers(ctx, id, p.query)
		return &offers, err
	})
	elsewhere := func(o earnings.Offer) bool { return o.EarnedIn != 0 }
	p.hosts = slices.DeleteFunc(shards, func(id shard.ID) bool {
		return err != nil || !slices.ContainsFunc(p.offers[id].Filed, elsewhere) && !slices.ContainsFunc(p.offers[id].Recent, elsewhere)
	})
	return err
}

// A source is a shard that has offers of a region: one of its own, or one to which its homes have moved.
type source struct {
	id      shard.ID
	region  []shard.ID
	foreign bool
	// filed and recent are those offers.
	filed, recent []earnings.Offer
}

// pick returns those of the shard's offers that earn in the region.
func (s *source) pick(all []earnings.Offer) (picked []earnings.Offer) {
	for _, o := range all {
		if slices.Contains(s.region, cmp.Or(o.EarnedIn, s.id)) {
			picked = append(picked, o)
		}
	}
	return picked
}

// sourcesOf returns a region's, with its own shards last.
func (p *payroll) sourcesOf(region []shard.ID) (all []source) {
	others := slices.DeleteFunc(slices.Clone(p.hosts), func(id shard.ID) bool { return slices.Contains(region, id) })
	for i, id := range append(others, region...) {
		if offers, s := p.offers[id], (source{id: id, region: region, foreign: i < len(others)}); offers != nil {
			if s.filed, s.recent = s.pick(offers.Filed), s.pick(offers.Recent); !s.foreign || len(s.filed)+len(s.recent) > 0 {
				all = append(all, s)
			}
		}
	}
	return all
}

// divide visits each region that was asked, with its sources.
func (p *payroll) divide(zone *time.Location, visit func(*pay.Division, []source) error) error {
	for i, takings := range p.Takings(zone, p.asked...) {
		if !slices.Contains(p.asked, p.regions[i].Name) {
			continue
		}
		var offers []earnings.Offer
		sources := p.sourcesOf(p.regions[i].Shards)
		for _, s := range sources {
			offers = slices.Concat(offers, s.filed, s.recent)
		}
		if len(sources) > 0 {
			if err := visit(takings.Divide(offers), sources); err != nil {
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
		err = cmp.Or(err, p.divide(s.marketZone(), func(d *pay.Division, sources []source) error {
			answer.Undivided = answer.Undivided || d.Undivided()
			var here []pay.Earning
			for _, from := range sources {
				d.Homes(slices.Concat(from.filed, from.recent), len(p.offers[from.id].Homes), func(_ int, earned []pay.Earning) { here = append(here, earned...) })
			}
			if len(sources) > 0 && sources[0].foreign {
				here = pay.Merged(here)
			}
			own = append(own, here...)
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
		if err := p.divide(s.marketZone(), func(d *pay.Division, sources []source) error { return s.writeRegion(ctx, p, d, sources, out) }); err != nil {
			return err
		}
	}
	return out.Flush()
}

// An earner is a home with its part of a region's lines.
type earner struct {
	id       checkin.DeviceID
	name     string
	earnings []pay.Earning
}

// writeRegion writes a region's rows. Homes that sent their last tallies elsewhere come last, with one row for each line like the rest.
func (s *Server) writeRegion(ctx context.Context, p *payroll, d *pay.Division, sources []source, out earningsFile) error {
	var leavers []earner // in order of id
	find := func(id checkin.DeviceID) (int, bool) {
		return slices.BinarySearchFunc(leavers, id, func(e earner, id checkin.DeviceID) int { return cmp.Compare(e.id, id) })
	}
	for _, from := range sources {
		var more []earner
		err := s.pageEarners(ctx, p, &from, d, out.Flush, func(e earner) {
			switch i, left := find(e.id); {
			case left:
				leavers[i].earnings = pay.Merged(append(leavers[i].earnings, e.earnings...))
			case from.foreign:
				more = append(more, earner{e.id, e.name, slices.Clone(e.earnings)})
			default:
				out.rows(e)
			}
		})
		if err != nil {
			return err
		}
		leavers = append(leavers, more...)
		slices.SortFunc(leavers, func(a, b earner) int { return cmp.Compare(a.id, b.id) })
	}
	for _, e := range leavers {
		out.rows(e)
	}
	d.Rest(out.rest)
	return nil
}

// pageFigures bounds how many figures of offers one answer has.
const pageFigures = 4 << 20

// pageEarners visits a source's homes, and flushes after each page. Every page is of the offers that the payroll has, however long this takes.
func (s *Server) pageEarners(ctx context.Context, p *payroll, from *source, d *pay.Division, flush func() error, visit func(earner)) error {
	first, q := p.offers[from.id], p.query
	q.Through, q.Count = first.Through, max(1, pageFigures/max(len(first.Filed), 8*len(d.Lines), 1))
	if from.foreign { // only the time of the moves need be read
		q.From, q.To = q.To, q.From
		for _, o := range slices.Concat(from.filed, from.recent) {
			q.From, q.To = max(min(q.From, o.From), p.query.From), min(max(q.To, o.To), p.query.To)
		}
	}
	for ; q.First < first.Enrolled; q.First += q.Count {
		brief, cancel := context.WithTimeout(ctx, defaultTimeout)
		page, err := s.cfg.Shards.Offers(brief, from.id, q)
		if cancel(); err != nil {
			return err
		}
		offers := from.pick(page.Filed)
		for _, o := range from.recent {
			offers = append(offers, o.Page(q.First, q.Count))
		}
		d.Homes(offers, len(page.Homes), func(place int, earnings []pay.Earning) { visit(earner{page.Homes[place], page.Names[place], earnings}) })
		if err := flush(); err != nil {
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

func (f earningsFile) rows(home earner) {
	payee := csvCells("home", home.id.String(), home.name)
	for _, e := range home.earnings {
		f.row(payee, e)
	}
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
