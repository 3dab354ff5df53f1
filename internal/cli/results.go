package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/sys/timetext"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var resultColumns = []column{
	headed("date", "(delivery)?(date|day)", "datum").ifAny(),
	headed("hour", "(delivery)?hour", "position").ifAny(),
	headed("from", "(delivery)?(from|start)(time)?"),
	headed("region", "area", "(bidding|price)?(zone|area)"),
	headed("mw", "(accepted|sold|awarded)?(volume|quantity|capacity)?mw"),
	headed("to", "(delivery)?(to|end)(time)?").ifAny(),
	headed("product", "service").ifAny(),
	headed("direction", "(flow|regulation)direction", "riktning").ifAny(),
}

// A resultsReader takes the rows of an auction's results.
type resultsReader struct {
	zone    *time.Location // of the times that show none
	order   timetext.DateOrder
	product string // of the rows that name none
	regions []string
	side    plan.Side         // of the fleet
	ours    map[string]string // our names for the market's, of regions and products

	results   []api.Result
	otherSide int // rows that were left out
}

var directions = map[string]plan.Side{
	"up": plan.Low, "upward": plan.Low, "upwards": plan.Low, "upp": plan.Low, "low": plan.Low,
	"down": plan.High, "downward": plan.High, "downwards": plan.High, "ned": plan.High, "high": plan.High,
}

func (f *resultsReader) take(cells []string) (err error) {
	date, hour, from, region, mw, to := cells[0], cells[1], cells[2], cells[3], cells[4], cells[5]
	product, side, err := f.sold(cmp.Or(cells[6], f.product), cells[7])
	if err != nil {
		return err
	} else if side != f.side {
		f.otherSide++
		return nil
	}
	r := api.Result{Product: product}
	if r.Region, err = f.regionOf(region, product); err != nil {
		return err
	}
	megawatts, err := decimal(mw)
	if err != nil || !(megawatts >= 0 && megawatts <= contract.MaxShare.MW()) {
		return fmt.Errorf("mw %q: write megawatts, such as 1.5, or 0 for a period that was lost", mw)
	}
	r.Share, date = unit.FromMW(megawatts), atMidnight.ReplaceAllString(date, "")
	if ends := hourRange.FindStringSubmatch(hour); ends != nil && from == "" {
		from, to = ends[1]+cmp.Or(ends[2], ":00"), ends[3]+cmp.Or(ends[4], ":00")
	}
	if from == "" {
		r.From, r.To, err = f.numberedHour(date, hour)
	} else {
		r.From, r.To, err = f.period(&r, date, from, to)
	}
	if errors.Is(err, timetext.ErrDateOrder) {
		err = fmt.Errorf("%w: say which, with --dates", err)
	}
	f.results = append(f.results, r)
	return err
}

var (
	// atMidnight is what spreadsheets and databases add to a date.
	atMidnight = regexp.MustCompile(`[ T]0?0:00(:00(\.0+)?)?$`)
	hourRange  = regexp.MustCompile(`^(\d\d?)(:\d\d)?\pZ*[-–]\pZ*(\d\d?)(:\d\d)?$`)
)

// sold returns a row's side and, if that is the fleet's and the row names one, its product.
func (f *resultsReader) sold(name, direction string) (*contract.Product, plan.Side, error) {
	switch side, known := directions[strings.ToLower(direction)]; {
	case direction != "" && !known:
		return nil, side, fmt.Errorf("direction %q: write up or down", direction)
	case known && side != f.side:
		return nil, side, nil
	case name == "":
		return nil, f.side, nil
	}
	product, err := loadProduct(cmp.Or(f.ours[name], name))
	if err != nil {
		err = fmt.Errorf("%w; if that is the market's name, add --read-as %q", err, name+"=OURS")
	} else if direction != "" && product.Side != f.side {
		err = fmt.Errorf("direction %q is not that of %v", direction, product)
	}
	return &product, product.Side, err
}

// regionOf returns the region that takes a bidding zone's sale: one named ZONE-PRODUCT, or else the zone's own.
func (f *resultsReader) regionOf(zone string, product *contract.Product) (string, error) {
	switch zone = cmp.Or(f.ours[zone], zone); {
	case zone == "":
		return "", errors.New("this row names no region: if it holds totals or units, remove it")
	case product != nil && slices.Contains(f.regions, zone+"-"+product.String()):
		return zone + "-" + product.String(), nil
	case !slices.Contains(f.regions, zone):
		return "", fmt.Errorf("unknown region %q: the regions are %q; if that is the market's name, add --read-as %q", zone, f.regions, zone+"=OURS")
	}
	return zone, nil
}

// numberedHour counts a day's hours from 1, as markets do. So one on which the clocks change has 23 or 25.
func (f *resultsReader) numberedHour(date, hour string) (from, to time.Time, _ error) {
	midnights, err := f.moments(date, "00:00")
	if err != nil {
		return from, to, err
	}
	day := midnights[0].In(f.zone)
	n, _ := decimal(hour)
	if hours := day.AddDate(0, 0, 1).Sub(day).Hours(); n < 1 || n > hours || n != math.Trunc(n) {
		return from, to, fmt.Errorf("hour %q: the hours of %s are numbered from 1 to %g in %v", hour, date, hours, f.zone)
	}
	return day.Add(time.Duration(n-1) * time.Hour), day.Add(time.Duration(n) * time.Hour), nil
}

// period reads a row's times. If the clocks showed its start twice, it means the second only if an earlier row has the first.
// With no end it lasts an hour.
func (f *resultsReader) period(r *api.Result, date, start, end string) (from, to time.Time, _ error) {
	starts, err := f.moments(date, start)
	if err != nil {
		return from, to, err
	}
	from = starts[0]
	if len(starts) > 1 && slices.ContainsFunc(f.results, func(o api.Result) bool {
		return o.From.Equal(from) && o.Region == r.Region && fmt.Sprint(o.Product) == fmt.Sprint(r.Product)
	}) {
		from = starts[1]
	}
	if end == "" {
		return from, from.Add(time.Hour), nil
	}
	to, err = f.endAfter(from, date, end)
	return from, to, err
}

// endAfter returns the first moment after from that the end can mean. Where the clocks change, it may be written as either side shows it.
func (f *resultsReader) endAfter(from time.Time, date, end string) (time.Time, error) {
	written, zoned, err := f.written(date, end)
	if clockOnly(end) && written.Hour()+written.Minute() == 0 && !strings.HasPrefix(end, "24") {
		written = written.AddDate(0, 0, 1)
	}
	ends := []time.Time{written}
	if !zoned && f.zone != nil {
		_, change := from.In(f.zone).ZoneBounds()
		_, offset := from.In(f.zone).Zone()
		if ends = timetext.Moments(written, f.zone); written.Add(-time.Duration(offset) * time.Second).Equal(change) {
			ends = []time.Time{change}
		}
	} else if !zoned {
		err = cmp.Or(err, errNoZone)
	}
	if i := slices.IndexFunc(ends, from.Before); i >= 0 && err == nil {
		return ends[i], nil
	}
	return from, cmp.Or(err, fmt.Errorf("to %q is no time after the start", end))
}

var errNoZone = errors.New("its times show no zone: name the market's, as in --zone Europe/Stockholm")

func clockOnly(text string) bool { return len(text) <= len("00:00:00") }

// written reads a time, which takes its date from another cell if it has none. 24:00 is the end of a day.
func (f *resultsReader) written(date, text string) (t time.Time, zoned bool, err error) {
	if clockOnly(text) {
		if _, _, err := timetext.ParseLocal(date+" 00:00", f.order); err != nil && !errors.Is(err, timetext.ErrDateOrder) {
			return t, false, fmt.Errorf("date %q: write it as 2030-01-09", date)
		}
		text = date + " " + text
	}
	usual := strings.NewReplacer(" 24:00", " 00:00", "T24:00", "T00:00").Replace(text)
	if t, zoned, err = timetext.ParseLocal(usual, f.order); err != nil {
		return t, zoned, fmt.Errorf("%q: %w", text, err)
	} else if usual != text {
		t = t.AddDate(0, 0, 1)
	}
	return t, zoned, nil
}

// moments returns the one or two moments that a time can mean.
func (f *resultsReader) moments(date, text string) ([]time.Time, error) {
	t, zoned, err := f.written(date, text)
	if err != nil || zoned {
		return []time.Time{t}, err
	}
	if f.zone == nil {
		return nil, errNoZone
	}
	moments := timetext.Moments(t, f.zone)
	if moments == nil {
		return nil, fmt.Errorf("%q: the clocks of %v skipped that time, so leave the row out, or check --zone", text, f.zone)
	}
	return moments, nil
}
