// Command fit makes the figures of measured homes from four files of measurements, which are other
// people's and are not shipped. ../README.md says where they come from.
package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"prearm/internal/sim/home"
)

func main() {
	data := flag.String("data", ".", "the folder that holds the measurements")
	out := flag.String("out", "figures.json", "the file to write")
	flag.Parse()
	text, err := fit(*data)
	if err == nil {
		err = os.WriteFile(*out, text, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// fit returns the text of figures.json.
func fit(folder string) ([]byte, error) {
	r := reader{folder: folder}
	cars, water := r.rows("ev-sessions-norway.csv"), r.rows("hot-water-california.csv")
	load, sun := r.houses("homes-load-california.csv"), r.houses("homes-solar-california.csv")
	if r.err != nil {
		return nil, r.err
	}
	var f home.Figures
	r.fitCars(&f, cars)
	r.fitWater(&f, water)
	fitLoad(&f, load)
	f.Sun.WattsPerKW, f.Sun.Day, _ = profile(sun)
	text, err := json.MarshalIndent(f, "", "  ")
	return append(compact(text), '\n'), errors.Join(r.err, err)
}

// compact puts each list of numbers on one line, and rounds every number to four digits.
func compact(text []byte) []byte {
	text = regexp.MustCompile(`\d+\.\d+(e-?\d+)?`).ReplaceAllFunc(text, func(number []byte) []byte {
		x, _ := strconv.ParseFloat(string(number), 64)
		return strconv.AppendFloat(nil, x, 'g', 4, 64)
	})
	return regexp.MustCompile(`\[[^\[\]{}]*\]`).ReplaceAllFunc(text, func(list []byte) []byte {
		return []byte(strings.ReplaceAll(strings.Join(strings.Fields(string(list)), ""), ",", ", "))
	})
}

// A reader reads files and their cells, and keeps the first error.
type reader struct {
	folder string
	err    error
}

func (r *reader) note(err error) {
	if r.err == nil {
		r.err = err
	}
}

// rows returns a file's rows, without its header.
func (r *reader) rows(name string) [][]string {
	text, err := os.ReadFile(filepath.Join(r.folder, name))
	r.note(err)
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil || len(rows) < 2 {
		r.note(errors.Join(fmt.Errorf("%s is not a table", name), err))
		return nil
	}
	return rows[1:]
}

func (r *reader) number(cell string) float64 {
	x, err := strconv.ParseFloat(cell, 64)
	r.note(err)
	return x
}

func (r *reader) time(cell string) time.Time {
	t, err := time.Parse("2006-01-02T15:04", cell)
	r.note(err)
	return t
}

// houses returns each house's hourly values, for whole days. Houses 12, 14 and 15 have long gaps, and are left out.
func (r *reader) houses(name string) (houses [][]float64) {
	rows := r.rows(name)
	for column := 1; len(rows) > 0 && column < len(rows[0]); column++ {
		if column == 12 || column == 14 || column == 15 {
			continue
		}
		var hours []float64
		for _, row := range rows[:len(rows)/24*24] {
			hours = append(hours, r.number(row[column]))
		}
		houses = append(houses, hours)
	}
	return houses
}

// fitCars takes the private chargers. Each is counted from its first session to its last.
func (r *reader) fitCars(f *home.Figures, rows [][]string) {
	var arrivals, freeHours home.Rates
	count := func(rates *home.Rates, t time.Time, amount float64) {
		if day := t.Weekday(); day == time.Saturday || day == time.Sunday {
			rates[1][t.Hour()] += amount
		} else {
			rates[0][t.Hour()] += amount
		}
	}
	var stays, energies [4][]float64
	freeSince := map[string]time.Time{}
	for _, row := range rows {
		if row[1] != "private" || row[3] == "" {
			continue
		}
		user, in, out := row[0], r.time(row[2]), r.time(row[3])
		if since, known := freeSince[user]; known {
			for t := since; t.Before(in); t = t.Add(time.Minute) {
				count(&freeHours, t, 1.0/60)
			}
			count(&arrivals, in, 1)
		}
		freeSince[user] = out
		quarter := in.Hour() / 6
		stays[quarter] = append(stays[quarter], max(out.Sub(in), time.Minute).Hours())
		energies[quarter] = append(energies[quarter], r.number(row[4]))
	}
	f.Cars.Arrivals = divide(arrivals, freeHours)
	for quarter := range stays {
		f.Cars.StayHours[quarter], f.Cars.KWh[quarter] = quantiles(stays[quarter]), quantiles(energies[quarter])
	}
}

// fitWater takes the households of two to four people, and leaves out holidays. The hot part of each
// use is the one that the file's authors assume.
func (r *reader) fitWater(f *home.Figures, rows [][]string) {
	const mains, mixed, hot = 15.0, 40.6, 51.7 // °C
	const kWhPerLitreK = 4186 / 3.6e6
	rise := map[string]float64{
		"shower": mixed - mains, "bath": mixed - mains, "tap": 0.5 * (hot - mains), "washer": 0.22 * 2.03 * (hot - mains), "dishwasher": hot - mains,
	}
	var draws [2]home.Rates
	var energies [2][]float64
	for _, row := range rows {
		people, day, use := r.number(row[0]), row[1], row[2]
		if people < 2 || people > 4 || day == "holiday" {
			continue
		}
		if rise[use] == 0 {
			r.note(fmt.Errorf("unknown use of hot water %q", use))
		}
		kind, weekend, days := 1, 0, 3*5.0
		if use == "shower" || use == "bath" {
			kind = 0
		}
		if day == "sat" || day == "sun" {
			weekend, days = 1, 3*2.0
		}
		draws[kind][weekend][int(r.number(row[3]))%24] += 1 / days
		energies[kind] = append(energies[kind], r.number(row[4])*r.number(row[5])*rise[use]*kWhPerLitreK)
	}
	for kind := range f.Water {
		f.Water[kind].Draws, f.Water[kind].KWh = draws[kind], quantiles(energies[kind])
	}
}

func fitLoad(f *home.Figures, houses [][]float64) {
	var days, sizes, moments []float64
	f.Load.Watts, f.Load.Day, days = profile(houses)
	for _, hours := range houses {
		size := mean(hours) / mean(f.Load.Watts[:])
		sizes = append(sizes, size)
		for i, w := range hours {
			moments = append(moments, w/(f.Load.Watts[i%24]*size*days[i/24]))
		}
	}
	f.Load.House, f.Load.Moment = quantiles(sizes), wander(moments)
}

// profile returns the mean of all houses at each hour of the day, and each day's total over the mean day's.
func profile(houses [][]float64) (byHour [24]float64, _ home.Wander, days []float64) {
	days = make([]float64, len(houses[0])/24)
	for _, hours := range houses {
		for i, w := range hours {
			byHour[i%24] += w / float64(len(houses)*len(days))
			days[i/24] += w
		}
	}
	usual := mean(days)
	for i := range days {
		days[i] /= usual
	}
	return byHour, wander(days), days
}

// wander fits a series. Its memory is the correlation of each value's normal score with the next one's.
func wander(series []float64) home.Wander {
	sorted := slices.Sorted(slices.Values(series))
	var last, products, squares float64
	for _, x := range series {
		rank, _ := slices.BinarySearch(sorted, x)
		score := math.Sqrt2 * math.Erfinv(2*(float64(rank)+0.5)/float64(len(series))-1)
		products += score * last
		squares += score * score
		last = score
	}
	return home.Wander{Values: quantiles(series), Memory: products / squares}
}

// quantiles repeats each value once for each slice, so that the slices are equal however few the values are.
func quantiles(values []float64) (q home.Quantiles) {
	sorted := slices.Sorted(slices.Values(values))
	for i := range len(sorted) * len(q) {
		q[i/len(sorted)] += sorted[i/len(q)] / float64(len(sorted))
	}
	return q
}

func mean(values []float64) (m float64) {
	for _, x := range values {
		m += x / float64(len(values))
	}
	return m
}

func divide(counts, hours home.Rates) (rates home.Rates) {
	for day := range rates {
		for hour := range rates[day] {
			rates[day][hour] = counts[day][hour] / hours[day][hour]
		}
	}
	return rates
}
