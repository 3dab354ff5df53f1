package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/core/reserve"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// A slot is one region's hour of a day, from 0.
type slot struct {
	region string
	hour   int
}

// A salesModel keeps a day's sales in the plainest way: one by one, with no blocks.
type salesModel struct {
	standing map[string]contract.Sale
	shares   map[slot]unit.Watts
	products map[slot]contract.Product
	down     map[string]bool
	lost     map[bid]bool
}

// A bid is for one product in a slot.
type bid struct {
	slot
	product contract.Product
}

func (m salesModel) clone() salesModel {
	return salesModel{maps.Clone(m.standing), maps.Clone(m.shares), maps.Clone(m.products), maps.Clone(m.down), maps.Clone(m.lost)}
}

func (m salesModel) sold(s slot) contract.Sale {
	sale := m.standing[s.region]
	if product, ok := m.products[s]; ok {
		sale.Product = product
	}
	if share, ok := m.shares[s]; ok {
		sale.Share = share
	} else if m.lost[bid{s, sale.Product}] {
		sale.Share = 0
	}
	return sale
}

func (m salesModel) sell(s slot, share unit.Watts, product *contract.Product) {
	if m.shares[s] = share; product != nil {
		m.products[s] = *product
	} else if share > 0 {
		m.products[s] = m.sold(s).Product
	}
	maps.DeleteFunc(m.lost, func(b bid, _ bool) bool { return b.slot == s && (share == 0 || b.product == m.products[s]) })
}

// lose books a row of 0 for a product. A share of 0 that names no product stays.
func (m salesModel) lose(s slot, product contract.Product) {
	if m.lost[bid{s, product}] = true; m.shares[s] > 0 && m.products[s] == product {
		if delete(m.shares, s); product == m.standing[s.region].Product {
			delete(m.products, s)
		}
	} else if share, ok := m.shares[s]; ok && share == 0 {
		delete(m.lost, bid{s, product})
	}
}

func (m salesModel) forget(match func(slot) bool) {
	maps.DeleteFunc(m.lost, func(b bid, _ bool) bool { return match(b.slot) })
	maps.DeleteFunc(m.shares, func(s slot, _ unit.Watts) bool { return match(s) })
	maps.DeleteFunc(m.products, func(s slot, _ contract.Product) bool { return match(s) })
}

// A salesDay makes random changes both to a fleet group and to the model.
type salesDay struct {
	*testing.T
	*rand.Rand
	salesModel
	state fleet.State
	start time.Time // in the market's zone
	hours int
}

func (d *salesDay) at(hour int) time.Time { return d.start.Add(time.Duration(hour) * time.Hour) }
func (d *salesDay) regions() []string     { return slices.Sorted(maps.Keys(d.standing)) }
func (d *salesDay) anyRegion() string     { return d.regions()[d.IntN(len(d.standing))] }
func (d *salesDay) anyShare() unit.Watts  { return unit.Watts(d.IntN(3)) * unit.Megawatt }

func (d *salesDay) anyProduct() *contract.Product {
	return []*contract.Product{nil, &contract.Static, &contract.Droop}[d.IntN(3)]
}

// anyHours favours the ends of the day, where the clocks change.
func (d *salesDay) anyHours() (from, to int) {
	from = (d.hours - 5 + d.IntN(11)) % d.hours
	return from, min(d.hours, from+1+d.IntN(5))
}

func (d *salesDay) apply(c fleet.Command) *fleet.Refusal {
	c.Time = unit.FromTime(d.at(-48))
	entry, err := json.Marshal(c)
	if err != nil {
		d.Fatal(err)
	}
	return d.state.Apply(entry)
}

func (d *salesDay) must(c fleet.Command) {
	if refusal := d.apply(c); refusal != nil {
		d.Fatalf("%+v is refused: %v", c.Change, refusal)
	}
}

func (d *salesDay) record(next contract.Schedule, err error) {
	if err != nil {
		d.Fatal(err)
	}
	d.must(fleet.Command{Change: &fleet.Amend{Schedule: next}})
}

// file writes some hours in one of the ways that markets do. Each row ends in rest.
func (d *salesDay) file(from, to int, rest string) string {
	const clock = "2006-01-02 15:04"
	shownTwice := func(hour int) bool {
		return d.at(hour).Hour() == d.at(hour-1).Hour() || d.at(hour).Hour() == d.at(hour+1).Hour()
	}
	switch way := d.IntN(4); {
	case way == 0:
		text := "date,hour,region,product,mw"
		for hour := from; hour < to; hour++ {
			text += fmt.Sprintf("\n%s,%d,%s", d.start.Format(time.DateOnly), hour+1, rest)
		}
		return text
	case way == 1 || shownTwice(from) || shownTwice(to):
		return fmt.Sprintf("from,to,region,product,mw\n%s,%s,%s", d.at(from).Format(time.RFC3339), d.at(to).Format(time.RFC3339), rest)
	}
	return fmt.Sprintf("from,to,region,product,mw\n%s,%s,%s", d.at(from).Format(clock), d.at(to).Format(clock), rest)
}

func (d *salesDay) booksRows() {
	region, share, product, name := d.anyRegion(), d.anyShare(), d.anyProduct(), ""
	if product != nil {
		name = product.String()
	}
	from, to := d.anyHours()
	text := d.file(from, to, fmt.Sprintf("%s,%s,%g", region, name, share.MW()))
	rows, file := resultsReader{zone: d.start.Location(), regions: d.regions()}, csvInput{}
	if err := file.read(strings.NewReader(text), resultColumns, rows.take); err != nil || file.bad != nil {
		d.Fatalf("%q is refused: %v %v", text, err, file.bad)
	}
	var results []contract.Result
	for _, r := range rows.results {
		results = append(results, contract.Result{From: unit.FromTime(r.From), To: unit.FromTime(r.To), Region: r.Region, Product: r.Product, Share: r.Share})
	}
	next, err := d.state.Config.Schedule.WithResults(results)
	model := d.clone()
	for hour := from; hour < to; hour++ {
		switch s := (slot{region, hour}); {
		case product != nil && share == 0:
			model.lose(s, *product)
		case product == nil || *product == model.sold(s).Product:
			model.sell(s, share, nil)
		case model.shares[s] == 0:
			model.sell(s, share, product)
		case err == nil:
			d.Fatalf("%q is booked over another product", text)
		default:
			return
		}
	}
	d.salesModel = model
	d.record(next, err)
}

// sets edits the contract as it is shown, with its blocks.
func (d *salesDay) sets(edit func(*api.Contract)) (contract.Schedule, error) {
	shown := reserve.ContractOf(d.state.Config.Schedule)
	shown.Shares = maps.Clone(shown.Shares)
	edit(&shown)
	return reserve.Merge(d.state.Config.Schedule, shown, d.regions())
}

func (d *salesDay) booksABlock() {
	region, share, product := d.anyRegion(), d.anyShare(), d.anyProduct()
	from, to := d.anyHours()
	block := api.Block{From: d.at(from), To: d.at(to), Shares: map[string]unit.Watts{region: share}}
	if product != nil {
		block.Products = map[string]contract.Product{region: *product}
	}
	next, err := d.sets(func(c *api.Contract) { c.Blocks = []api.Block{block} })
	for hour := from; hour < to && err != nil; hour++ {
		_, booked := d.shares[slot{region, hour}]
		if _, withdrawn := d.products[slot{region, hour}]; booked || withdrawn {
			return // only the region's own sale may be in the way
		}
	}
	for hour := from; hour < to; hour++ {
		d.sell(slot{region, hour}, share, product)
	}
	d.record(next, err)
}

func (d *salesDay) changesTheStanding() {
	region, sale := d.anyRegion(), contract.Sale{Product: contract.Presets[d.IntN(2)], Share: d.anyShare()}
	d.standing[region] = sale
	d.record(d.sets(func(c *api.Contract) {
		c.Shares[region], c.Products = sale.Share, map[string]contract.Product{region: sale.Product}
	}))
}

func (d *salesDay) cancels() {
	hour, _ := d.anyHours()
	schedule := d.state.Config.Schedule
	if block, booked := schedule.Booked(unit.FromTime(d.at(hour))); booked {
		d.forget(func(s slot) bool { return s.hour >= hour && d.at(s.hour).Before(block.To.Time()) })
		d.record(schedule.Without(block.Equal), nil)
	}
}

func (d *salesDay) armsOrDisarms() {
	region := d.anyRegion()
	d.down[region] = !d.down[region]
	d.must(fleet.Command{Change: &fleet.Arming{Regions: []string{region}, Armed: !d.down[region]}})
}

func (d *salesDay) addsOrRetires() {
	region := d.anyRegion()
	if len(d.standing) < 3 {
		region = fmt.Sprint("r", d.state.Config.Version)
		d.standing[region] = contract.Sale{}
		d.must(fleet.Command{Change: &fleet.Extension{Regions: []string{region}}})
		return
	}
	// It gives up all that it has sold first.
	next, err := d.state.Config.Schedule.WithResults([]contract.Result{{From: unit.FromTime(d.at(0)), To: unit.FromTime(d.at(d.hours)), Region: region}})
	next.Standing.Shares = maps.Clone(next.Standing.Shares)
	next.Standing.Shares[region] = 0
	d.record(next, err)
	d.must(fleet.Command{Change: &fleet.Advance{Shrunk: d.state.Config.Rollout.Revision}})
	d.must(fleet.Command{Change: &fleet.Retirement{Region: region}})
	delete(d.standing, region)
}

// check compares each hour with the model, and the preview of the last change with what that did.
func (d *salesDay) check(old contract.Schedule, was salesModel) {
	schedule := d.state.Config.Schedule
	previewed := reserve.Resales(old, schedule, 0)
	for hour := -1; hour <= d.hours; hour++ {
		t := unit.FromTime(d.at(hour))
		sold, due := schedule.AsSold().At(t), schedule.At(t)
		for region := range d.standing {
			before, want := was.sold(slot{region, hour}), d.sold(slot{region, hour})
			if got := sold.SaleOf(region); got != want || len(due.Shares) != len(d.standing) {
				d.Fatalf("at %v %s has sold %v, want %v; due are %v", d.at(hour), region, got, want, due.Shares)
			}
			if before != want && !slices.ContainsFunc(previewed, func(r reserve.Resale) bool {
				return (r.To == 0 || r.From <= t && t < r.To) && r.Before.SaleOf(region) == before && r.After.SaleOf(region) == want
			}) {
				d.Fatalf("at %v %s goes from %v to %v, and the preview is %+v", d.at(hour), region, before, want, previewed)
			}
			if d.down[region] {
				want.Share = 0
			}
			if got := due.SaleOf(region); got != want {
				d.Fatalf("at %v %v is due of %s, want %v", d.at(hour), got, region, want)
			}
		}
	}
}

func TestRandomBookingsSellWhatAPlainModelDoes(t *testing.T) {
	for seed, c := range slices.Repeat([]struct {
		zone, start string
		hours       int
	}{
		{"Europe/Stockholm", "2030-03-31T00:00:00+01:00", 23},
		{"Europe/Stockholm", "2030-10-27T00:00:00+02:00", 25},
		{"America/Santiago", "2030-09-08T01:00:00-03:00", 23},
		{"America/Santiago", "2030-04-06T00:00:00-03:00", 25},
	}, 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			must := func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			}
			zone, err := time.LoadLocation(c.zone)
			must(err)
			start, err := time.Parse(time.RFC3339, c.start)
			must(err)
			var sites []topology.Site
			for _, name := range []string{"a", "b", "c", "d", "e"} {
				sites = append(sites, topology.Site{Name: name, Mesh: name + ":1", Gateway: name + ":2", API: name + ":3"})
			}
			layout, err := topology.New(sites, []topology.Region{{Name: "north", Devices: 10}})
			must(err)
			first := contract.Contract{Terms: contract.NewTerms(contract.Static, time.Minute, time.Minute), Shares: map[string]unit.Watts{"north": 0}}
			config, err := fleet.Found("test", layout, first, "secret", unit.FromTime(start.Add(-48*time.Hour)))
			must(err)
			d := &salesDay{T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 0)), start: start.In(zone), hours: c.hours}
			d.salesModel = salesModel{map[string]contract.Sale{"north": {}}, map[slot]unit.Watts{}, map[slot]contract.Product{}, map[string]bool{}, map[bid]bool{}}
			d.must(fleet.Command{Change: &fleet.Founding{Config: *config}})
			steps := []func(){d.booksRows, d.booksRows, d.booksRows, d.booksABlock, d.booksABlock, d.changesTheStanding, d.cancels, d.cancels, d.armsOrDisarms, d.addsOrRetires}
			for range 100 {
				old, was := d.state.Config.Schedule, d.clone()
				steps[d.IntN(len(steps))]()
				d.check(old, was)
			}
		})
	}
}
