package apiserver_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

func inGroups(spec *bootstrap.Spec) {
	spec.Regions[0].Devices, spec.Regions[0].Group, spec.Regions[1].Group = 10, "SE1", "SE4"
}

func cents(amount string) int64 {
	return must(strconv.ParseInt("0"+strings.NewReplacer(".", "", "-", "").Replace(amount), 10, 64)) * int64(1-2*strings.Count(amount, "-"))
}

// earned returns the cents of each home by "name region day currency". It checks that each day's rows add up to its
// revenue, and that each home is told by itself what the file says.
func (w *world) earned(month string, homes []*home) map[string]int64 {
	file := must(w.AllEarnings(w.ctx, month))
	defer file.Close()
	own, sums := make(map[string]int64), make(map[string]int64)
	for _, row := range must(csv.NewReader(file).ReadAll())[1:] {
		line := strings.Join([]string{row[3], row[4], row[6]}, " ")
		if sums[line] += cents(row[7]); row[0] == "home" {
			own[row[2]+" "+line] += cents(row[7])
		} else if row[0] == "undivided" {
			w.Errorf("no home has %v", row)
		}
	}
	for _, d := range must(w.Month(w.ctx, month)).Days {
		if got := sums[d.Region+" "+d.Day+" "+d.Currency]; got != cents(d.Revenue) || got != cents(d.Cut)+cents(d.Homes) {
			w.Errorf("the rows add up to %d, of %+v", got, d)
		}
	}
	told := make(map[string]int64)
	for _, h := range homes {
		for _, d := range must(w.Earnings(w.ctx, h.ID, month)).Days {
			told[strings.Join([]string{h.Name, d.Region, d.Day, d.Currency}, " ")] += cents(d.Amount)
		}
	}
	if !maps.Equal(told, own) {
		w.Errorf("homes are told %v, and the file has %v", told, own)
	}
	return own
}

// sellOnly books results, and sells nothing at other times.
func (w *world) sellOnly(cut float64, results ...api.Result) {
	c := must(w.Contract(w.ctx)).Contract
	c.Shares, c.Cut = map[string]unit.Watts{"north": 0, "coast": 0}, &cut
	must(w.SetContract(w.ctx, c))
	must(w.Book(w.ctx, results))
}

// One home is enough for the sale. The third says that it offers a hundred times its rating.
func TestEqualOffersEarnTheSameWhoeverHoldsTheShareAndWhateverTheyClaim(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 3)
		w.live(homes, lease)
		homes[2].Rating *= 100
		from := time.Now().Add(lease)
		w.sellOnly(25, api.Result{From: from, To: from.Add(4 * lease), Region: "coast", Share: 300, Price: "900000 EUR"},
			api.Result{From: from, To: from.Add(4 * lease), Region: "coast", Share: 200, Price: "450000 SEK"})
		w.live(homes, 6*lease)
		got, day := w.earned(thisMonth(), homes), " coast "+from.UTC().Format(time.DateOnly)
		for currency, whole := range map[string]int64{" EUR": 225, " SEK": 75} { // a quarter of 9.00 and of 3.00
			first := got["coast-0"+day+currency]
			if first > whole || first < whole*9/10 || got["coast-1"+day+currency] != first || got["coast-2"+day+currency] > first {
				w.Errorf("the homes earned %v, want nearly %d each in%s", got, whole, currency)
			}
		}
	}, inGroups)
}

// In a dip, a home that responds can take on no more than its share. That must not cost it the pay that its idle twin gets.
func TestAHomeThatRespondsEarnsAsMuchAsOneThatWasGivenNoShare(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 2)
		w.live(homes, lease)
		from := time.Now().Add(lease)
		w.sellOnly(0, api.Result{From: from, To: from.Add(4 * lease), Region: "coast", Share: 200, Price: "900000 EUR"})
		w.live(homes, 3*lease)
		if homes[0].plan.Curve.Watts == 0 || homes[1].plan.Curve.Watts > 0 {
			w.Fatalf("the plans are %v and %v, want a share for the first alone", homes[0].plan.Curve, homes[1].plan.Curve)
		}
		homes[0].inDip, homes[1].inDip = true, true
		for end := time.Now().Add(3 * lease); time.Now().Before(end); time.Sleep(2 * time.Second) {
			for _, h := range homes {
				dip, sent := checkin.Request{Frozen: true, Unanswered: h.plan.Curve.Watts == 0, Holding: h.plan.Curve}, time.Now()
				if reply := w.exchange(h, dip); reply.Plan.Version != 0 {
					h.plan, h.expires = reply.Plan, sent.Add(reply.Plan.Lease-time.Second)
				}
				dip.AckOnly = true
				w.exchange(h, dip)
			}
		}
		got, day := w.earned(thisMonth(), homes), " coast "+from.UTC().Format(time.DateOnly)+" EUR"
		if got["coast-0"+day] == 0 || got["coast-0"+day] != got["coast-1"+day] {
			w.Errorf("the homes earned %v", got)
		}
	}, inGroups)
}

func TestAGroupIsPaidThoughAnotherFailedAndCoversForNoOther(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		w.homes("north", 2) // which are never heard
		coast := w.homes("coast", 2)
		regroup := func(groups map[string]string) {
			c := must(w.Contract(w.ctx)).Contract
			c.Groups, c.Prices = groups, map[string]contract.Price{"north": "100000 EUR", "coast": "100000 EUR"}
			must(w.SetContract(w.ctx, c))
			w.live(coast, 3*lease)
		}
		for _, c := range []struct {
			groups map[string]string
			loans  int
		}{{nil, 0}, {map[string]string{"north": "SE4"}, 1}, {map[string]string{"north": ""}, 0}} {
			regroup(c.groups)
			if got := must(w.Capacity(w.ctx)); len(got.Loans) != c.loans || (got.Regions[1].Armed > share.Percent(105)) != (c.loans > 0) {
				w.Fatalf("with the groups %v the coast holds %d W, and the loans are %v", c.groups, got.Regions[1].Armed, got.Loans)
			}
		}
		crossing := w.dip()
		for _, h := range coast {
			w.exchange(h, checkin.Request{Reports: []checkin.Report{h.report(1, crossing)}})
		}
		must(w.Settle(w.ctx, 1))
		m := must(w.Month(w.ctx, thisMonth()))
		if lost, paid := m.Revenue[3], m.Revenue[1]; *m.Hours[0].Factor != 0 || *m.Hours[1].Factor != 1 || lost.Revenue != "0.00" || cents(paid.Revenue) == 0 || !slices.Contains(paid.Caveats, "open") {
			w.Errorf("the factors are %v and %v, and the revenue is %+v", *m.Hours[0].Factor, *m.Hours[1].Factor, m.Revenue)
		}
	}, inGroups)
}

func TestAPriceStaysWithItsSaleAndABadOneIsRefused(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		from := time.Now().Add(time.Hour)
		won := func(watts unit.Watts, price contract.Price) api.Result {
			return api.Result{From: from, To: from.Add(time.Hour), Region: "coast", Share: watts, Price: price}
		}
		for _, step := range []struct {
			results []api.Result
			want    contract.Price
		}{
			{[]api.Result{won(300, "2.50 EUR"), won(100, "9 SEK"), won(200, "2.5 EUR")}, "0.0001 MW at 9 SEK + 0.0005 MW at 2.5 EUR"},
			{[]api.Result{won(600, "")}, "0.0001 MW at 9 SEK + 0.0005 MW at 2.5 EUR"},
			{[]api.Result{won(600, "3 EUR")}, "3 EUR"},
			{[]api.Result{won(700, "")}, "3 EUR"},
			{[]api.Result{won(700, contract.NoPrice)}, ""},
		} {
			shown := must(w.Book(w.ctx, step.results)).Contract
			if again := must(w.SetContract(w.ctx, shown)).Contract; shown.Blocks[0].Prices["coast"] != step.want || again.Blocks[0].Prices["coast"] != step.want {
				w.Errorf("%+v makes %+v, and when that is set %+v", step.results, shown.Blocks, again.Blocks)
			}
		}
		for why, results := range map[string][]api.Result{
			"two results": {won(100, "1 EUR"), won(200, "")}, `no currency "ERU"`: {won(100, "1 ERU")}, "as in 12.5 EUR": {won(100, "1,5 EUR")},
			"make them agree": {won(100, "1 MW at 1 EUR + 1 MW at 2 EUR")},
		} {
			_, err := w.Book(w.ctx, results)
			w.refused(err, 422, why)
		}
		for why, spoil := range map[string]func(*api.Contract){
			"two decimals": func(c *api.Contract) { c.Cut = new(12.345) }, "unknown region": func(c *api.Contract) { c.Groups = map[string]string{"hill": "a"} },
			"a price and no share": func(c *api.Contract) { c.Prices = map[string]contract.Price{"hill": "1 EUR"} },
		} {
			c := must(w.Contract(w.ctx)).Contract
			spoil(&c)
			_, err := w.SetContract(w.ctx, c)
			w.refused(err, 422, why)
		}
	})
}

// A moneyRun keeps its own books, from what it books and from the plans in its homes. It asks the cluster only for pay factors.
type moneyRun struct {
	*world
	dice    *rand.Rand
	all     []*home
	regions map[*home]string
	sales   []*moneySale
	event   uint64
	// factors are by day and region, and excluded by day and home: each day has one hour with sales.
	factors  map[string]float64
	excluded map[string]bool
}

// A moneySale is one region's, with the watt-hours that it held and that each home offered.
type moneySale struct {
	api.Result
	day, currency string
	price, held   float64
	offered       map[*home]float64
	// changes counts those of its homes' offers, each of which a look may see up to 20 s late.
	changes float64
}

const moneySaleLength = 6 * time.Minute

func (p *moneyRun) during(pair []*moneySale, act func()) {
	began := time.Now()
	act()
	for _, s := range pair {
		for _, h := range p.all {
			if hours := max(min(time.Since(began), h.expires.Sub(began)), 0).Hours(); p.regions[h] == s.Region {
				s.held, s.offered[h] = s.held+float64(h.plan.Curve.Watts)*hours, s.offered[h]+float64(h.Rating)*hours
			}
		}
	}
}

func (p *moneyRun) hold(pair []*moneySale, until time.Time, silent *home) {
	for second := 0; time.Now().Before(until); second++ {
		p.during(pair, func() {
			for _, h := range p.all {
				if second%4 == 0 && h != silent {
					p.checkIn(h)
				}
			}
			time.Sleep(min(time.Second, time.Until(until)))
		})
	}
}

// exclude plays a dip that all homes answer, and leaves one out. A neighbour gives its power too, so that the hour is still paid.
func (p *moneyRun) exclude(pair []*moneySale, out *home) {
	crossing := p.dip()
	rest := out.plan.Curve.Watts
	for _, h := range p.all {
		gives := *h
		if h != out && p.regions[h] == p.regions[out] {
			gives.plan.Curve.Watts, rest = gives.plan.Curve.Watts+rest, 0
		}
		p.exchange(h, checkin.Request{Reports: []checkin.Report{gives.report(1, crossing)}})
	}
	p.event = must(p.Month(p.ctx, "2000-01")).Events[0].Event
	must(p.Exclude(p.ctx, p.event, out.ID, "its meter is wrong"))
	p.excluded[pair[0].day+out.Name] = true
}

// restoreNow restores a backup of this moment, and declares the sales that it leaves in doubt.
func (p *moneyRun) restoreNow(pair []*moneySale) {
	var file bytes.Buffer
	p.ok(p.Backup(p.ctx, &file))
	p.restore(file.Bytes())
	p.confirm()
	p.ok(p.authority.TrustClock(p.ctx, api.TrustWall))
	c := must(p.Contract(p.ctx)).Contract
	must(p.SetContract(p.ctx, c))
	p.hold(pair, pair[0].To.Add(-time.Second), nil)
	p.ok(p.authority.DeclareSale(p.ctx, api.Declaration{
		From: pair[0].From, To: pair[0].To, Product: c.Product, Sustain: c.Sustain, Reason: "the auction's results", Share: pair[0].Share + pair[1].Share,
		Shares: map[string]unit.Watts{"north": pair[0].Share, "coast": pair[1].Share}, Prices: map[string]contract.Price{"north": pair[0].Price},
	}))
}

// play books four sales about a midnight, and lives through them. One has a move, one a silent home, one an exclusion and one a restore.
func (p *moneyRun) play(midnight time.Time) {
	var results []api.Result
	for i := range 4 * len(soldRegions) {
		from := midnight.Add(time.Duration(i/2-2) * moneySaleLength)
		s := &moneySale{day: from.Format(time.DateOnly), currency: []string{"EUR", "SEK"}[p.dice.IntN(2)], price: float64(1+p.dice.IntN(9)) * 1e4, offered: map[*home]float64{}}
		s.Result = api.Result{From: from, To: from.Add(moneySaleLength), Region: soldRegions[i%2], Share: unit.Watts(2000 + 500*(i/2)), Price: contract.Price(fmt.Sprint(s.price, " ", s.currency))}
		p.sales, results = append(p.sales, s), append(results, s.Result)
	}
	p.sellOnly(20, results...)
	p.skipTo(results[0].From.Add(-2 * lease))
	p.hold(nil, results[0].From, nil)
	for i, trial := range p.dice.Perm(4) {
		pair, h := p.sales[2*i:2*i+2], p.all[p.dice.IntN(len(p.all))]
		p.hold(pair, pair[0].From.Add(2*lease), nil)
		switch pair[0].changes, pair[1].changes = 2, 2; trial {
		case 0:
			p.during(pair, func() { p.exclude(pair, h) })
		case 1:
			to := soldRegions[1-slices.Index(soldRegions, p.regions[h])]
			p.during(pair, func() { p.move(h, to) })
			p.regions[h] = to
		case 2:
			p.hold(pair, pair[0].To.Add(-lease), h)
		case 3:
			p.restoreNow(pair)
		}
		p.hold(pair, pair[0].To, nil)
	}
	p.hold(nil, time.Now().Add(lease), nil)
	must(p.Settle(p.ctx, p.event))
}

func (p *moneyRun) check(month string) {
	for _, h := range must(p.Month(p.ctx, month)).Hours {
		if key := h.From.In(p.sales[0].From.Location()).Format(time.DateOnly) + h.Region; h.Sold != nil && *h.Sold > 0 && h.Held > 0 {
			p.factors[key] = *h.Factor
		}
	}
	want, slack := make(map[string]float64), make(map[string]float64)
	for _, s := range p.sales {
		sold := float64(s.Share) * moneySaleLength.Hours()
		pot, offered := 0.8*100*s.price/1e6*p.factors[s.day+s.Region], 0.0
		for h, own := range s.offered {
			if !p.excluded[s.day+h.Name] {
				offered += own
			}
		}
		for h, own := range s.offered {
			if key := strings.Join([]string{h.Name, s.Region, s.day, s.currency}, " "); !p.excluded[s.day+h.Name] {
				want[key] += pot * min(s.held, sold) * own / offered
				slack[key] += pot * sold * float64(h.Rating) * s.changes * (20 * time.Second).Hours() / offered
			}
		}
	}
	got := p.earned(month, p.all)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if math.Abs(float64(got[key])-want[key]) > slack[key] {
			p.Errorf("%s: earned %d, want %.0f within %.0f", key, got[key], want[key], slack[key])
		}
	}
	p.Logf("the factors are %v, and the homes earned %v", p.factors, got)
}

func TestEarningsAreAPlainSumOverMovesRestoresExclusionsAndPrices(t *testing.T) {
	depth.SkipUnlessLong(t)
	for seed, name := range []string{"Asia/Kathmandu", "Europe/Stockholm", "Pacific/Chatham"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
				w.ok(w.SetTimeZone(w.ctx, name))
				p := &moneyRun{
					world: w, dice: rand.New(rand.NewPCG(uint64(seed), 0)), all: slices.Concat(w.homes("north", 3), w.homes("coast", 3)),
					regions: map[*home]string{}, factors: map[string]float64{}, excluded: map[string]bool{},
				}
				for i, h := range p.all {
					p.regions[h], h.Rating = soldRegions[i/3], unit.Watts(4000+2000*p.dice.IntN(4))
				}
				p.play(time.Date(2000, time.January, 3, 0, 0, 0, 0, must(time.LoadLocation(name))))
				p.check("2000-01")
			}, inGroups)
		})
	}
}

func TestHomesInAShardThatCameOfASplitEarnAsMuchAsOlderOnes(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.homes("north", 12)
		w.awaitSplit(2)
		homes := w.homes("north", 13)[11:]
		w.live(homes, lease)
		from := time.Now().Add(lease)
		must(w.Book(w.ctx, []api.Result{{From: from, To: from.Add(2 * lease), Region: "north", Share: share, Price: "90000 EUR"}}))
		w.live(homes, 4*lease)
		got, day := w.earned(thisMonth(), homes), " north "+from.UTC().Format(time.DateOnly)+" EUR"
		if homes[0].ID.Shard() == homes[1].ID.Shard() || got["north-11"+day] == 0 || got["north-12"+day] < got["north-11"+day]*9/10 {
			w.Errorf("the homes earned %v", got)
		}
	}, pilot)
}

// O2101.
func TestAShardThatIsAwayHoldsUpOnlyThePayThatDependsOnIt(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		homes := w.homes("north", 2)
		c := must(w.Contract(w.ctx)).Contract
		c.Prices = map[string]contract.Price{"north": "900000 EUR"}
		must(w.SetContract(w.ctx, c))
		w.live(homes, 3*lease)
		time.Sleep(2 * lease) // the homes' plans end, so they earn no more
		want := must(w.Earnings(w.ctx, homes[0].ID, thisMonth())).Totals

		// Three of the coast's seats, and no majority of any other group.
		groups, away := must(w.Cluster(w.ctx)).Groups, []topology.NodeID(nil)
		seats := func(group int) int {
			return len(slices.DeleteFunc(slices.Clone(groups[group].Seats), func(s api.Seat) bool { return !slices.Contains(away, topology.NodeID(s.Node)) }))
		}
		for choice := 0; len(away) != 3 || seats(3) != 3 || max(seats(0), seats(1), seats(2)) > 2; choice++ {
			if away = slices.Compact([]topology.NodeID{topology.NodeID(1 + choice%9), topology.NodeID(1 + choice/9%9), topology.NodeID(1 + choice/81)}); choice > 9*81 {
				w.Fatalf("the groups are %+v", groups)
			}
		}
		w.stop(away...)
		time.Sleep(10 * time.Second)
		got, err := w.Earnings(w.ctx, homes[0].ID, thisMonth())
		if err != nil || cents(got.Totals[len(got.Totals)-1].Amount) == 0 || got.Totals[len(got.Totals)-1].Amount != want[len(want)-1].Amount {
			w.Errorf("with the coast away, a home in the north has earned %+v, want %+v: %v", got.Totals, want, err)
		}

		for _, id := range away {
			w.start(id)
		}
		time.Sleep(10 * time.Second)
		c = must(w.Contract(w.ctx)).Contract
		c.Groups = map[string]string{"north": "SE4"}
		must(w.SetContract(w.ctx, c))
		w.live(homes, lease)
		w.stop(away...)
		time.Sleep(10 * time.Second)
		if got, err := w.Earnings(w.ctx, homes[0].ID, thisMonth()); err == nil {
			w.Errorf("it may have covered for the coast, and yet is told %+v", got.Totals)
		}
	}, func(spec *bootstrap.Spec) { spec.Regions[0].Group, spec.Regions[1].Group = "SE1", "SE4" })
}

// O2102.
func TestAMonthSaysWhatARestoreHasLeftUnpaid(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		homes := w.homes("coast", 2)
		c := must(w.Contract(w.ctx)).Contract
		c.BasedOn, c.Prices = "", map[string]contract.Price{"coast": "900000 EUR"}
		must(w.SetContract(w.ctx, c))
		w.live(homes, 2*lease)
		if m := must(w.Month(w.ctx, thisMonth())); m.ContractUnset || m.Hours[1].Forgotten {
			w.Errorf("with no restore, the month is %+v", m)
		}
		var backup bytes.Buffer
		w.ok(w.Backup(w.ctx, &backup))
		from := time.Now().Add(-lease)
		w.live(homes, 2*lease)
		w.restore(backup.Bytes())
		w.confirm()
		if !must(w.Month(w.ctx, thisMonth())).ContractUnset {
			w.Error("the month does not say that the contract must be set")
		}
		must(w.SetContract(w.ctx, c))
		w.live(homes, lease)
		w.ok(w.authority.DeclareSale(w.ctx, api.Declaration{
			From: from, To: time.Now().Add(-time.Second), Product: c.Product, Sustain: c.Sustain, Reason: "the old audit log",
			Share: c.Shares["north"] + c.Shares["coast"], Shares: c.Shares, Prices: c.Prices,
		}))
		m, own := must(w.Month(w.ctx, thisMonth())), must(w.Earnings(w.ctx, homes[0].ID, thisMonth())).Totals
		if m.ContractUnset || !m.Hours[1].Forgotten || !slices.Contains(own[len(own)-1].Caveats, "forgotten") {
			w.Errorf("the month is %+v, and a home has earned %+v", m, own)
		}
	})
}

// O2102.
func TestAMonthNamesTheStatementsThatHaveNoPayFactor(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		w.homes("coast", 1)
		w.dip()
		began := time.Now()
		w.ok(w.PostMeter(w.ctx, []api.Sample{{Time: began.Add(-time.Second), Hz: 50}, {Time: began, Hz: 49.6}})) // and its end is not measured
		time.Sleep(time.Minute)
		for event := range uint64(2) {
			must(w.Settle(w.ctx, event+1))
		}
		if events := must(w.Month(w.ctx, thisMonth())).Events; events[0].Unscored || !events[1].Unscored {
			w.Errorf("the events are %+v", events)
		}
	})
}
