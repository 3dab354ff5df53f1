package cli

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // for --zone, on a machine that has no such database

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"prearm/api"
	"prearm/internal/sys/timetext"
)

// A recordingForm is what the operator says of a recording's times.
type recordingForm struct {
	start timeFlag
	zone  *time.Location
	order timetext.DateOrder
}

func (f *recordingForm) addFlags(cmd *cobra.Command) {
	cmd.Flags().Var(&f.start, "start", "when the recording's seconds count from")
	f.addZoneFlags(cmd)
}

func (f *recordingForm) addZoneFlags(cmd *cobra.Command) {
	cmd.Flags().Func("zone", "the `ZONE` of times that show none, such as UTC, +01:00 or Europe/Berlin", func(text string) (err error) {
		f.zone, err = timetext.Zone(text)
		return err
	})
	cmd.Flags().Func("dates", "the `ORDER` of dates such as 01/02/2027: day-first or month-first", func(text string) error {
		if f.order = timetext.DateOrder(text); f.order != timetext.DayFirst && f.order != timetext.MonthFirst {
			return errors.New("use day-first or month-first")
		}
		return nil
	})
}

// columns has the headings that grid operators publish under. The date and the time may be in one column or in two.
func (f *recordingForm) columns() []column {
	hz := headed("hz", "f", "value", "freq(uency|uence|uenz)?", "fréquence", "frekvens", "taajuus", "(.*[^mk])hz")
	if f.countsFromStart() {
		return []column{headed("seconds", "t", "s", "secs?", "time(s|secs?|seconds)?"), hz}
	}
	const zone = "(utc|gmt|cet|local)?"
	return []column{headed("date", "(date|datum)"+zone).ifAny(), headed("t", "(time|timestamp|datetime|dtm|starttime|zeit|uhrzeit|datumzeit|tid|aika)"+zone), hz}
}

// A row is a line of a recording. A gap has an Hz of zero.
type row struct {
	api.Sample
	// again is how much later the clocks showed the same time, if they went back.
	again time.Duration
	// local says that the time showed no zone.
	local bool
	// digits is the length of its hertz, as written.
	digits int
}

func decimal(text string) (float64, error) {
	return strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
}

func isGap(cell string) bool {
	return slices.Contains([]string{"", "-", "nan", "na", "n/a", "#n/a", "null", "none"}, strings.ToLower(cell))
}

// mayBeCut reports whether a row looks like a fall only for lack of its last digits, as when a file is copied while it is written.
func (r row) mayBeCut(before row) bool {
	const harmless = 0.02 // Hz
	return r.Hz != 0 && r.digits < before.digits && before.Hz-r.Hz > harmless
}

func (f *recordingForm) parse(cells []string) (r row, err error) {
	hz, written := cells[len(cells)-1], strings.TrimSpace(strings.Join(cells[:len(cells)-1], " "))
	if r.digits = len(hz); !isGap(hz) {
		if r.Hz, err = decimal(hz); err != nil {
			return r, fmt.Errorf("hz %q: give a number", hz)
		}
	}
	if f.countsFromStart() {
		r.Time, err = f.afterStart(written)
		return r, err
	}
	if err := f.date(&r, written); err != nil {
		return r, fmt.Errorf("t %q: %w", written, err)
	}
	return r, nil
}

// read returns a recording's samples, oldest first. It tells notes what it has left out.
func (f *recordingForm) read(path string, notes io.Writer) ([]api.Sample, error) {
	const consequence = "nothing was imported"
	var rows []row
	input := &csvInput{name: path, isRemark: isRemark}
	if !f.countsFromStart() {
		input.guess = f.guessLayout
	}
	err := input.readFile(f.columns(), func(cells []string) error {
		r, err := f.parse(cells)
		if err == nil {
			rows = append(rows, r)
		}
		return err
	})
	switch {
	case slices.Contains(input.missing, "t") && !errors.Is(err, errNotCSV):
		return nil, fmt.Errorf("%w; or for a column of seconds, give --start", err)
	case err != nil:
		return nil, err
	}
	f.checkHeadings(input, rows)
	if n := len(rows); n > 1 && input.end != '\n' && rows[n-1].mayBeCut(rows[n-2]) {
		input.addBadLine(input.lines[n-1], "the file seems to be cut short in this value: remove the line, or if it is whole, end it with a line break")
	}
	input.noteIgnored(notes)
	if placeRepeatedHours(rows, input); len(input.bad) > 0 {
		return nil, input.badLinesError(consequence)
	}
	if slices.IsSortedFunc(rows, func(a, b row) int { return b.Time.Compare(a.Time) }) {
		slices.Reverse(rows)
		slices.Reverse(input.lines)
	}
	samples := dropGapsAndRepeats(rows, input, notes)
	if i, err := api.CheckSamples(samples, time.Now()); err != nil {
		input.addBadLine(input.lines[i], err.Error())
	} else if len(samples) == 0 {
		return nil, fmt.Errorf("%s has only gaps, so %s", path, consequence)
	}
	return samples, input.badLinesError(consequence)
}

var (
	fractionHeading = regexp.MustCompile(`^(ms|msec|millis(econds?)?|ampm)$`)
	zoneHeading     = regexp.MustCompile(`^(timezone|tz|(utc)?offset|dst)$`)
	zonedHeading    = regexp.MustCompile(`(utc|gmt|cet)$`)
)

// checkHeadings refuses a header that says more of the times than was read from their cells.
func (f *recordingForm) checkHeadings(input *csvInput, rows []row) {
	for place, heading := range input.headings {
		plain := plainHeading(heading)
		local := func(r row) bool { return r.local }
		if fractionHeading.MatchString(plain) || zoneHeading.MatchString(plain) && slices.ContainsFunc(rows, local) {
			input.addBadLine(input.line, fmt.Sprintf("the column %q could change the times, and is not read: put what it says into them, or remove it", heading))
		}
		named := strings.ToUpper(zonedHeading.FindString(plain))
		if named != "" && slices.Contains(input.places, place) && slices.ContainsFunc(rows, func(r row) bool {
			if !r.local {
				return false
			}
			_, offset := r.Time.In(f.zone).Zone()
			if named == "CET" { // which is also written in summer
				return offset != 3600 && offset != 7200
			}
			return offset != 0
		}) {
			input.addBadLine(input.line, fmt.Sprintf("the column %q is not in %v: give --zone %s", heading, f.zone, named))
		}
	}
}

// placeRepeatedHours moves the rows that follow the clocks' step back into the second of the two hours.
func placeRepeatedHours(rows []row, input *csvInput) {
	var end int
	for first := 0; first < len(rows); first = max(end, first+1) {
		var back time.Duration
		for end = first; end < len(rows) && rows[end].again != 0; end++ {
			if end > first && rows[end-1].Time.Sub(rows[end].Time) > rows[end].again/2 {
				back = rows[end].again
			}
			rows[end].Time = rows[end].Time.Add(back)
		}
		if end > first && back == 0 {
			input.addBadLine(input.lines[first], "the clocks showed this time twice, and the file does not show which is meant: "+
				"import that hour by itself, with an offset such as --zone +02:00")
		}
	}
}

// dropGapsAndRepeats returns the other rows' samples, and leaves only their lines in input.
func dropGapsAndRepeats(rows []row, input *csvInput, notes io.Writer) (samples []api.Sample) {
	var gaps, repeats int
	for i, r := range rows {
		earlier, repeated := slices.BinarySearchFunc(samples, r.Time, func(s api.Sample, t time.Time) int { return s.Time.Compare(t) })
		switch {
		case r.Hz == 0:
			gaps++
		case !repeated:
			input.lines[len(samples)] = input.lines[i]
			samples = append(samples, r.Sample)
		case samples[earlier].Hz == r.Hz:
			repeats++
		case len(input.bad) < maxBadLines:
			input.addBadLine(input.lines[i], fmt.Sprintf("this is not after the sample before: line %d has %g Hz for the same time, so keep one", input.lines[earlier], samples[earlier].Hz))
		}
	}
	input.lines = input.lines[:len(samples)]
	if gaps+repeats > 0 {
		fmt.Fprintf(notes, "%s: leaving out %s with no value, and %s\n", input.name, english.Plural(gaps, "row", ""), english.Plural(repeats, "repeated row", ""))
	}
	return samples
}
