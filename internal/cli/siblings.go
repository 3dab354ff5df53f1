package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file judges rows of results by each other. Sales of one time add up, so no doubt may be left that two rows are of one time.

// These match a plain heading.
var (
	// auctionHeading is that of a column which says in which of a day's auctions a row was sold.
	auctionHeading = regexp.MustCompile(`^(auction|auktion|procurement|tender|gate)?(type|name|round)?$`)
	// bidHeading is that of one which tells two sales of one time apart.
	bidHeading = regexp.MustCompile(`bid|^bud|offer|order|tarjous|^lot|^row|^line|^n[or]$|portfolio|resource|asset|group|provider|bsp|seller|customer`)
)

// smallNumber is what would number the parts of an hour.
var smallNumber = regexp.MustCompile(`^\pL{0,2} ?\d{1,3}$`)

// totalCell is what names the sum of a day's auctions, in the place of one.
var totalCell = regexp.MustCompile(`(?i)^(grand |sub-? ?)?(total[ts]?|sum|summ[ae]|all|i alt|yhteensä|gesamt)$`)

func namesAuction(heading string) bool {
	plain := plainHeading(heading)
	return !slices.Contains([]string{"", "type", "name"}, plain) && auctionHeading.MatchString(plain)
}

// soleAuction returns the column that names each row's auction, and that auction, if the file has only one.
func (f *resultsReader) soleAuction(file *csvInput) (column, auction string) {
	place := slices.IndexFunc(file.headings, namesAuction)
	if place < 0 || slices.ContainsFunc(f.rows, func(r resultRow) bool { return r.cell(place) != f.rows[0].cell(place) }) {
		return "", ""
	}
	return file.headings[place], f.rows[0].cell(place)
}

// checkSiblings refuses a row that has another's time, if a column that is not understood could say that it is only a part of that.
func (f *resultsReader) checkSiblings(file *csvInput) {
	type sale struct {
		region, product string
		from            int64
	}
	firsts := make(map[sale]resultRow)
	for _, row := range f.rows {
		r := f.results[row.result]
		at := sale{r.Region, fmt.Sprint(f.continuous[row.result], r.Product), r.From.Unix()}
		first, shared := firsts[at]
		if !shared {
			firsts[at] = row
			continue
		}
		won, alsoWon := r.Share > 0, f.results[first.result].Share > 0
		for place, heading := range file.headings {
			own, other, plain := row.cell(place), first.cell(place), plainHeading(heading)
			if namesAuction(heading) && won && alsoWon && totalCell.MatchString(own) != totalCell.MatchString(other) {
				file.addBadLine(file.lines[row.taken], fmt.Sprintf("line %d is for the same time, and by the column %q one of the two is a total, "+
					"which would be added to its own parts: keep either the totals or the auctions", file.lines[first.taken], heading))
				return
			}
			known := !slices.Contains(file.ignored, heading) || asideHeading.MatchString(plain) || referenceHeading.MatchString(plain) || bidHeading.MatchString(plain) || namesAuction(heading)
			if !known && own != other && (won && alsoWon || won != alsoWon && smallNumber.MatchString(own) && smallNumber.MatchString(other)) {
				file.addBadLine(file.lines[row.taken], fmt.Sprintf("line %d is for the same time, but for the column %q, which is not understood: "+
					"if that numbers the parts of an hour, give each row its from and to; if these are two bids for the same time, remove it, or head it bid", file.lines[first.taken], heading))
				return
			}
		}
		if won && !alsoWon {
			firsts[at] = row
		}
	}
}

// errNoEnd refuses a start that makes it unlikely that the row is for an hour.
var errNoEnd = errors.New("it does not begin on the hour, and nothing says how long it lasts: add a column to, or a column resolution with 15 min or 1 h")

// lastsUntilNext reports whether a row is of a series that leaves out each position which repeats the last, as ENTSO-E's curve type A03 does.
func lastsUntilNext(curve string) (bool, error) {
	switch strings.ToUpper(curve) {
	case "", "A01":
		return false, nil
	case "A03":
		return true, nil
	}
	return false, fmt.Errorf("curve type %q is not understood: give A01, with every position, or A03", curve)
}

// series returns the times in which a row's position counts.
func (w rowTimes) series() (start, end time.Time, _ error) {
	if w.position == "" || w.resolution == "" || w.from == "" || w.to == "" {
		return start, end, errors.New("curve type A03 leaves positions out, so each row needs its position and resolution, and the from and to of its whole series")
	}
	return w.byClock(0)
}

// fillSeries makes each row of such a series last until the next, or until the series ends.
func (f *resultsReader) fillSeries(file *csvInput) {
	series := make(map[string][]resultRow)
	var names []string
	for _, row := range f.rows {
		if r := f.results[row.result]; !row.seriesEnd.IsZero() {
			name := fmt.Sprint(r.Region, f.continuous[row.result], r.Product, row.seriesStart.Unix(), row.seriesEnd.Unix())
			if series[name] = append(series[name], row); len(series[name]) == 1 {
				names = append(names, name)
			}
		}
	}
	for _, name := range names {
		rows := series[name]
		slices.SortStableFunc(rows, func(a, b resultRow) int { return f.results[a.result].From.Compare(f.results[b.result].From) })
		end := rows[0].seriesEnd
		for _, row := range slices.Backward(rows) {
			r := &f.results[row.result]
			if r.From.Equal(end) {
				file.addBadLine(file.lines[row.taken], "two series of curve type A03 have this position, so it is not plain how long each row lasts: give every position, as type A01")
				return
			}
			r.To, end = end, r.From
		}
	}
}

// A resultRow is a row of the file that is for this fleet.
type resultRow struct {
	// taken is its place among the file's rows, and result among the results.
	taken, result int
	cells         []string
	// seriesStart and seriesEnd are zero unless the row [lastsUntilNext].
	seriesStart, seriesEnd time.Time
}

func (r resultRow) cell(place int) string { return strings.TrimSpace(r.cells[place]) }

// shownZone is that in which the rows' times are shown.
func (f *resultsReader) shownZone() *time.Location { return cmp.Or(f.zone, time.UTC) }
