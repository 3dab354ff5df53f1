package prequalify

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"prearm/internal/core/nordic"
)

// Score judges a whole programme.
func Score(results []Result) ([]nordic.Verdict, error) {
	logs := make([]nordic.Log, len(results))
	for i, r := range results {
		logs[i] = r.Log
	}
	return nordic.Score(logs)
}

// Passed reports whether every rule was kept.
func Passed(verdicts []nordic.Verdict) bool {
	return !slices.ContainsFunc(verdicts, func(v nordic.Verdict) bool { return !v.Passed })
}

//go:embed report.html
var reportText string

var reportLayout = template.Must(template.New("report").Parse(reportText))

// Report returns a page with the verdicts, and a plot of each test. It needs no other file.
func Report(results []Result, verdicts []nordic.Verdict) ([]byte, error) {
	page := struct {
		First    Result
		Passed   bool
		Verdicts []nordic.Verdict
		Plots    []plot
	}{First: results[0], Passed: Passed(verdicts), Verdicts: verdicts}
	for i := range results {
		page.Plots = append(page.Plots, plotOf(&results[i]))
	}
	var b bytes.Buffer
	err := reportLayout.Execute(&b, page)
	return b.Bytes(), err
}

// The size of a plot, in the units of its SVG. Its height is plotTop times the capacity.
const (
	plotWidth, plotHeight = 900, 240
	plotTop               = 1.2
)

// A plot shows the response against what the signal asks for. Its lines are the points of SVG polylines.
type plot struct {
	*Result
	Asked, Given, Restored string
	Powers, Times          []tick
}

type tick struct {
	At    float64
	Label string
}

func plotOf(r *Result) plot {
	length := r.Signal.Length()
	x := func(t time.Duration) float64 { return plotWidth * t.Seconds() / length.Seconds() }
	lowest, bottom := 0, 0.0
	if r.Kind.Normal() {
		lowest, bottom = -100, -plotTop
	}
	y := func(part float64) float64 {
		return plotHeight * (plotTop - min(max(part, -plotTop), plotTop)) / (plotTop - bottom)
	}
	var asked, given, restored strings.Builder
	for i, response := range r.Response {
		t := time.Duration(i) * nordic.Step
		fmt.Fprintf(&asked, "%.1f,%.1f ", x(t), y(r.Kind.Line(r.Signal.At(t))))
		fmt.Fprintf(&given, "%.1f,%.1f ", x(t), y(float64(response)/float64(r.Capacity)))
	}
	for i, w := range r.Restoring {
		fmt.Fprintf(&restored, "%.1f,%.1f ", x(time.Duration(i)*nordic.Step), y(float64(w)/float64(r.Capacity)))
	}
	p := plot{Result: r, Asked: asked.String(), Given: given.String(), Restored: restored.String()}
	for percent := lowest; percent <= 100; percent += (100 - lowest) / 4 {
		p.Powers = append(p.Powers, tick{y(float64(percent) / 100), fmt.Sprintf("%d%%", percent)})
	}
	step := (length / 10).Truncate(10*time.Second) + 10*time.Second
	for t := time.Duration(0); t <= length; t += step {
		p.Times = append(p.Times, tick{x(t), fmt.Sprintf("%g s", t.Seconds())})
	}
	return p
}
