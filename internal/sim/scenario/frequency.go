package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"sort"
	"strconv"
	"strings"
	"time"

	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// NominalHz is the frequency throughout a scenario that gives none.
const NominalHz = 50.0

// Frequency is what the grid does.
type Frequency struct {
	// Points are joined by straight lines. Two at one time make a step.
	Points []Point `yaml:"points,flow"`
	// CSV is nil once a scenario is loaded: its rows have become Points.
	CSV *Recording `yaml:"csv,omitempty"`
}

// A Point is the frequency at one time.
type Point struct {
	At time.Duration
	Hz float64
}

// A Recording is a file of seconds and hertz, played from From at Speed.
type Recording struct {
	Path  string        `yaml:"path"`
	From  time.Duration `yaml:"from"`
	Speed *float64      `yaml:"speed"`
}

// At returns the frequency in hertz at time t. Before time zero it is nominal,
// so that the fleet can be armed whatever the trace begins with.
func (f Frequency) At(t time.Duration) float64 {
	if t < 0 {
		return f.Nominal()
	}
	return interpolate(f.Points, t)
}

// Nominal returns the grid's nominal frequency, to judge by the first point.
func (f Frequency) Nominal() float64 { return plan.NominalNear(unit.FromHz(f.Points[0].Hz)).Hz() }

func interpolate(points []Point, t time.Duration) float64 {
	next := sort.Search(len(points), func(i int) bool { return points[i].At > t })
	switch next {
	case 0:
		return points[0].Hz
	case len(points):
		return points[next-1].Hz
	}
	a, b := points[next-1], points[next]
	return a.Hz + (b.Hz-a.Hz)*float64(t-a.At)/float64(b.At-a.At)
}

// Side returns the fleet's side, which is its first product's.
func (s *Scenario) Side() plan.Side { return s.Contract.Product.Side }

// Seen returns the frequency as the fleet's devices see it.
func (s *Scenario) Seen() Frequency {
	if s.Side() == plan.Low {
		return s.Frequency
	}
	return s.Frequency.Mirrored()
}

// Mirrored returns the trace turned about the nominal frequency, so that each dip is a rise.
func (f Frequency) Mirrored() (turned Frequency) {
	for _, p := range f.Points {
		turned.Points = append(turned.Points, Point{p.At, 2*f.Nominal() - p.Hz})
	}
	return turned
}

// A Dip is a stretch from a crossing of the trigger to the release that ends it,
// as a device with a perfect reading would see it.
type Dip struct {
	Crossing time.Duration
	// Release is Never if the run ends first.
	Release time.Duration
}

// Dips returns the scenario's dips in order, to the nearest 10 ms.
func (s *Scenario) Dips() []Dip {
	const (
		step  = 10 * time.Millisecond
		dwell = time.Second
	)
	triggerHz, releaseHz := s.Band().Trigger().Hz(), s.Band().Release().Hz()
	seen := s.Seen()
	var dips []Dip
	var lastLow time.Duration
	running := false
	for t := time.Duration(0); t <= s.Duration; t += step {
		switch hz := seen.At(t); {
		case !running && hz < triggerHz:
			dips = append(dips, Dip{Crossing: t, Release: Never})
			running = true
			lastLow = t
		case hz <= releaseHz:
			lastLow = t
		case running && t-lastLow >= dwell:
			dips[len(dips)-1].Release = t
			running = false
		}
	}
	return dips
}

// UnmarshalYAML reads [time, hertz].
func (p *Point) UnmarshalYAML(unmarshal func(any) error) error {
	var pair []any
	if err := unmarshal(&pair); err != nil {
		return err
	}
	if len(pair) == 2 {
		at, err1 := time.ParseDuration(fmt.Sprint(pair[0]))
		hz, err2 := strconv.ParseFloat(fmt.Sprint(pair[1]), 64)
		if err1 == nil && err2 == nil {
			*p = Point{at, hz}
			return nil
		}
	}
	return fmt.Errorf("frequency point %v: want a time and hertz, such as [20s, 49.6]", pair)
}

// MarshalYAML writes [time, hertz].
func (p Point) MarshalYAML() (any, error) { return []any{p.At.String(), p.Hz}, nil }

// play turns the recording's rows into points on the scenario's clock.
func (r Recording) play(rows []Point) []Point {
	speed := 1.0
	if r.Speed != nil {
		speed = *r.Speed
	}
	points := []Point{{0, interpolate(rows, r.From)}}
	for _, row := range rows {
		if row.At > r.From {
			points = append(points, Point{time.Duration(float64(row.At-r.From) / speed), row.Hz})
		}
	}
	return points
}

func readRows(file io.Reader) ([]Point, error) {
	reader := csv.NewReader(file)
	reader.FieldsPerRecord = 2
	reader.Comment = '#'
	var rows []Point
	for first := true; ; first = false {
		fields, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return nil, errors.New("no rows: want the columns seconds,hz")
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, fmt.Errorf("%w: want the columns seconds,hz", err)
		}
		seconds, err1 := strconv.ParseFloat(strings.TrimSpace(fields[0]), 64)
		hz, err2 := strconv.ParseFloat(strings.TrimSpace(fields[1]), 64)
		if first && err1 != nil && err2 != nil {
			continue // the header
		}
		if err1 == nil && math.IsNaN(hz) {
			continue // a recorder's mark for a reading that it missed
		}
		line, _ := reader.FieldPos(0)
		if err1 != nil || err2 != nil || !within(seconds, -1e9, 1e9) || !plausible(hz) {
			return nil, fmt.Errorf("line %d: want seconds, and a frequency near 50 Hz, not %q", line, strings.Join(fields, ","))
		}
		row := Point{time.Duration(math.Round(seconds*1e6)) * time.Microsecond, hz}
		if len(rows) > 0 && row.At < rows[len(rows)-1].At {
			return nil, fmt.Errorf("line %d: time goes back; sort the rows", line)
		}
		rows = append(rows, row)
	}
}

func plausible(hz float64) bool { return within(hz, 40, 65) }

// within reports whether x is from lo to hi. It is false for NaN.
func within(x, lo, hi float64) bool { return x >= lo && x <= hi }
