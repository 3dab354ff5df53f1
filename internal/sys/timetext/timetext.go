// Package timetext reads the times that people write in files and flags.
package timetext

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var errForm = errors.New("write it as 2027-01-04T12:00:00Z or 2027-01-04T13:00:00+01:00, with its zone")

// ErrDateOrder says that a date does not show whether its day or its month comes first.
var ErrDateOrder = errors.New("this date may start with its day or with its month")

// A DateOrder says how to read a date such as 01/02/2027.
type DateOrder string

// The orders. With the zero one, such a date is refused.
const (
	DayFirst   DateOrder = "day-first"
	MonthFirst DateOrder = "month-first"
)

var form = regexp.MustCompile(`^(\d{1,4})([-./])(\d\d?)[-./](\d{1,4})[T ]+(\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)? ?([AP]M)? ?(\S*)$`)

// Parse reads a date and a time of day with its zone, as in RFC 3339. A space may stand for the T, and the
// seconds may be left out. The zone may not: markets and their operators are in different ones.
func Parse(text string) (time.Time, error) {
	t, zoned, err := ParseLocal(text, "")
	if err != nil || !zoned {
		return time.Time{}, errForm
	}
	return t, nil
}

// ParseLocal is like [Parse], but also takes a time with no zone. It then returns what a clock in UTC that showed it would mean.
func ParseLocal(text string, order DateOrder) (t time.Time, zoned bool, err error) {
	parts := form.FindStringSubmatch(strings.ToUpper(wordyDate.ReplaceAllStringFunc(text, inFigures)))
	if parts == nil {
		return t, false, errForm
	}
	year, month, day, clock, half, offset := parts[1], parts[3], parts[4], parts[5]+parts[6], parts[7], parts[8]
	switch {
	case len(year) == 4:
	case order == MonthFirst:
		year, month, day = day, year, month
	case order == DayFirst, parts[2] == ".", onlyADay(year):
		year, day = day, year
	case onlyADay(month):
		year, month, day = day, year, month
	default:
		return t, false, ErrDateOrder
	}
	if parts[6] == "" {
		clock += ":00"
	}
	layout, zone := "2006-1-2 15:04:05", time.UTC
	if half != "" {
		layout = "2006-1-2 3:04:05PM"
	}
	if offset != "" {
		if zone = fixedZone(offset); zone == nil {
			return t, false, errForm
		}
	}
	if t, err = time.ParseInLocation(layout, year+"-"+month+"-"+day+" "+clock+half, zone); err != nil {
		return t, false, errForm
	}
	return t, offset != "", nil
}

func onlyADay(digits string) bool { return len(digits) == 2 && digits > "12" }

var wordyDate = regexp.MustCompile(`^(\d\d?[ -]\pL+[ -]|\pL+ \d\d?, )\d{4}`)

// inFigures rewrites a date that names its month in English.
func inFigures(date string) string {
	for _, layout := range []string{"2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2, 2006", "January 2, 2006"} {
		if t, err := time.Parse(layout, date); err == nil {
			return t.Format(time.DateOnly)
		}
	}
	return date
}

// fixedZone returns the zone of an offset, or nil if text is none.
func fixedZone(text string) *time.Location {
	if text == "Z" || text == "UTC" || text == "GMT" {
		return time.UTC
	}
	for _, layout := range []string{"-07:00", "-0700", "-07"} {
		if t, err := time.Parse(layout, text); err == nil {
			_, seconds := t.Zone()
			return time.FixedZone("", seconds)
		}
	}
	return nil
}

// Zone reads an offset, or a name from the IANA database.
func Zone(text string) (*time.Location, error) {
	if zone := fixedZone(strings.ToUpper(text)); zone != nil {
		return zone, nil
	}
	if zone := Named(text); zone != nil {
		return zone, nil
	}
	return nil, fmt.Errorf("unknown zone %q: write it as UTC, +01:00 or Europe/Stockholm", text)
}

// Named returns the zone with a name from the IANA database, or nil. A name for this machine's own zone is not one.
func Named(name string) *time.Location {
	zone, err := time.LoadLocation(name)
	if err != nil || slices.Contains([]string{"", "local", "localtime"}, strings.ToLower(name)) {
		return nil
	}
	return zone
}

// Moments returns, in order, when a zone's clocks showed a time from [ParseLocal]. Where they change, that is twice or never.
func Moments(local time.Time, zone *time.Location) (moments []time.Time) {
	for _, days := range []int{-1, 1} {
		_, offset := local.AddDate(0, 0, days).In(zone).Zone()
		t := local.Add(-time.Duration(offset) * time.Second)
		if _, then := t.In(zone).Zone(); then == offset && (moments == nil || !moments[0].Equal(t)) {
			moments = append(moments, t)
		}
	}
	return moments
}

// Reached returns when a zone's clocks first showed a time from [ParseLocal], or else when they skipped it.
func Reached(local time.Time, zone *time.Location) time.Time {
	if moments := Moments(local, zone); moments != nil {
		return moments[0]
	}
	_, before := local.AddDate(0, 0, -1).In(zone).Zone()
	change, _ := local.Add(-time.Duration(before) * time.Second).In(zone).ZoneBounds()
	return change.UTC()
}

// Day returns when the date that t shows begins and ends in a zone. Where the clocks skip midnight, [time.Date] may give the day before.
func Day(t time.Time, zone *time.Location) (start, end time.Time) {
	midnight := time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)
	return Reached(midnight, zone).In(zone), Reached(midnight.AddDate(0, 0, 1), zone).In(zone)
}
