package report_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/internal/node/console/browser"
	"prearm/internal/sim/check"
	"prearm/internal/sim/history"
	"prearm/internal/sim/report"
	"prearm/protocol/unit"
)

// aRun is one dip, with a node killed in its storm.
func aRun() (history.Run, *check.Summary) {
	run := history.Run{
		Name: "storm", Zero: 1e18, Duration: 3 * time.Second, Lease: 2 * time.Minute,
		Regions: []history.Region{{Name: "north", Devices: 4000, Share: 3 * unit.Megawatt}},
		Faults:  []history.Fault{{Do: "kill", From: 1e18 + 2e9, Nodes: []int{3}}},
	}
	power := check.PowerSeries{
		Reported: []float64{3, 3, math.NaN(), 3}, Deliverable: []float64{3, 3, 2.95, 3},
		InForce: []float64{3.1, 3.1, 3.1, 3.1}, Delivered: []float64{0, 3, 3, 0},
	}
	return run, &check.Summary{
		Name: "storm", Devices: 4000, Counts: true, Nodes: make([]check.Node, 5),
		Dips:    []check.Dip{{AtS: 1, NadirHz: 49.6, PeakMW: 3}},
		Storms:  []check.Storm{{AtS: 2, Devices: 4000, WaitMS: check.Spread{P99: 640}, Quantiles: []check.Millis{10, 300, 700}}},
		Regions: []check.Region{{Name: "north", MW: 3, DeliverableMin: 0.96999, InForceMax: 1.05001}},
		Series: check.Series{
			StepS: 1, Hz: []float64{50, 49.6, 49.9, 50}, Waiting: []float64{0, 0, 4000, 0},
			Fleet: power, Regions: []check.PowerSeries{power},
		},
	}
}

func page(t *testing.T, run history.Run, summary *check.Summary) string {
	t.Helper()
	var out bytes.Buffer
	if err := report.Write(&out, run, summary); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func wantAll(t *testing.T, page string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(page, phrase) {
			t.Errorf("the report does not say %q", phrase)
		}
	}
}

func TestAGoodRunIsToldWithoutFlattery(t *testing.T) {
	run, summary := aRun()
	html := page(t, run, summary)
	wantAll(t, html, "Every promise was kept", "4,000 devices hold 3 MW", "640ms", "From 2 s to 3 s", "kill node 3", "≥ 96.9%", "≤ 105.1%")
	if link := regexp.MustCompile(`<[^>]* (src|href)="[^d][^>]*>`).FindString(html); link != "" {
		t.Errorf("the report needs another file: %s", link)
	}
}

func TestABrokenPromiseIsTheHeadline(t *testing.T) {
	run, summary := aRun()
	summary.Counts = false
	summary.Promises.Saved = check.Tally{Checked: 4000, Broken: 1, Examples: []string{"<north-7> is on 2 disks"}}
	summary.Storms[0].Unfinished, summary.Storms[0].WaitMS.P99 = 1200, check.Never
	wantAll(t, page(t, run, summary), "Broken: saved", "do not count", "&lt;north-7&gt; is on 2 disks", "1,200 never finished", ">never<")
}

func TestABrowserDrawsEveryPlotFromTheFileAlone(t *testing.T) {
	tab := browser.Open(t)
	run, summary := aRun()
	path := filepath.Join(t.TempDir(), "report.html")
	if err := os.WriteFile(path, []byte(page(t, run, summary)), 0o644); err != nil {
		t.Fatal(err)
	}
	tab.Visit("file://" + path)
	for _, name := range []string{"frequency", "delivered", "reserve", "waiting", "storm-0", "region-0"} {
		tab.Await(`[data-plot="`+name+`"] canvas`, "")
	}
}
