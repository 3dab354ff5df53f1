package apiserver_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/core/earnings"
	"prearm/internal/core/pay"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

var soldRegions = []string{"north", "coast"}

// A plainSale is a few minutes, as the seller and the homes know them. Its figures are in watt-hours.
type plainSale struct {
	hour       time.Time
	sold, held map[string]float64
	homes      map[homeIn]float64
}

type homeIn struct {
	id     checkin.DeviceID
	region string
}

// A payRun keeps its own books, from what it books and from the plans in its homes. It asks the cluster only for pay factors.
type payRun struct {
	*world
	dice    *rand.Rand
	all     []*home
	regions map[*home]string
	sales   []plainSale
	factors map[time.Time]map[string]float64
	energy  map[string]float64
	events  uint64
	// watts is what each home last held, and swings is by how much that has moved in all.
	watts, swings map[homeIn]float64
}

// hold has the homes check in until a time, but for those of one region.
func (p *payRun) hold(until time.Time, silent string) {
	sale := p.sales[len(p.sales)-1]
	for second := 0; time.Now().Before(until); second++ {
		began := time.Now()
		for _, h := range p.all {
			if second%4 == 0 && p.regions[h] != silent {
				p.checkIn(h)
			}
		}
		time.Sleep(min(time.Second, time.Until(until)))
		p.credit(sale, began)
	}
}

func (p *payRun) credit(sale plainSale, since time.Time) {
	for _, h := range p.all {
		at, watts := homeIn{h.ID, p.regions[h]}, float64(h.plan.Curve.Watts)
		if h.expires.Before(since) {
			watts = 0
		}
		held := watts * min(time.Since(since), h.expires.Sub(since)).Hours()
		sale.homes[at], sale.held[at.region] = sale.homes[at]+held, sale.held[at.region]+held
		p.watts[at], p.swings[at] = watts, p.swings[at]+math.Abs(watts-p.watts[at])
	}
}

// settleDip plays a dip, which the homes may answer, and may leave one of them out of its statement.
func (p *payRun) settleDip(sale plainSale) {
	p.events++
	crossing, answered, excluded := p.dip(), p.dice.IntN(4) > 0, p.dice.IntN(2*len(p.all))
	for i, h := range p.all {
		if !answered || h.plan.Curve.Watts == 0 {
			continue
		}
		if p.exchange(h, checkin.Request{Reports: []checkin.Report{h.report(checkin.ReportNumber(p.events), crossing)}}); i == excluded {
			must(p.Exclude(p.ctx, p.events, h.ID, "its meter is wrong"))
		} else {
			p.energy[fmt.Sprint(h.ID, " ", h.Name, " ", p.regions[h])] += 5 * float64(h.plan.Curve.Watts)
		}
	}
	s := must(p.Settle(p.ctx, p.events))
	must(p.CloseStatement(p.ctx, p.events, s.Revision))
	for region, sold := range sale.sold {
		if sold > 0 {
			p.factors[sale.hour][region] = min(p.factors[sale.hour][region], *s.Score.K)
		}
	}
}

// play books six sales about the start of an hour, and lives through them.
func (p *payRun) play(edge time.Time) {
	const length = 4 * time.Minute
	var results []api.Result
	for i := range 6 * len(soldRegions) {
		from := edge.Add(time.Duration(i/2-3) * length)
		results = append(results, api.Result{From: from, To: from.Add(length), Region: soldRegions[i%2], Share: unit.Watts(4000 + 3000*p.dice.IntN(3))})
	}
	must(p.Book(p.ctx, results))
	p.skipTo(results[0].From.Add(-10 * time.Second))
	time.Sleep(time.Until(results[0].From))
	for pair := range slices.Chunk(results, 2) {
		sale := plainSale{edge, map[string]float64{}, map[string]float64{}, map[homeIn]float64{}}
		if pair[0].From.Before(edge) {
			sale.hour = edge.Add(-time.Hour)
		}
		for _, r := range pair {
			sale.sold[r.Region] = float64(r.Share) * length.Hours()
		}
		p.sales = append(p.sales, sale)
		p.hold(pair[0].From.Add(2*lease), "")
		began := time.Now()
		switch h := p.all[p.dice.IntN(len(p.all))]; p.dice.IntN(4) {
		case 0:
			p.settleDip(sale)
			p.credit(sale, began)
		case 1:
			p.regions[h] = soldRegions[1-slices.Index(soldRegions, p.regions[h])]
			p.move(h, p.regions[h])
			p.credit(sale, began)
		case 2:
			p.hold(pair[0].To, p.regions[h]) // so the other region borrows
		}
		p.hold(pair[0].To, "")
	}
}

// payable returns what a region is owed for a sale.
func (p *payRun) payable(sale plainSale, region string) float64 {
	other := soldRegions[1-slices.Index(soldRegions, region)]
	return min(sale.held[region], sale.sold[region]+max(sale.sold[other]-sale.held[other], 0)) * p.factors[sale.hour][region]
}

func (p *payRun) checkHours(m api.Month) {
	for _, h := range m.Hours {
		var held, payable float64
		for _, sale := range p.sales {
			if sale.hour.Equal(h.From) {
				held, payable = held+sale.held[h.Region], payable+p.payable(sale, h.Region)
			}
		}
		// The cluster counts a plan only while it is sure of it.
		if math.Abs(float64(h.Held)-held) > 0.02*held || math.Abs(float64(*h.Payable)-payable) > 0.02*payable+1 {
			p.Errorf("from %v %s held %d Wh and is paid for %d, want %.0f and %.0f", h.From, h.Region, h.Held, *h.Payable, held, payable)
		}
	}
}

func (p *payRun) checkHomes(m api.Month, region string) {
	homes, paid := pay.Homes{}, map[checkin.DeviceID]float64{}
	for _, h := range must(p.Holders(p.ctx, m.From.Add(day).Format("2006-01"), region, "")).Homes {
		homes.Add(pay.HomeOf(h))
	}
	homes.Divide(m.Hours, region, func(h pay.Home, part pay.Sums) { paid[h.ID] = float64(*part.Payable) })
	for _, h := range p.all {
		at, want := homeIn{h.ID, region}, 0.0
		for _, sale := range p.sales {
			want += sale.homes[at] * p.payable(sale, region) / max(sale.held[region], 1)
		}
		// A look sees each change half an interval early, on average.
		if math.Abs(paid[h.ID]-want) > 0.02*want+p.swings[at]*earnings.HeldInterval.Hours()/2 || want == 0 && paid[h.ID] > 1 {
			p.Errorf("%s is paid for %.0f Wh in %s, want %.0f", h.Name, paid[h.ID], region, want)
		}
	}
}

// exportAll has every report deleted, and every node's earnings.
func (p *payRun) exportAll() {
	time.Sleep(3 * time.Minute)
	p.dip()
	must(p.authority.SetRetention(p.ctx, 90*time.Second))
	_, receipt := p.exportNext()
	must(p.authority.ConfirmExport(p.ctx, receipt))
	for n := 1; n <= 5; n++ {
		p.ok(p.bench.Disk.RemoveAll(fmt.Sprintf("%s/n%d/data/%s", folder, n, nodedir.EarningsDir)))
	}
}

func TestPayIsAPlainSumOverSalesLoansMovesExclusionsExportsAndZones(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed, name := range []string{"Asia/Kathmandu", "Asia/Kolkata", "Europe/Stockholm", "Pacific/Chatham", "UTC", "Australia/Eucla"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
				w.ok(w.SetTimeZone(w.ctx, name))
				local := time.Now().Add(80 * time.Minute).In(must(time.LoadLocation(name)))
				edge := local.Truncate(time.Minute).Add(-time.Duration(local.Minute()) * time.Minute)
				p := &payRun{
					world: w, dice: rand.New(rand.NewPCG(uint64(seed), 0)), all: slices.Concat(w.homes("north", 3), w.homes("coast", 3)),
					regions: map[*home]string{}, energy: map[string]float64{}, watts: map[homeIn]float64{}, swings: map[homeIn]float64{},
					factors: map[time.Time]map[string]float64{edge: {"north": 1, "coast": 1}, edge.Add(-time.Hour): {"north": 1, "coast": 1}},
				}
				for i, h := range p.all {
					p.regions[h] = soldRegions[i/3]
				}
				p.play(edge)
				m := must(w.Month(w.ctx, edge.Format("2006-01")))
				p.checkHours(m)
				for _, region := range soldRegions {
					p.checkHomes(m, region)
				}
				p.exportAll()
				if got := addEnergy(map[string]float64{}, must(w.Energy(w.ctx, edge.Format("2006-01")))); !maps.Equal(got, p.energy) {
					w.Errorf("the homes' energy is %v, want %v", got, p.energy)
				}
				w.Logf("%d events, with the factors %v; the homes ended in %v", p.events, p.factors, slices.Collect(maps.Values(p.regions)))
			}, func(spec *bootstrap.Spec) { spec.Regions[0].Devices = 10 })
		})
	}
}
