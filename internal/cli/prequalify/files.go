package prequalify

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"prearm/internal/core/nordic"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// FileName returns the name that the Nordic operators ask for: resource, service, test, area, time zone,
// interval, sampling rate and date.
func (r *Result) FileName(area string) string {
	const minute = "20060102T1504"
	start := r.Start.UTC()
	return fmt.Sprintf("%s_%s_%s_%s_UTC_%s-%s_%dms_%s.csv", r.Region, r.service(), r.Name, area,
		start.Format(minute), start.Add(r.Signal.Length()).Format(minute), nordic.Step.Milliseconds(), start.Format("20060102"))
}

func (r *Result) service() string {
	if r.Kind.Normal() {
		return "Fcrn"
	}
	return [...]string{plan.Low: "FcrdUp", plan.High: "FcrdDo"}[r.Side]
}

// headings returns the columns' names. In a sine test each ends in the period, in seconds.
func (r *Result) headings() []string {
	names := []string{"DateTime", "InsAcPow", "GridFreq", "ApplFreqSig", "CalcBaseline", "Cap_" + r.service(), "ContStatus_" + r.service(), "Activated_" + r.service()}
	if r.Signal.Sine.Periods > 0 {
		for i := range names {
			names[i] += fmt.Sprint(r.Signal.Sine.Period.Seconds())
		}
	}
	if r.Kind == nordic.Energy {
		names = append(names, "NEM")
	}
	return names
}

// CSV returns the log in the Nordic operators' columns. Powers are in megawatts, and export is positive.
func (r *Result) CSV() []byte {
	var b bytes.Buffer
	out := csv.NewWriter(&b)
	out.UseCRLF = true
	// A buffer takes everything, so there is no error.
	_ = out.Write(r.headings())
	mw := func(w unit.Watts) string { return fmt.Sprintf("%.6f", w.MW()) }
	for i, response := range r.Response {
		since := time.Duration(i) * nordic.Step
		hz := fmt.Sprintf("%.3f", r.Side.Hz(r.Signal.At(since)))
		response = r.Side.Draw(response)
		var restoring unit.Watts // as a draw
		if i < len(r.Restoring) {
			restoring = r.Side.Draw(r.Restoring[i])
		}
		baseline := r.Baseline + restoring
		if i < len(r.Baselines) {
			baseline = r.Baselines[i]
		}
		row := []string{r.Start.Add(since).UTC().Format("20060102T150405.000"), mw(response - baseline), hz, hz, mw(-baseline), mw(r.Capacity), "1", mw(response)}
		if r.Kind == nordic.Energy {
			row = append(row, mw(-restoring))
		}
		_ = out.Write(row)
	}
	out.Flush()
	return b.Bytes()
}

// Save writes the result's file into a folder.
func (r *Result) Save(dir, area string) error {
	return os.WriteFile(filepath.Join(dir, r.FileName(area)), r.CSV(), 0o644)
}
