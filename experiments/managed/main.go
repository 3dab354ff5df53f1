// Managed measures how much FCR-D measured homes can sell with and without managed batteries, and what their owners lose by it.
// It plays the homes and package battery with no cluster, in calm, under a planner that shares a sale evenly and at once.
package main

import (
	"encoding/csv"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
	"time"

	"prearm/battery"
	"prearm/internal/core/forecast"
	"prearm/internal/sim/history"
	"prearm/internal/sim/home"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const (
	day            = 24 * time.Hour
	lease, sustain = 2 * time.Minute, 20 * time.Minute
	// soldPercent of the forecast is the most that is tried.
	soldPercent = 90
)

var (
	size   = flag.Int("homes", 1000, "in the fleet, each with a battery")
	seed   = flag.Uint64("seed", 1, "of the homes and the weather")
	prices = flag.String("prices", "", "a CSV with a header, and a week's hourly spot prices in its second column (default: made-up ones)")
)

func main() {
	flag.Parse()
	managed := &scenario.Managed{Spot: 0.5, SelfConsumption: 0.5, Prices: readPrices()}
	for _, side := range []plan.Side{plan.Low, plan.High} {
		before, after := newFleet(side, nil).forecast(), newFleet(side, managed).forecast()
		fmt.Printf("side %v, of which %d homes pass the probe\n  left to their inverters: %v\n  managed: %v\n", side, len(newFleet(side, nil).homes), before, after)
		idle := newFleet(side, managed).week(func(time.Duration) unit.Watts { return 0 })
		fmt.Printf("  nothing sold: %v\n", idle)
		for _, percent := range []int{soldPercent / 2, soldPercent} {
			watts := after.worst.Percent(percent)
			always := newFleet(side, managed).week(func(at time.Duration) unit.Watts { return when(at >= time.Hour, watts) })
			fmt.Printf("  %.3f MW all day: %v\n", watts.MW(), always.less(idle))
			block := newFleet(side, managed).week(func(at time.Duration) unit.Watts {
				return when(at >= time.Hour && (int(at.Hours())-before.hour+24)%24 < 4, watts)
			})
			fmt.Printf("  %.3f MW for four hours from %02d:00: %v\n", watts.MW(), before.hour, block.less(idle))
		}
	}
}

func when(sold bool, watts unit.Watts) unit.Watts {
	if sold {
		return watts
	}
	return 0
}

func readPrices() (hourly []float64) {
	if *prices == "" {
		return nil
	}
	file, err := os.Open(*prices)
	if err != nil {
		log.Fatal(err)
	}
	rows, err := csv.NewReader(file).ReadAll()
	if _ = file.Close(); err != nil || len(rows) != 1+7*24 || len(rows[0]) < 2 {
		log.Fatalf("%s: want a header and 168 rows, of two columns or more (%v)", *prices, err)
	}
	for _, row := range rows[1:] {
		price, err := strconv.ParseFloat(row[1], 64)
		if err != nil {
			log.Fatal(err)
		}
		hourly = append(hourly, price)
	}
	return hourly
}

// A fleet has the homes that pass the probe.
type fleet struct {
	side    plan.Side
	managed *scenario.Managed
	homes   []member
	// offered and reach are the sums of the homes' last.
	offered, reach unit.Watts
}

type member struct {
	home.Home
	offer, reach unit.Watts
}

func newFleet(side plan.Side, managed *scenario.Managed) *fleet {
	f := &fleet{side: side, managed: managed}
	kind := scenario.Fleet{Homes: scenario.Measured, Start: "00:00", Mix: scenario.Mix{Battery: 1}, Managed: managed}
	for i := range uint64(*size) {
		if h := home.NewMeasured(kind, *seed, *seed<<32|i, 0); !h.Unfit {
			if side == plan.High {
				h.Mirror()
			}
			f.homes = append(f.homes, member{Home: h})
		}
	}
	return f
}

// step brings each home to a time, and gives it its share of what is sold, and its part of a sale that starts in some time.
func (f *fleet) step(now time.Duration, sold, coming unit.Watts, in time.Duration) {
	terms, offered, reach := battery.TermsOf(plan.Curve{}, sustain), max(f.offered, 1), max(f.reach, 1)
	f.offered, f.reach = 0, 0
	for i := range f.homes {
		h := &f.homes[i]
		if h.Advance(history.Time(now)); h.Managed() {
			held := battery.Holding{Lent: h.Lent(), Coming: battery.Sale{Starts: unit.Instant(now + in)}}
			held.Event = battery.Slice{Watts: h.offer * min(sold.Percent(102), offered) / offered, Terms: terms}
			held.Coming.Slices[battery.Event] = battery.Slice{Watts: h.reach * min(coming.Percent(110), reach) / reach, Terms: terms}
			h.Share(history.Time(now), unit.Instant(now), held, plan.Nominal)
		}
		e := h.Equipment(lease, sustain)
		h.offer = min(max(h.Baseline()+e.Yields-max(e.Least, e.Lasting), 0), h.Lent())
		h.reach = min(e.Reach.For(sustain), h.Lent())
		f.offered, f.reach = f.offered+h.offer, f.reach+h.reach
		h.Advance(history.Time(now + time.Second)) // by when it has obeyed
	}
}

// An outlook is the forecast for the worst hour of the day, and the mean of all hours'.
type outlook struct {
	worst, mean unit.Watts
	hour        int
}

func (o outlook) String() string {
	return fmt.Sprintf("%.3f MW at %02d:00, and %.3f MW in the mean hour", o.worst.MW(), o.hour, o.mean.MW())
}

// forecast plays the days that a forecast needs, with nothing sold.
func (f *fleet) forecast() outlook {
	past := forecast.Past{}
	for now := time.Duration(0); now < forecast.Days*day; now += time.Minute {
		f.step(now, 0, 0, 0)
		hour := unit.UTC(0).Add(now.Truncate(time.Hour))
		if lowest, seen := past[hour]; now > time.Minute && (!seen || max(f.offered, f.reach) < lowest) {
			past[hour] = max(f.offered, f.reach)
		}
	}
	o := outlook{worst: math.MaxInt64}
	for hour := range 24 {
		sellable, _ := past.Sellable(time.Unix(int64(hour)*3600, 0).UTC())
		if o.mean += sellable / 24; sellable < o.worst {
			o.worst, o.hour = sellable, hour
		}
	}
	return o
}

// Books are a week's. The owners' are for one home, of those with self-consumption and then of those with an optimiser.
type books struct {
	// leastOffer is the lowest part of a sale that was offered.
	leastOffer float64
	bill, kWh  [2]float64
}

func (b books) less(idle books) books {
	for i := range b.bill {
		b.bill[i], b.kWh[i] = b.bill[i]-idle.bill[i], b.kWh[i]-idle.kWh[i]
	}
	return b
}

func (b books) String() string {
	text := fmt.Sprintf("the bill %+.2f, or %+.2f with an optimiser; kWh discharged a day %+.2f, or %+.2f", b.bill[0], b.bill[1], b.kWh[0], b.kWh[1])
	if math.IsInf(b.leastOffer, 1) {
		return text
	}
	return fmt.Sprintf("%s; offers were never under %.0f%% of the sale", text, 100*b.leastOffer)
}

// week plays one in which a function says what is sold. A day with no sale follows, in which the owners get back the charge that was kept.
func (f *fleet) week(sold func(time.Duration) unit.Watts) (b books) {
	const step = 10 * time.Second
	var homes [2]float64
	group := func(h *member) int {
		if h.FollowsSpot() {
			return 1
		}
		return 0
	}
	for i := range f.homes {
		homes[group(&f.homes[i])]++
	}
	b.leastOffer = math.Inf(1)
	sale := func(at time.Duration) unit.Watts { return when(at < 7*day, sold(at)) }
	for now := time.Duration(0); now < 8*day; now += step {
		next := now.Truncate(time.Hour) + time.Hour
		if running := sale(now); running > 0 {
			f.step(now, running, running, 0)
			b.leastOffer = min(b.leastOffer, float64(f.offered)/float64(running))
		} else {
			f.step(now, 0, sale(next), next-now)
		}
		price := f.managed.Day(now)[int(now.Hours())%24]
		for i := range f.homes {
			site, cells := f.homes[i].SiteDraw(f.side)
			g := group(&f.homes[i])
			b.bill[g] += (site.MW()*price + max(site, 0).MW()*home.ImportFee) * step.Hours() / homes[g]
			b.kWh[g] += 1000 * max(-cells, 0).MW() * step.Hours() / homes[g] / 7
		}
	}
	return b
}
