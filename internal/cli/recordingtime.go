package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"prearm/api"
	"prearm/internal/sys/timetext"
)

// countsFromStart reports whether the times are seconds after --start. Those that count from 1970 are Unix times, which need no flag.
func (f *recordingForm) countsFromStart() bool { return !f.start.IsZero() && f.start.Unix() != 0 }

func (f *recordingForm) afterStart(written string) (time.Time, error) {
	const longest = 1e9 // seconds, or 31 years
	seconds, err := decimal(written)
	switch {
	case isMoment(written):
		return time.Time{}, fmt.Errorf("seconds %q: that is a date or a Unix time, so leave out --start", written)
	case err != nil || math.IsNaN(seconds):
		return time.Time{}, fmt.Errorf("seconds %q: give a number", written)
	case math.Abs(seconds) >= longest:
		return time.Time{}, fmt.Errorf("seconds %q: that is too far from --start", written)
	}
	return f.start.Add(api.Seconds(seconds).Duration()), nil
}

// unixForm matches seconds, milliseconds, microseconds or nanoseconds since 1970, in the years 2001 to 2096. Their lengths tell them apart.
var unixForm = regexp.MustCompile(`^([1-3]\d{9})((?:\d{3}){0,3})(?:[.,](\d+))?$`)

// grouped matches a long number as a spreadsheet shows it, with a mark between its thousands.
var grouped = regexp.MustCompile(`^\d(?:[.,'\pZ]\d{3}){3,6}$`)

func unixTime(written string) (time.Time, bool) {
	if grouped.MatchString(written) {
		written = punctuation.ReplaceAllString(written, "")
	}
	parts := unixForm.FindStringSubmatch(written)
	if parts == nil {
		return time.Time{}, false
	}
	nanoseconds, _ := strconv.ParseInt(parts[1]+(parts[2] + parts[3] + "000000000")[:9], 10, 64) // they are digits, and few enough
	return time.Unix(0, nanoseconds).UTC(), true
}

// respellings turn the ways in which loggers and grid operators write times into one that people do.
var respellings = []struct {
	form *regexp.Regexp
	as   string
}{
	{regexp.MustCompile(`^(20\d\d)(\d\d)(\d\d)[T ]?(\d\d):?(\d\d):?(\d\d)(\D|$)`), "$1-$2-$3 $4:$5:$6$7"},
	{regexp.MustCompile(`([T ]\d\d?)\.(\d\d)\.(\d\d)(\D|$)`), "$1:$2:$3$4"},
	{regexp.MustCompile(`(:\d\d:\d\d):(\d{3})$`), "$1.$2"},
}

var (
	shortYear = regexp.MustCompile(`^(\d\d?[-./]\d\d?[-./])(\d\d[T ])`)
	// A spreadsheet writes a time as its day's number, and a long number with a few digits and an exponent.
	dayNumber, roundedNumber = regexp.MustCompile(`^[3-6]\d{4}[.,]\d+$`), regexp.MustCompile(`^\d[.,]?\d*[eE]\+?\d+$`)

	abbreviation = regexp.MustCompile(` ?\(?(BST|[WCE]ES?T)\)?$`)
	// zonesOf has a zone that uses each abbreviation, by its first letter.
	zonesOf = map[byte]*time.Location{
		'B': timetext.Named("Europe/London"), 'W': timetext.Named("Europe/Lisbon"), 'C': timetext.Named("Europe/Berlin"), 'E': timetext.Named("Europe/Helsinki"),
	}
)

// parseClock reads what a clock showed, as [timetext.ParseLocal] does.
func parseClock(written string, order timetext.DateOrder) (t time.Time, zoned bool, err error) {
	if t, zoned, err = timetext.ParseLocal(written, order); err == nil {
		return t, zoned, nil
	}
	if t, ok := unixTime(written); ok {
		return t, true, nil
	}
	switch {
	case dayNumber.MatchString(written):
		return t, false, errors.New("this looks like a spreadsheet's number for a day: give the column a format with the date and the seconds")
	case roundedNumber.MatchString(written):
		return t, false, errors.New("a spreadsheet has rounded this time: import the file as it was before")
	}
	text := written
	for _, r := range respellings {
		text = r.form.ReplaceAllString(text, r.as)
	}
	if shortYear.MatchString(text) {
		if order == "" {
			return t, false, errShortYear
		}
		text = shortYear.ReplaceAllString(text, "${1}20$2")
	}
	named := abbreviation.FindStringSubmatch(text)
	if named == nil {
		return timetext.ParseLocal(text, order)
	}
	if t, zoned, err = timetext.ParseLocal(strings.TrimSuffix(text, named[0]), order); err != nil || zoned {
		return t, zoned, err
	}
	zone := zonesOf[named[1][0]]
	for _, moment := range timetext.Moments(t, zone) {
		if name, _ := moment.In(zone).Zone(); name == named[1] {
			return moment, true, nil
		}
	}
	return t, false, nil // some write CET all the year, and may or may not mean summer time
}

var errShortYear = errors.New("this year has two digits: if it comes last, give --dates day-first or --dates month-first")

// isMoment reports whether a cell has a date and a time of day, though a flag may be needed to read it.
func isMoment(cell string) bool {
	_, _, err := parseClock(cell, "")
	return err == nil || errors.Is(err, timetext.ErrDateOrder) || errors.Is(err, errShortYear)
}

// date gives a row its time.
func (f *recordingForm) date(r *row, written string) (err error) {
	var zoned bool
	switch r.Time, zoned, err = parseClock(written, f.order); {
	case errors.Is(err, timetext.ErrDateOrder):
		return fmt.Errorf("%w: give --dates day-first or --dates month-first", err)
	case err != nil:
		if _, unless := decimal(written); unless == nil && !dayNumber.MatchString(written) && !roundedNumber.MatchString(written) {
			return errors.New("this is no date, and no Unix time: for seconds since some moment, give --start")
		}
		return err
	case zoned:
		return nil
	case f.zone == nil:
		return errors.New("write it with its zone, or name that with --zone, as in --zone UTC or --zone Europe/Berlin")
	}
	moments := timetext.Moments(r.Time, f.zone)
	if len(moments) == 0 {
		return fmt.Errorf("the clocks of %v skipped that time, so check --zone", f.zone)
	}
	r.Time, r.again, r.local = moments[0], moments[len(moments)-1].Sub(moments[0]), true
	return nil
}
