package check

import (
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/protocol/unit"
)

func TestOnlyAFewRecordsMayAllBeRoundedTheWorstWay(t *testing.T) {
	for homes, want := range map[int]float64{1: 450, 4: 1800, 12: 3600, 22: 22 * 225, 1000: 1000 * 225} {
		if got := rounding(homes); got != want {
			t.Errorf("%d homes may be off by %v J, want %v", homes, got, want)
		}
	}
}

func TestTalliesAreDueLaterInALargeRegion(t *testing.T) {
	for homes, turn := range map[int]time.Duration{833: time.Minute, 10_000: 12 * time.Minute, 1_000_000: time.Hour} {
		if got, want := talliesTake([]history.Region{{Devices: 10}, {Devices: homes}}), turn+time.Minute+afterCut; got != want {
			t.Errorf("with %d homes a tally may take %v, want %v", homes, got, want)
		}
	}
}

func TestTalliesAreNotDueLaterForAnotherRegionsSize(t *testing.T) {
	h := calmLineHome()
	h.Regions = append(h.Regions, history.Region{Devices: 50_000})
	if q := (span{0, quarter}); !h.talliesDue(q) {
		t.Error("a small region's home is given a large one's time")
	} else if h.Moves = make([]history.Move, 1); h.talliesDue(q) {
		t.Error("it may have moved there, and is given none")
	}
}

// calmLineHome is a home of a small region, in a run of 20 minutes that begins with a quarter-hour and has no fault.
func calmLineHome() *lineHome {
	w := &world{Run: history.Run{Zero: zero, Duration: 20 * time.Minute, Regions: []history.Region{{Devices: 10}}}}
	return &lineHome{device: &device{world: w, findings: new(findings), life: new(history.Life), until: w.Duration}}
}

// Its last named plan runs a minute into the quarter-hour.
func TestOnlyAHomeThatGaveItsShareUpMayLackARecord(t *testing.T) {
	for name, c := range map[string]struct {
		heldUntil time.Duration
		outages   []time.Duration
		broken    int
	}{
		"it gave its share up before": {-time.Second, nil, 0},
		"it held it for 5 s":          {5 * time.Second, nil, 1},
		"it lost power before":        {-time.Second, []time.Duration{-time.Second}, 1},
	} {
		h := calmLineHome()
		h.acked.lease(-time.Minute, time.Minute, 1000)
		h.held.lease(-time.Minute, c.heldUntil, 1000)
		h.outages = c.outages
		(&lineFleet{world: h.world, totals: new(totals)}).checkRecords(h, nil)
		if got := h.findings.Settlement; got.Broken != c.broken {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

// Each home holds 90 W and gives nothing.
func TestALogMayBeOffOnlyByItsOwnHomesRounding(t *testing.T) {
	for _, c := range []struct {
		homes  int64
		logged unit.Watts
		broken int
	}{{0, 0, 0}, {0, 10, 1}, {1, -10, 0}, {1, -20, 1}, {3, 30, 0}, {4, 40, 1}} {
		w := calmLineHome().world
		w.books.Quarters = &history.Quarters{Logs: [][]history.LoggedSecond{{{At: utc(0), Covered: unit.Watts(90 * c.homes), Gives: c.logged}}}}
		sums := lineSums{acked: sum{0}, inForce: sum{90 * c.homes}, gives: sum{0}, leased: sum{c.homes}}
		f := &lineFleet{world: w, totals: &totals{ticks: 1}, found: new(findings), regions: []lineSums{sums}}
		if f.checkLogs(); f.found.Energy.Checked != 1 || f.found.Energy.Broken != c.broken {
			t.Errorf("%+v: %+v", c, f.found.Energy)
		}
	}
}
