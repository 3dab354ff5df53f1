package apiserver_test

import (
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/pay"
)

// checkStatement compares a statement with the books. A closed one must be as it was.
func (r *sumRun) checkStatement(d *trueDip, s api.Statement) {
	if !d.closed {
		d.latest = r.sheetOf(d)
		d.latest.revision = s.Revision
		r.checkScore(d.latest, s)
	}
	want, joules := d.latest, 0.0
	for _, l := range want.lines {
		joules += l.joules
	}
	if s.Revision != want.revision || s.Closed != d.closed || math.Abs(s.Energy-joules) > 0.1 {
		r.Errorf("want revision %d with %.1f J, and closed to be %v: %+v", want.revision, joules, d.closed, s)
	}
	if s.ShareSource == api.ShareAssumed && (!want.doubtful || s.Score.K != nil) || s.ShareSource != api.ShareAssumed && float64(s.Share) != want.sold {
		r.Errorf("%v W were sold: %+v", want.sold, s)
	}
	if !d.exported {
		r.checkRecords(d, s)
	}
}

// checkScore also takes the cluster's word for any factor that the books leave to it.
func (r *sumRun) checkScore(want *sheet, s api.Statement) {
	for _, region := range sumRegions {
		k := s.Score.K
		if i := slices.IndexFunc(s.Parts, func(p api.Part) bool { return slices.Contains(p.Regions, region) }); i >= 0 {
			k = s.Parts[i].Score.K
		}
		own, worked := want.factors[region]
		switch {
		case k == nil && !want.doubtful:
			r.Errorf("%s has no pay factor: %+v", region, s)
		case k == nil:
		case !worked:
			want.factors[region] = *k
		case math.Abs(*k-own) > 0.01:
			r.Errorf("%s has a pay factor of %.3f, want %.3f: %+v", region, *k, own, s)
		}
	}
}

func (r *sumRun) checkRecords(d *trueDip, s api.Statement) {
	var file strings.Builder
	r.ok(r.Export(r.ctx, s.Event, s.Revision, client.RecordsCSV, &file))
	rows := must(csv.NewReader(strings.NewReader(file.String())).ReadAll())
	for _, m := range r.members {
		var got line
		var caveats string
		for _, row := range rows[1:] {
			if cell := func(name string) string { return row[slices.Index(rows[0], name)] }; cell("name") == m.Name {
				joules, _ := strconv.ParseFloat(cell("energy_j"), 64)
				got, caveats = line{got.region + cell("region"), cell("status"), joules}, cell("caveats")
			}
		}
		want := d.latest.lines[m]
		if d.undated[m] && got.status == "membership_unknown" && want.joules == 0 {
			continue
		}
		if d.undated[m] && strings.Contains(caveats, "region_unknown") {
			got.region = want.region
		}
		if got.region != want.region || got.status != want.status || math.Abs(got.joules-want.joules) > 0.01 {
			r.Errorf("the record of %s is %+v, want %+v:\n%s", m.Name, got, want, &file)
		}
	}
}

// checkPay compares the months with the books.
func (r *sumRun) checkPay() {
	r.say("pay")
	for _, d := range r.dips {
		if d.latest == nil && r.event(d).Statement != nil { // the cluster has settled it unasked
			r.settle(d)
		}
	}
	for _, month := range slices.Compact([]string{r.began.In(r.zone).Format("2006-01"), nextSecond().In(r.zone).Format("2006-01")}) {
		m := must(r.Month(r.ctx, month))
		energy := addEnergy(map[string]float64{}, must(r.Energy(r.ctx, month)))
		for _, region := range sumRegions {
			r.checkRegion(m, month, region)
		}
		r.checkEnergy(period{m.From, m.To}, energy)
	}
}

func (r *sumRun) checkRegion(m api.Month, month, region string) {
	payable, slack := map[*member]float64{}, 1.0
	for from := m.From; from.Before(m.To); from = from.Add(time.Hour) {
		if from.Before(r.began) {
			continue
		}
		i := slices.IndexFunc(m.Hours, func(h api.RegionHour) bool { return h.Region == region && h.From.Equal(from) })
		got, want := m.Hours[i], r.hour(region, period{from, slices.MinFunc([]time.Time{from.Add(time.Hour), m.To.Truncate(time.Second)}, time.Time.Compare)})
		check := func(name string, got *float64, want amount, mayBeUnknown bool) {
			if got == nil && !mayBeUnknown {
				r.Errorf("from %v %s has no %s, want %.2f", from.UTC(), region, name, want.figure)
			} else if got != nil && math.Abs(*got-want.figure) > want.slack {
				r.Errorf("from %v %s has a %s of %.2f, want %.2f ± %.2f", from.UTC(), region, name, *got, want.figure, want.slack)
			}
		}
		rounding, undecided := amount{slack: 3}, want.forgot || want.unsettled || want.doubtful
		check("sold_wh", asFigure(got.Sold, 1), amount{figure: want.sold}.plus(rounding, 1), want.forgot)
		check("held_wh", asFigure(&got.Held, 1), want.held.plus(rounding, 1), false)
		check("delivered_j", asFigure(got.Delivered, 1000), amount{want.joules, 1 + float64(got.RegionUnknown)/1000}, want.unsettled)
		if got.RegionUnknown > 0 && !want.doubtful || want.lacksEnergy && got.Delivered != nil {
			r.Errorf("%+v does not say what is unknown, as %+v does", got, want)
		}
		check("pay_factor", got.Factor, amount{want.factor, 0.01}, undecided)
		check("payable_wh", asFigure(got.Payable, 1), want.payable.plus(rounding, 1).plus(amount{slack: want.payable.figure}, 0.01), undecided)
		if got.Payable != nil {
			for m, own := range want.homes {
				payable[m] += own
			}
			slack += want.payable.slack
		}
	}
	r.checkHomes(m, month, region, payable, slack)
}

func asFigure(n *int64, per float64) *float64 {
	if n == nil {
		return nil
	}
	return new(float64(*n) / per)
}

// checkHomes divides a month as the command does. The cluster samples each home every 20 s, so it misses a part of each change.
func (r *sumRun) checkHomes(month api.Month, name, region string, want map[*member]float64, slack float64) {
	homes := pay.Homes{}
	for _, h := range must(r.Holders(r.ctx, name, region, "")).Homes {
		homes.Add(pay.HomeOf(h))
	}
	paid, divided := map[string]float64{}, true
	homes.Divide(month.Hours, region, func(h pay.Home, part pay.Sums) {
		if divided = divided && h.ID != 0 && part.Payable != nil; divided {
			paid[h.Name] = float64(*part.Payable)
		}
	})
	for _, m := range r.members {
		var swings, last float64
		for _, h := range m.holdings {
			if h.region == region {
				swings, last = swings+math.Abs(h.watts-last), h.watts
			}
		}
		if missed := (swings + last) * 20 / 3600; divided && (math.Abs(paid[m.Name]-want[m]) > missed+slack+0.02*want[m] || swings == 0 && paid[m.Name] > 0) {
			r.Errorf("%s is paid for %.0f Wh in %s, want %.0f ± %.0f", m.Name, paid[m.Name], region, want[m], missed+slack)
		}
	}
}

func (r *sumRun) checkEnergy(month period, got map[string]float64) {
	for _, m := range r.members {
		var off, offInAll float64
		undated := false
		for _, region := range sumRegions {
			joules := got[fmt.Sprint(m.ID, " ", m.Name, " ", region)]
			for _, d := range r.dips {
				if d.latest != nil && month.has(d.crossing) && d.latest.lines[m].region == region {
					joules, undated = joules-d.latest.lines[m].joules, undated || d.undated[m]
				}
			}
			off, offInAll = off+math.Abs(joules), offInAll+joules
		}
		if math.Abs(offInAll) > 0.1 || off > 0.1 && !undated {
			r.Errorf("the energy of %s is out by %.1f J: %v", m.Name, off, got)
		}
	}
}
