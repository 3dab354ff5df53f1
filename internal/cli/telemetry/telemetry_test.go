package telemetry

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/iec104"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

var midnight = time.Date(2030, 1, 10, 0, 0, 0, 0, time.UTC)

func reading(second int, product string, whole bool) api.Telemetry {
	return api.Telemetry{Time: midnight.Add(time.Duration(second) * time.Second), Hz: 49.75, Regions: []api.RegionTelemetry{
		{Region: "SE3", Product: product, Whole: whole, Power: -500_000, Baseline: -1_500_000, Activated: 1_000_000, Held: 2_000_000, Endurance: 90},
	}}
}

func TestAnExportShowsOnlyWhatWasLoggedWhole(t *testing.T) {
	log := Log(t.TempDir())
	for i, r := range []api.Telemetry{
		reading(-2, "nordic-ffr", true), reading(-1, "nordic-ffr", true), reading(0, "static", true),
		reading(1, "nordic-ffr", true), reading(2, "nordic-ffr", false), reading(4, "nordic-ffr", true), reading(5, "nordic-ffr", true),
	} {
		if err := log.Add(r); err != nil {
			t.Fatal(err)
		}
		if info, _ := os.Stat(log.path("SE3", r.Time)); i == 3 && os.Truncate(log.path("SE3", r.Time), info.Size()-2) != nil {
			t.Fatal("cannot tear a line")
		}
	}
	var got strings.Builder
	x := Export{Region: "SE3", Product: "nordic-ffr", From: midnight.Add(-time.Second), To: midnight.Add(5 * time.Second)}
	const want = "DateTime,InsAcPow,GridFreq,CalcBaseline,Cap_Ffr,ContStatus_Ffr,Activated_Ffr,ResSize_Ffr,Estimated\r\n" +
		"20300109T235959.000,-0.500000,49.750,-1.500000,2.000000,1,1.000000,1.50,1\r\n" +
		"20300110T000000.000,-0.500000,49.750,-1.500000,0.000000,0,0.000000,0.00,1\r\n" +
		"20300110T000004.000,-0.500000,49.750,-1.500000,2.000000,1,1.000000,1.50,1\r\n"
	if err := x.Write(&got, log); err != nil || got.String() != want || x.Unlogged != 4*time.Second {
		t.Errorf("%v, with %v unlogged:\n%s", err, x.Unlogged, &got)
	}
}

func TestAnExportMarksThePowersThatAreNotMeasured(t *testing.T) {
	log := Log(t.TempDir())
	const earlierRelease = "\nnordic-ffr,20300110T000000.000,0.1,50.000,0.1,2.0,1,0.0,1.50;"
	if err := os.WriteFile(log.path("SE3", midnight), []byte(earlierRelease), 0o600); err != nil {
		t.Fatal(err)
	}
	for i, edit := range []func(*api.Telemetry){
		func(*api.Telemetry) {},
		func(r *api.Telemetry) { r.Regions[0].Estimated = true }, // in a dip, before any home is heard
		func(r *api.Telemetry) { r.Regions[0].Activated = 3476 }, // after it, until all have been
		func(r *api.Telemetry) { r.Hz = 0 },
	} {
		r := reading(1+i, "nordic-ffr", true)
		r.Regions[0].Activated = 0
		if edit(&r); log.Add(r) != nil {
			t.Fatal("cannot log")
		}
	}
	var got strings.Builder
	x := Export{Region: "SE3", Product: "nordic-ffr", From: midnight, To: midnight.Add(time.Minute)}
	err := x.Write(&got, log)
	var marks []string
	for _, line := range strings.Fields(got.String()) {
		marks = append(marks, line[strings.LastIndex(line, ",")+1:])
	}
	if err != nil || !slices.Equal(marks, []string{"Estimated", "", "0", "1", "1", "1"}) || x.Estimated != 3 {
		t.Errorf("%v, with %d estimates:\n%s", err, x.Estimated, &got)
	}
}

// O830.
func TestAResponseThatIsNotKnownHasNoFigure(t *testing.T) {
	log, r := Log(t.TempDir()), reading(0, "nordic-ffr", true)
	r.Regions[0].Unknown = true
	var got strings.Builder
	x := Export{Region: "SE3", Product: "nordic-ffr", From: midnight, To: midnight.Add(time.Second)}
	if log.Add(r) != nil || x.Write(&got, log) != nil || !strings.HasSuffix(got.String(), "\n20300110T000000.000,,49.750,-1.500000,2.000000,1,,1.50,1\r\n") {
		t.Errorf("the export is %q", &got)
	}
	var invalid []float32
	for _, p := range Points(r, []string{"SE3"}) {
		if p.Invalid {
			invalid = append(invalid, p.Value)
		}
	}
	if !slices.Equal(invalid, []float32{-0.5, 1}) {
		t.Errorf("the invalid points have %v, and not just the power and the response", invalid)
	}
}

func TestOnlyTheProductThatIsSoldHasFigures(t *testing.T) {
	points := Points(reading(0, "nordic-ffr", true), []string{"SE4", "SE3"})
	unheard := slices.ContainsFunc(points, func(p iec104.Point) bool { return p.Invalid != (p.Address/1000 == 1) })
	points = slices.DeleteFunc(points, func(p iec104.Point) bool { return p.Value == 0 })
	want := []iec104.Point{
		{Address: 2051, Value: -0.5},
		{Address: 2052, Value: -1.5},
		{Address: 2053, Value: 1},
		{Address: 2054, Value: 2},
		{Address: 2056, Value: 1.5},
		{Address: 1, Value: 49.75},
	}
	if unheard || !slices.Equal(points, want) {
		t.Errorf("got %v", points)
	}
}

func TestAContinuousProductHasPointsOfItsOwn(t *testing.T) {
	r := reading(0, "nordic-ffr", true)
	r.Regions[0].Continuous = &api.ContinuousTelemetry{Product: plan.FCRN, Sold: 2_000_000, Held: 1_500_000, Activated: new(unit.Watts(-500_000))}
	own := func() []iec104.Point {
		return slices.DeleteFunc(Points(r, []string{"SE3"}), func(p iec104.Point) bool { return p.Address < 1500 })
	}
	want := []iec104.Point{{Address: 1513, Value: -0.5}, {Address: 1514, Value: 1.5}, {Address: 1515, Value: 2}, {Address: 1523}, {Address: 1524}, {Address: 1525}}
	if got := own(); !slices.Equal(got, want) {
		t.Errorf("the points are %+v", got)
	}
	if r.Regions[0].Continuous.Activated = nil; !own()[0].Invalid || own()[1].Invalid {
		t.Errorf("with no frequency the points are %+v", own())
	}
}
