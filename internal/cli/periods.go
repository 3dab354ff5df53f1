package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/internal/sys/timetext"
)

// A rowTimes is all that a row of results says of its period. Each cell either helps to fix the period, or must agree with it.
type rowTimes struct {
	date, hour, position, from, to, resolution string

	zone  *time.Location // of the times that show none
	order timetext.DateOrder
	// taken reports whether an earlier row for the same sale starts at a time.
	taken func(time.Time) bool
	// market is the market's zone, if the row names its own.
	market *time.Location
}

var (
	// atMidnight is what spreadsheets and databases add to a date.
	atMidnight = regexp.MustCompile(`[ T]0?0:00(:00(\.0+)?)?$`)
	hourRange  = regexp.MustCompile(`^(\d\d?)(?:[:.](\d\d))?\pZ*[-–]\pZ*(\d\d?)(?:[:.](\d\d))?$`)
	// rangeOrOffset ends a time that could be either.
	rangeOrOffset = regexp.MustCompile(`(^| )\d\d?:\d\d ?-\d\d(:\d\d)?$`)
	// ordinal allows the zeros that spreadsheets add, but for those of 13.00, which is also how Nordic clocks are written.
	ordinal = regexp.MustCompile(`^(\d{1,4})(\.0|,00?)?$`)
	length  = regexp.MustCompile(`(?i)^(?:PT)?([1-9]\d{0,3})\pZ?(?:(m)(?:in(?:ute)?s?)?|(h)(?:ours?)?)$`)
)

var errNoZone = errors.New("its times show no zone: name the market's, as in --zone Europe/Stockholm")

// periodIn is period for a row that names its own zone. An offset that the market has at some time of that day
// says only what its clocks showed, so the day's hours are still numbered from the market's midnight.
func (w rowTimes) periodIn(zone string) (from, to time.Time, err error) {
	own := w
	own.market = w.zone
	if own.zone, err = timetext.Zone(zone); err != nil {
		return from, to, err
	}
	date, err := w.day()
	if err != nil || w.zone == nil || !w.numbered() || hasOwnDay(zone) {
		return own.period()
	}
	agrees := func(t time.Time) bool { return t.In(w.zone).Format("-0700") == t.In(own.zone).Format("-0700") }
	if start, end := timetext.Day(date, w.zone); !agrees(start) && !agrees(end) {
		return own.period()
	}
	if from, to, err = w.period(); err == nil && !agrees(from) {
		err = fmt.Errorf("the clocks change that day, and %v is not at %s in period %s: leave out the offset, or give the times", w.zone, zone, w.hour+w.position)
	}
	return from, to, err
}

// hasOwnDay reports whether a zone is UTC or a place's. GMT, EST and Etc/GMT-1 only name offsets.
func hasOwnDay(zone string) bool {
	zone = strings.TrimPrefix(strings.ToUpper(zone), "ETC/")
	return strings.Contains(zone, "/") || zone == "UTC" || zone == "Z"
}

func (w rowTimes) numbered() bool { return w.from == "" && !hourRange.MatchString(w.hour) }

func (w rowTimes) period() (from, to time.Time, err error) {
	step := time.Hour
	if parts := length.FindStringSubmatch(w.resolution); parts != nil {
		step, _ = time.ParseDuration(parts[1] + strings.ToLower(parts[2]+parts[3])) // the pattern allows nothing else
	} else if w.resolution != "" {
		return from, to, fmt.Errorf("resolution %q: write it as PT15M, 15 min or 1 h", w.resolution)
	}
	switch {
	case w.hour != "" && w.position != "":
		return from, to, errors.New("it has both an hour and a position: keep one of those columns")
	case w.numbered():
		return w.byNumber(step)
	case w.from == "" && w.to != "":
		return from, to, fmt.Errorf("both hour %q and to %q end it: keep one of those columns", w.hour, w.to)
	case w.from == "":
		w = w.asRange()
	}
	if from, to, err = w.byClock(step); err != nil {
		return from, to, err
	}
	if written, _, _ := w.written(w.from); w.to == "" && w.resolution == "" && written.Minute()+written.Second() != 0 { // it has been read once
		return from, to, fmt.Errorf("from %q: %w", w.from, errNoEnd)
	}
	if err := w.checkDate(from); err != nil {
		return from, to, err
	}
	if n := number(w.position); n > 0 && w.resolution != "" && w.to != "" {
		if end := from.Add(time.Duration(n) * step); n <= int(to.Sub(from)/step) {
			return end.Add(-step), end, nil
		}
		w.position = "" // the times are those of the position itself, if they are one step apart
	}
	return from, to, w.checkAgainst(from, to, step)
}

// number returns an hour's or a position's, or -1.
func number(text string) int {
	parts := ordinal.FindStringSubmatch(text)
	if parts == nil {
		return -1
	}
	n, _ := strconv.Atoi(parts[1]) // it is a few digits
	return n
}

// asRange takes the times from an hour such as 13-14.
func (w rowTimes) asRange() rowTimes {
	ends := hourRange.FindStringSubmatch(w.hour)
	w.hour, w.from, w.to = "", ends[1]+":"+cmp.Or(ends[2], "00"), ends[3]+":"+cmp.Or(ends[4], "00")
	return w
}

// checkDate refuses a start that has a date of its own, unless that is the row's as it is written, or in the market.
func (w rowTimes) checkDate(from time.Time) error {
	if w.date == "" || clockOnly(w.from) {
		return nil
	}
	date, err := w.day()
	if err != nil {
		return err
	}
	written, _, _ := w.written(w.from) // it has been read once
	if slices.Contains([]string{written.Format(time.DateOnly), from.In(cmp.Or(w.market, w.zone, from.Location())).Format(time.DateOnly)}, date.Format(time.DateOnly)) {
		return nil
	}
	return fmt.Errorf("date %q does not fit from %q: correct one of them, or remove the column of dates", w.date, w.from)
}

// checkAgainst refuses a row whose other cells do not name the period that its times do.
func (w rowTimes) checkAgainst(from, to time.Time, step time.Duration) error {
	local, lasts := from.In(cmp.Or(w.zone, from.Location())), to.Sub(from)
	midnight, _ := timetext.Day(local, local.Location())
	name, cell, agrees := "hour", w.hour, true
	switch n := number(w.hour + w.position); {
	case w.resolution != "" && lasts != step:
		name, cell, agrees = "resolution", w.resolution, false
	case w.position != "":
		name, cell, agrees = "position", w.position, lasts <= 12*time.Hour && from.Sub(midnight) == time.Duration(n-1)*lasts
	case hourRange.MatchString(w.hour):
		w.date, w.zone = local.Format(time.DateOnly), local.Location()
		w.taken = func(first time.Time) bool { return from.Sub(first) >= time.Hour }
		start, end, err := w.asRange().byClock(step)
		agrees = err == nil && !from.Before(start) && !to.After(end)
	case w.hour != "":
		agrees = lasts <= time.Hour && slices.Contains([]int{local.Hour(), local.Hour() + 1, int(from.Sub(midnight).Hours()) + 1}, n)
	}
	if !agrees {
		return fmt.Errorf("%s %q does not fit the row's times, %s to %s: keep only the columns that give its own period, or give a position its resolution",
			name, cell, local.Format(time.RFC3339), to.In(local.Location()).Format(time.RFC3339))
	}
	return nil
}

// byNumber counts a day's steps from 1, as markets do. So one on which the clocks change has 23 or 25 hours.
func (w rowTimes) byNumber(step time.Duration) (from, to time.Time, _ error) {
	name, cell := "hour", w.hour
	if w.position != "" {
		name, cell = "position", w.position
	} else if step != time.Hour {
		return from, to, fmt.Errorf("hour %q has a resolution of %s: if it counts those, head its column position", w.hour, w.resolution)
	}
	date, err := w.day()
	if err != nil || w.zone == nil {
		return from, to, cmp.Or(err, errNoZone)
	}
	start, end := timetext.Day(date, w.zone)
	n, last := number(cell), int(end.Sub(start)/step)
	if n < 1 || n > last {
		return from, to, fmt.Errorf("%s %q: the %[1]ss of %[3]s are numbered from 1 to %d in %v; write a time by the clock as a range, such as 13-14", name, cell, w.date, last, w.zone)
	}
	to = start.Add(time.Duration(n) * step)
	if from = to.Add(-step); w.to != "" {
		if written, err := w.endAfter(from); err != nil || !written.Equal(to) {
			return from, to, fmt.Errorf("%s %q does not end at %q: keep one of those columns", name, cell, w.to)
		}
	}
	return from, to, nil
}

// byClock reads a row's times. If the clocks showed its start twice, it means the second only if an earlier row has the first.
// With no end it lasts one step.
func (w rowTimes) byClock(step time.Duration) (from, to time.Time, _ error) {
	if w.to == "" && rangeOrOffset.MatchString(w.from) {
		return from, to, fmt.Errorf("from %q could end in a time or in a zone: give its end in a column to", w.from)
	}
	from, zoned, err := w.written(w.from)
	if err != nil || !zoned && w.zone == nil {
		return from, to, cmp.Or(err, errNoZone)
	}
	var skipped error
	if !zoned {
		starts := timetext.Moments(from, w.zone)
		if from = timetext.Reached(from, w.zone); len(starts) > 1 && w.taken(from) {
			from = starts[1]
		} else if starts == nil {
			skipped = fmt.Errorf("%q: the clocks of %v skipped that time, so leave the row out, or check --zone", w.from, w.zone)
		}
	}
	if w.to == "" {
		return from, from.Add(step), skipped
	}
	if to, err = w.endAfter(from); err != nil {
		return from, to, cmp.Or(skipped, err)
	}
	return from, to, nil
}

// endAfter returns the first moment after from that the end can mean. The moment at which the clocks go back
// counts only for a row that began in the time that they repeat. Any other runs on until they show its end.
func (w rowTimes) endAfter(from time.Time) (time.Time, error) {
	written, zoned, err := w.written(w.to)
	if err != nil || !zoned && w.zone == nil {
		return from, cmp.Or(err, errNoZone)
	}
	if clockOnly(w.to) && written.Hour()+written.Minute() == 0 && !strings.HasPrefix(w.to, "24") {
		written = written.AddDate(0, 0, 1)
	}
	ends := []time.Time{written}
	if !zoned {
		_, change := from.In(w.zone).ZoneBounds()
		_, before := from.In(w.zone).Zone()
		_, after := change.Zone()
		repeated := change.Sub(from) <= time.Duration(before-after)*time.Second
		if ends = timetext.Moments(written, w.zone); ends == nil {
			ends = []time.Time{timetext.Reached(written, w.zone)}
		} else if repeated && written.Add(-time.Duration(before)*time.Second).Equal(change) {
			ends = []time.Time{change}
		}
	}
	if i := slices.IndexFunc(ends, from.Before); i >= 0 {
		return ends[i], nil
	}
	return from, fmt.Errorf("to %q is no time after the start: if it is on the next day, give both times with their dates", w.to)
}

func clockOnly(text string) bool { return len(text) <= len("00:00:00") }

func (w rowTimes) day() (time.Time, error) {
	date, _, err := timetext.ParseLocal(w.date+" 00:00", w.order)
	if errors.Is(err, timetext.ErrDateOrder) {
		return date, fmt.Errorf("date %q: %w", w.date, err)
	} else if err != nil {
		return date, fmt.Errorf("date %q: write it as 2030-01-09", w.date)
	}
	return date, nil
}

// written reads a time, which takes its date from another cell if it has none. 24:00 is the end of a day.
func (w rowTimes) written(text string) (t time.Time, zoned bool, err error) {
	if clockOnly(text) {
		if _, err := w.day(); err != nil {
			return t, false, err
		}
		text = w.date + " " + text
	}
	usual := strings.NewReplacer(" 24:00", " 00:00", "T24:00", "T00:00").Replace(text)
	if t, zoned, err = timetext.ParseLocal(usual, w.order); err != nil {
		return t, zoned, fmt.Errorf("%q: %w", text, err)
	} else if usual != text {
		t = t.AddDate(0, 0, 1)
	}
	return t, zoned, nil
}
