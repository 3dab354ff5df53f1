package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
)

// No list of headings is ever whole, and some publishers give none. So where the headings do not name a
// recording's columns, those are known by what they hold. Two that could be the same one are never chosen between.

// These are the places of the columns in [recordingForm.columns].
const (
	dateColumn = iota
	timeColumn
	hzColumn
)

func isDate(cell string) bool { return !isMoment(cell) && isMoment(cell+" 12:00:00") }
func isClock(cell string) bool {
	return !isMoment(cell) && strings.ContainsAny(cell, ":.") && isMoment("2027-01-04 "+cell)
}

// isHertz reports whether a cell could be a working grid's frequency.
func isHertz(cell string) bool {
	hz, err := decimal(cell)
	return err == nil && min(math.Abs(hz-50), math.Abs(hz-60)) < 2
}

func hasTime(row []string) bool {
	return slices.ContainsFunc(row, isMoment) || slices.ContainsFunc(row, isDate) && slices.ContainsFunc(row, isClock)
}

var figure = regexp.MustCompile(`^\s*[-+]?[.,]?\d`)

// isRemark picks a row of words among the samples: units, a header that is repeated, or a publisher's last line, which may count the rows.
func isRemark(row []string) bool {
	return !figure.MatchString(row[0]) && !slices.ContainsFunc(row, func(cell string) bool {
		cell = strings.TrimSpace(cell)
		return isHertz(cell) || isMoment(cell) || isDate(cell) || isClock(cell)
	})
}

// A sampleTable is a recording's first rows.
type sampleTable struct {
	header
	rows [][]string
}

// findTable looks for the first line with a time and a frequency or, failing that, with a time. It returns the rows
// of that shape round it, and the line above them as their header, if that can be one.
func findTable(lines []string) (t sampleTable) {
	split := func(i int) []string {
		cells, err := csvReader(strings.NewReader(lines[i]), t.separator).Read()
		if err != nil {
			return nil
		}
		for j := range cells {
			cells[j] = strings.TrimSpace(cells[j])
		}
		return cells
	}
	for _, needsHertz := range []bool{true, false} {
		for first := range lines {
			for _, t.separator = range []rune{';', '\t', ','} { // a comma may be a decimal one
				row := split(first)
				if len(row) < 2 || !hasTime(row) || needsHertz && !slices.ContainsFunc(row, isHertz) {
					continue
				}
				fits := func(i int) bool { return len(split(i)) == len(row) && hasTime(split(i)) }
				for t.line = first; t.line > 0 && fits(t.line-1); {
					t.line--
				}
				for i := t.line; i < len(lines); i++ {
					if fits(i) {
						t.rows = append(t.rows, split(i))
					}
				}
				t.headings = make([]string, len(row))
				for above := t.line - 1; above >= 0; above-- {
					if cells := split(above); len(cells) == len(row) && isRemark(cells) && !blank(cells) {
						t.headings, t.line = cells, above+1
						break
					}
				}
				return t
			}
		}
	}
	return sampleTable{}
}

func (t *sampleTable) name(place int) string {
	if t.headings[place] == "" {
		return fmt.Sprint("column ", place+1)
	}
	return fmt.Sprintf("%q", t.headings[place])
}

// notMeasured matches the heading of a column that looks like the frequency, and is not.
var notMeasured = regexp.MustCompile(`(?i)nominal|nenn|target|set.?point|reference|soc\b|charge|temp|%|°|\b[mk]?[wva]\b`)

// choose returns the place of the one column that mostly holds some kind of cell, or -1. A known heading decides between several.
func (t *sampleTable) choose(c column, holds func(string) bool) (int, error) {
	var places, headed []int
	for place, heading := range t.headings {
		var are, others int
		for _, row := range t.rows {
			if holds(row[place]) {
				are++
			} else if value, err := decimal(row[place]); !isGap(row[place]) && (err != nil || value != 0) {
				others++
			}
		}
		known := c.headings.MatchString(plainHeading(heading))
		if are > others && known {
			headed = append(headed, place)
		} else if are > others && (c.name != "hz" || !notMeasured.MatchString(heading)) {
			places = append(places, place)
		}
	}
	if len(headed) > 0 {
		places = headed
	}
	if len(places) > 1 {
		return -1, fmt.Errorf("both %s and %s could be the column %q: give the right one that heading, or remove the other", t.name(places[0]), t.name(places[1]), c.name)
	}
	return append(places, -1)[0], nil
}

var errNotCSV = errors.New("this is JSON or XML: download it as CSV")

// guessLayout finds the columns of a recording whose headings do not name them all.
func (f *recordingForm) guessLayout(lines []string, nearest header) (header, error) {
	if len(nearest.missing) == 0 && nearest.places[timeColumn] >= 0 {
		return nearest, nil
	}
	if text := strings.TrimSpace(lines[0]); len(nearest.missing) > 0 && strings.IndexAny(text, "[{<") == 0 {
		return nearest, errNotCSV
	}
	t, columns := findTable(lines), f.columns()
	if t.rows == nil {
		return nearest, nil
	}
	t.places = []int{-1, -1, -1}
	var errs [3]error
	if t.places[timeColumn], errs[timeColumn] = t.choose(columns[timeColumn], isMoment); t.places[timeColumn] < 0 && errs[timeColumn] == nil {
		t.places[dateColumn], errs[dateColumn] = t.choose(columns[dateColumn], isDate)
		t.places[timeColumn], errs[timeColumn] = t.choose(columns[timeColumn], isClock)
	}
	if len(nearest.missing) == 0 && t.places[dateColumn] < 0 {
		return nearest, nil // its date column has the whole time
	}
	if t.places[hzColumn], errs[hzColumn] = t.choose(columns[hzColumn], isHertz); errors.Join(errs[:]...) != nil {
		return t.header, errors.Join(errs[:]...)
	}
	switch {
	case t.places[timeColumn] < 0:
		return nearest, nil
	case t.places[hzColumn] < 0:
		return t.header, errors.New(`there is no column "hz", and none holds frequencies such as 49.987: if one has millihertz, or the deviation from nominal, convert it`)
	}
	t.guessed = "taking the times from " + t.name(t.places[timeColumn])
	if date := t.places[dateColumn]; date >= 0 {
		t.guessed += ", their dates from " + t.name(date)
	}
	t.guessed += " and the frequency from " + t.name(t.places[hzColumn])
	for place, heading := range t.headings {
		if heading != "" && !slices.Contains(t.places, place) {
			t.ignored = append(t.ignored, heading)
		}
	}
	return t.header, nil
}
