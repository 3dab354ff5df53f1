package cli

import (
	"cmp"
	"errors"
	"fmt"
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

var resultColumns = append(slices.Clip(readColumns), anyOther(checkUnread))

var readColumns = []column{
	headed("hour", "(delivery)?hour").ifAny(),
	headed("position").ifAny(),
	headed("from", "(delivery)?(from|start)(time)?"),
	headed("region", "area", "(bidding|price)?(zone|area)"),
	headed("mw", "(accepted|sold|awarded)?(volume|quantity|capacity)?mw"),
	headed("date", "(delivery)?(date|day)", "datum").ifAny(),
	headed("to", "(delivery)?(to|end)(time)?").ifAny(),
	headed("resolution", "duration").ifAny(),
	headed("curve_type").ifAny(),
	headed("time_zone", "tz", "(utc)?offset").ifAny(),
	headed("product", "service").ifAny(),
	headed("direction", "(flow|regulation)direction", "riktning").ifAny(),
}

// These match a plain heading, or a cell in lower case.
var (
	// asideHeading is that of a column which has no say in what was sold: money, the bid and remarks.
	asideHeading = regexp.MustCompile(`price|pris|hinta|\p{Sc}|^per[kmg]?w|(^|amount|total|value)(eur|sek|nok|dkk|gbp|usd|kr)|currency|revenue|income|mwh|` +
		`^(offered|offer|bid)(volume|quantity|capacity)?(mw)?$|note|comment|remark|country|divisible|linked|created|updated|published|submitted|(auction|trade)(date|time)`)
	tellingHeading = regexp.MustCompile(`volum|quantity|capacity|[kmg]w$|^unit$|measure|multipl|status|state|result|accept|reject|award|cancel|^won|` +
		`clear|sold|fill|match|execut|success|select|outcome|` +
		`resolution|duration|length|period|quarter|vart|viertel|kwartier|^qh?$|^(isp|ptu|slot)|^min|mtu|interval|position|hour|time|date|^(start|from|end|until|till|stop)|(start|from|end|until)$|utc|cet$|^dst|product|direction`)
	tellingCell = regexp.MustCompile(`(^|[ t])\d\d?:\d\d|^(qh?[1-4]|pt\d+[mh]|\d+ ?min|[kg]w|kwt|utc|gmt|[cew]es?t|[a-z]+/[a-z_]{3,}|down(wards?)?|ned|(nordic-|continental-|gb-static-)?(fcr|ffr|[am]frr).*)$`)
	// A reference has no say either, unless it is to a product or a period, or is no reference: a Swedish time is a "tid".
	referenceHeading = regexp.MustCompile(`(^|[^bl])id$|reference`)
	tellingReference = regexp.MustCompile(`product|service|direction|period|position|mtu|^(start|slut|slutt|stopp|leverans)?tid$`)
	// assumedCell says only what is taken for granted.
	assumedCell = regexp.MustCompile(`^(ma?w|accepted|awarded|sold|won)$`)
	lostCell    = regexp.MustCompile(`^(rejected|lost|failed|not won|cancell?ed|declined|withdrawn|(not |un)(accepted|awarded|cleared|filled|matched|selected|sold|successful))$`)
	wonHeading  = regexp.MustCompile(`^(is)?(accepted|awarded|cleared|executed|filled|matched|selected|sold|successful|won)$`)
	yesCell     = regexp.MustCompile(`^(yes|y|ja|true|sant)$`)
	noCell      = regexp.MustCompile(`^(no|nej|nei|ei|false|falskt)$`)
)

// checkUnread refuses a cell that is not read, if it or its heading looks as if it bears on what was sold, or when.
func checkUnread(heading, text string, cells []string) error {
	plain, cell := plainHeading(heading), strings.ToLower(text)
	mw, _ := decimal(resultCell(cells, "mw"))
	var telling bool
	switch {
	case lostCell.MatchString(cell):
		telling = mw != 0
	case asideHeading.MatchString(plain), assumedCell.MatchString(cell), wonHeading.MatchString(plain) && yesCell.MatchString(cell):
	case noCell.MatchString(cell):
		telling = mw != 0
	case referenceHeading.MatchString(plain):
		telling = tellingReference.MatchString(plain)
	default:
		telling = tellingHeading.MatchString(plain) || tellingCell.MatchString(cell)
	}
	if telling {
		return fmt.Errorf("%q in the column %q could change what was sold, and is not understood: if the other columns say it all, remove that one", text, heading)
	}
	return nil
}

func resultCell(cells []string, name string) string {
	return cells[slices.IndexFunc(readColumns, func(c column) bool { return c.name == name })]
}

// A resultsReader takes the rows of an auction's results.
type resultsReader struct {
	zone    *time.Location // of the times that show none
	order   timetext.DateOrder
	product string // of the rows that name none
	regions []string
	side    plan.Side         // of the fleet
	ours    map[string]string // our names for the market's, of regions and products
	prices  priceForm

	results []api.Result
	// continuous has, for each of those, the continuous product that it is for, or zero.
	continuous []plan.ContinuousProduct
	otherSide  int // rows that were left out
	// volumes are each row's megawatts, as they were written.
	volumes []string
	// rows has one for each result, and won those with megawatts.
	rows, won []resultRow
	// twice, unless zero, counts the rows up to one whose hour occurs twice, and is told from the other only by their order.
	twice int
	// unpriced says why the file's prices were not taken, if it has any.
	unpriced error
}

var directions = map[string]plan.Side{
	"up": plan.Low, "upward": plan.Low, "upwards": plan.Low, "upp": plan.Low, "low": plan.Low,
	"down": plan.High, "downward": plan.High, "downwards": plan.High, "ned": plan.High, "high": plan.High,
}

func (f *resultsReader) take(cells []string) (err error) {
	cell := func(name string) string { return resultCell(cells, name) }
	f.volumes = append(f.volumes, cell("mw"))
	name, product, side := cmp.Or(cell("product"), f.product), (*contract.Product)(nil), plan.Low
	continuous, err := f.soldBothWays(name, cell("direction"))
	if continuous == 0 && err == nil {
		product, side, err = f.sold(name, cell("direction"))
	}
	if err != nil {
		return err
	} else if side != f.side {
		f.otherSide++
		return nil
	}
	r := api.Result{Product: product}
	if r.Region, err = f.regionOf(cell("region"), product); err != nil {
		return err
	}
	megawatts, err := decimal(cell("mw"))
	if err != nil || !(megawatts >= 0 && megawatts <= contract.MaxShare.MW()) {
		return fmt.Errorf("mw %q: write megawatts, such as 1.5, or 0 for a period that was lost", cell("mw"))
	}
	r.Share = unit.FromMW(megawatts)
	times := rowTimes{atMidnight.ReplaceAllString(cell("date"), ""), cell("hour"), cell("position"), cell("from"), cell("to"), cell("resolution"), f.zone, f.order, func(from time.Time) bool {
		f.twice = cmp.Or(f.twice, len(f.volumes))
		for i, o := range f.results {
			if o.From.Equal(from) && o.Region == r.Region && fmt.Sprint(o.Product) == fmt.Sprint(r.Product) && f.continuous[i] == continuous {
				return true
			}
		}
		return false
	}, nil}
	row := resultRow{taken: len(f.volumes) - 1, result: len(f.results), cells: strings.Split(cells[len(readColumns)], rowSeparator)}
	if zone := cell("time_zone"); zone != "" {
		r.From, r.To, err = times.periodIn(zone)
		times.zone, _ = timetext.Zone(zone) // periodIn has refused a bad one
	} else {
		r.From, r.To, err = times.period()
	}
	sparse, badCurve := lastsUntilNext(cell("curve_type"))
	if err = cmp.Or(err, badCurve); err == nil && sparse {
		row.seriesStart, row.seriesEnd, err = times.series()
	}
	if errors.Is(err, timetext.ErrDateOrder) {
		err = fmt.Errorf("%w: say which, with --dates", err)
	}
	if f.rows = append(f.rows, row); r.Share > 0 {
		f.won = append(f.won, row)
	}
	f.results, f.continuous = append(f.results, r), append(f.continuous, continuous)
	return err
}

var maybeThousands = regexp.MustCompile(`^[1-9]\d{0,2}([.,])\d{3}$`)

// refusal returns what is wrong with a file that has been read. Only all of it shows whether 1,500 is one and a half. That
// takes a file whose other volumes have the same decimal mark, or if they show none, a mark that goes with its separator.
func (f *resultsReader) refusal(file *csvInput, consequence string) error {
	if len(file.bad) > 0 {
		return file.badLinesError(consequence)
	}
	marks, _ := marksOf(f.volumes, file.separator)
	for i, mw := range f.volumes {
		if parts := maybeThousands.FindStringSubmatch(mw); parts != nil && !marks[parts[1]] && len(file.bad) < maxBadLines {
			file.addBadLine(file.lines[i], fmt.Sprintf("mw %q could have decimals or thousands: write it as %[1]s0 or %s", mw, strings.Replace(mw, parts[1], "", 1)))
		}
	}
	if err := f.price(file); err != nil {
		return err
	}
	f.checkSiblings(file)
	f.fillSeries(file)
	return file.badLinesError(consequence)
}

// marksOf returns the decimal marks that some figures show or, if they show none, the one that goes with a file's separator.
func marksOf(figures []string, separator rune) (marks map[string]bool, guessed bool) {
	marks = make(map[string]bool)
	for _, figure := range figures {
		if i := strings.LastIndexAny(figure, ".,"); i >= 0 && strings.Count(figure, figure[i:i+1]) == 1 && !maybeThousands.MatchString(figure) {
			marks[figure[i:i+1]] = true
		}
	}
	if guessed = len(marks) == 0; guessed {
		marks[","], marks["."] = separator == ';', separator != ';'
	}
	return marks, guessed
}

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
