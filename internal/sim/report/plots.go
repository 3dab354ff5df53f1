package report

import (
	"fmt"
	"math"
	"strconv"

	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// A plot is what report.js draws in the element that bears its name.
type plot struct {
	X      column  `json:"x"`
	XUnit  string  `json:"xUnit"`
	Unit   string  `json:"unit"`
	Digits int     `json:"digits"`
	Low    float64 `json:"low"` // the least that the y axis covers
	High   float64 `json:"high"`
	Lines  []line  `json:"lines"`
	Levels []level `json:"levels"`
	Spans  []span  `json:"spans"`
	Sync   string  `json:"sync,omitempty"`
}

type line struct {
	Label  string `json:"label"`
	Tone   string `json:"tone"`
	Dashed bool   `json:"dashed"`
	Filled bool   `json:"filled"`
	Values column `json:"values"`
}

type level struct {
	At    float64 `json:"at"`
	Label string  `json:"label"`
	Below bool    `json:"below"`
}

type span struct {
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	Label string  `json:"label"`
	Tone  string  `json:"tone"`
}

// A column is written with six digits, which keeps the file small, and with a
// gap where there is no number.
type column []float64

func (c column) MarshalJSON() ([]byte, error) {
	out := []byte{'['}
	for i, v := range c {
		if i > 0 {
			out = append(out, ',')
		}
		if math.IsNaN(v) || math.IsInf(v, 0) {
			out = append(out, "null"...)
		} else {
			out = strconv.AppendFloat(out, v, 'g', 6, 64)
		}
	}
	return append(out, ']'), nil
}

func (c column) times(factor float64) column {
	scaled := make(column, len(c))
	for i, v := range c {
		scaled[i] = v * factor
	}
	return scaled
}

func plots(run history.Run, s *check.Summary) map[string]plot {
	seconds := make(column, len(s.Series.Hz))
	for i := range seconds {
		seconds[i] = float64(i) * s.Series.StepS
	}
	overTime := func(p plot) plot {
		p.X, p.XUnit, p.Spans, p.Sync = seconds, "s", faults(run), "run"
		return p
	}
	all := map[string]plot{
		"frequency": overTime(frequency(run, s.Series.Hz)),
		"delivered": overTime(delivered(s.Series.Fleet, contractMW(run))),
		"reserve":   overTime(reserve(s.Series.Fleet, contractMW(run))),
		"waiting": overTime(plot{Unit: "devices", High: 1, Lines: []line{
			{Label: "released and not yet re-armed", Tone: "bright", Filled: true, Values: s.Series.Waiting},
		}}),
	}
	for i, series := range s.Series.Regions {
		all[fmt.Sprint("region-", i)] = overTime(reserve(series, s.Regions[i].MW))
	}
	for i, storm := range s.Storms {
		all[fmt.Sprint("storm-", i)] = waits(storm)
	}
	return all
}

func frequency(run history.Run, hz column) plot {
	if run.Rises() {
		return plot{Unit: "Hz", Digits: 3, Low: 49.95, High: 50.3, Lines: []line{{Label: "the grid", Tone: "bright", Values: hz}}}
	}
	return plot{
		Unit: "Hz", Digits: 3, Low: 49.7, High: 50.05,
		Lines:  []line{{Label: "the grid", Tone: "bright", Values: hz}},
		Levels: []level{{At: plan.Release.Hz(), Label: "release"}, {At: plan.Trigger.Hz(), Label: "trigger", Below: true}},
	}
}

func delivered(power check.PowerSeries, mw float64) plot {
	return plot{
		Unit: "MW", Digits: 2, High: mw * 1.1,
		Lines:  []line{{Label: "delivered; after the release, load comes back at random", Tone: "active", Filled: true, Values: power.Delivered}},
		Levels: []level{{At: mw, Label: "contract"}},
	}
}

// reserve plots power as a percentage of a share, so that regions of any size can be compared.
func reserve(power check.PowerSeries, mw float64) plot {
	part := func(c column) column { return c.times(100 / mw) }
	return plot{
		Unit: "%", Digits: 1, Low: 94, High: 107,
		Lines: []line{
			{Label: "in force", Tone: "bar", Dashed: true, Values: part(power.InForce)},
			{Label: "deliverable", Tone: "bar", Values: part(power.Deliverable)},
			{Label: "reported", Tone: "bright", Values: part(power.Reported)},
		},
		Levels: []level{{At: contract.CeilingPercent, Label: "105%"}, {At: 97, Label: "97%", Below: true}},
	}
}

// waits draws the part of the devices that were re-armed by each moment. The
// line ends short of 100% if some never were.
func waits(storm check.Storm) plot {
	p := plot{XUnit: "ms", Unit: "%", Digits: 1, High: 100, Levels: []level{{At: 99, Label: "99%", Below: true}}}
	var done column
	for i, wait := range storm.Quantiles {
		if wait < check.Never {
			p.X = append(p.X, float64(wait))
			done = append(done, 100*float64(i)/float64(len(storm.Quantiles)-1))
		}
	}
	p.Lines = []line{{Label: "re-armed, by time since the device's release", Tone: "bright", Filled: true, Values: done}}
	return p
}
