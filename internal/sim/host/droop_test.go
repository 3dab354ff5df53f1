package host

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

const droopScenario = `
name: droop
duration: %s
contract: {product: droop}
regions: [{name: north, devices: 2000, mw: 1.5}]
frequency: %s
`

func TestDroopFollowsASlowRecovery(t *testing.T) {
	testDroop(t, "150s", `{points: [[5s, 50], [9s, 49.45], [20s, 49.45], [40s, 49.7], [80s, 49.7], [100s, 49.9]]}`)
}

func TestDroopFollowsMeasuredTraces(t *testing.T) {
	data := os.Getenv("PREARM_DATA")
	if data == "" {
		t.Skip("the recordings are not ours to ship, so set PREARM_DATA to a folder that holds them")
	}
	for _, trace := range []struct{ file, from, duration string }{
		{"gb-2019-08-09.csv", "145s", "300s"},
		{"nordic-2026-06-01.csv", "0s", "92s"},
		{"gb-2019-03-04-ordinary.csv", "300s", "150s"},
	} {
		t.Run(trace.file, func(t *testing.T) {
			path, _ := filepath.Abs(filepath.Join(data, trace.file))
			testDroop(t, trace.duration, fmt.Sprintf("{csv: {path: %q, from: %s}}", path, trace.from))
		})
	}
}

func testDroop(t *testing.T, duration, frequency string) {
	path := filepath.Join(t.TempDir(), "droop.yaml")
	must(os.WriteFile(path, fmt.Appendf(nil, droopScenario, duration, frequency), 0o600))
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		r := start(t, s)
		r.at(s.Dips()[0].Crossing - time.Second)
		armed := r.cluster.summary().Floor[plan.Deepest]
		d := newDelivery(history.At(r.zero), s.Duration)
		r.finish(d.add)

		over, under := d.errors(s.Frequency, armed)
		loads, all := d.fastestReturn(d.loads, s.Share()), d.fastestReturn(d.all, s.Share())
		t.Logf("off the line by +%.1f%% and -%.1f%%; load returns at %.2f%%/s (with batteries %.2f%%/s); %.2f sheds a load, %d at most",
			over, under, loads, all, float64(d.sheds)/float64(d.shedders), d.mostSheds)
		if over > 5 || under > 5 || loads > 2.5 || d.mostSheds > 3 {
			t.Error("want 5% at most either way, 2.5%/s at most, and no load shed over three times")
		}
		if d.hasty > 0 {
			t.Errorf("%d loads were shed a third time within 3 s of the second", d.hasty)
		}
	})
}

const tick = 100 * time.Millisecond

// A delivery is the fleet's true response at every tick.
type delivery struct {
	zero       history.Time
	all, loads []unit.Watts

	shedders, sheds, mostSheds, hasty int
}

func newDelivery(zero history.Time, d time.Duration) *delivery {
	return &delivery{zero: zero, all: make([]unit.Watts, d/tick), loads: make([]unit.Watts, d/tick)}
}

func (d *delivery) add(life *history.Life) {
	var last history.Record
	var shedAt history.Time
	sheds, filled := 0, 0
	fill := func(until history.Time) {
		for ; filled < len(d.all) && d.zero.Add(time.Duration(filled)*tick) < until; filled++ {
			d.all[filled] += unit.Watts(last.Watts)
			if life.Switched {
				d.loads[filled] += unit.Watts(last.Watts)
			}
		}
	}
	for _, r := range life.Records {
		if r.Kind != history.Power {
			continue
		}
		fill(r.At)
		if life.Switched && r.Asked > 0 && last.Asked == 0 {
			sheds++
			if sheds == 3 && r.At.Sub(shedAt) < 3*time.Second {
				d.hasty++
			}
			shedAt = r.At
		}
		last = r
	}
	fill(life.Until)
	d.shedders, d.sheds, d.mostSheds = d.shedders+min(sheds, 1), d.sheds+sheds, max(d.mostSheds, sheds)
}

// errors returns how far delivery strays, in percent of what was armed, from
// anything that the line asked for in the second that a device has to act.
func (d *delivery) errors(f scenario.Frequency, armed unit.Watts) (over, under float64) {
	line := plan.Curve{Watts: armed, Shape: plan.Line}
	for i, delivered := range d.all {
		least, most := armed, unit.Watts(0)
		for ago := time.Duration(0); ago <= time.Second; ago += tick {
			asked := line.At(unit.FromHz(f.At(time.Duration(i)*tick - ago)))
			least, most = min(least, asked), max(most, asked)
		}
		over = max(over, 100*float64(delivered-most)/float64(armed))
		under = max(under, 100*float64(least-delivered)/float64(armed))
	}
	return over, under
}

// fastestReturn returns the steepest fall over ten seconds, in percent of the contract a second.
func (d *delivery) fastestReturn(series []unit.Watts, contract unit.Watts) (fastest float64) {
	const window = int(10 * time.Second / tick)
	for i := window; i < len(series); i++ {
		fastest = max(fastest, 10*float64(series[i-window]-series[i])/float64(contract))
	}
	return fastest
}
