package settlement

import (
	"slices"
	"testing"
	"time"

	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Frequency falls at once, at some moment between two samples that are a second apart.
func TestAFleetIsNotPenalisedForWhatACoarseTraceCannotShow(t *testing.T) {
	trace := corners(0, 50, 20, 50, 21, 49.6, 29, 49.6, 30, 50, 50, 50).sampled(time.Second)
	e := metered(trace).Events[0]
	pay := func(crossing float64, delay time.Duration) float64 {
		report := step(1, 7, unit.Megawatt, crossing, delay)
		report.Power[1].After, report.Duration = delay+400*time.Millisecond, 11*time.Second
		series := NewSeries(e)
		series.Add([]Record{{Member: &roster.Member{}, Reports: []*checkin.Report{&report}}})
		return series.Chart(trace, standing(contract.Static, 0)).Score(e).K()
	}
	for crossing := 20.05; crossing < 21; crossing += 0.1 {
		if k := pay(crossing, 300*time.Millisecond); k != 1 {
			t.Errorf("a sound response to a crossing at %.2f s has the pay factor %.2f", crossing, k)
		}
	}
	if k := pay(21, 1200*time.Millisecond); k != 0 {
		t.Errorf("a response that is late for any crossing has the pay factor %.2f", k)
	}
}

// Frequency falls at once, just after one sample or just before the next.
func TestAFleetIsNotPenalisedForAShallowStepOrTwoSamplesASecond(t *testing.T) {
	for _, period := range []float64{0.4, 0.5, 1, 1.25} {
		for _, low := range []float64{49.79, 49.75, 49.2} {
			trace := corners(0, 49.9, 20, 49.9, 20+period, low, 30, low, 30+period, 50, 50, 50).sampled(seconds(period))
			e := metered(trace).Events[0]
			for crossing, want := range map[float64]float64{20.02: 1, 19.98 + period: 1, 21 + period: 0} {
				report := step(1, 7, unit.Megawatt, crossing, 300*time.Millisecond)
				report.Power[1].After, report.Duration = 700*time.Millisecond, 13*time.Second
				series := NewSeries(e)
				series.Add([]Record{{Member: &roster.Member{}, Reports: []*checkin.Report{&report}}})
				if k := series.Chart(trace, standing(contract.Static, 0)).Score(e).K(); k != want {
					t.Errorf("with samples %v s apart, a response at %.2f s to %v Hz has the pay factor %.2f", period, crossing, low, k)
				}
			}
		}
	}
}

// The fleet is as quick as it may be, and frequency fell just after a sample.
func TestAFleetIsNotPenalisedAsEarlyAgainstAFewSamplesASecond(t *testing.T) {
	for _, period := range []float64{0.2, 0.25} {
		trace := corners(0, 49.95, 20, 49.95, 20+period, 49.6, 30, 49.6, 30+period, 50, 50, 50).sampled(seconds(period))
		e := metered(trace).Events[0]
		for crossing, want := range map[float64]float64{20.01: 1, 21 + period: 0} {
			report := step(1, 7, unit.Megawatt, crossing, 260*time.Millisecond)
			report.Power[1].After, report.Duration = 500*time.Millisecond, 13*time.Second
			series := NewSeries(e)
			series.Add([]Record{{Member: &roster.Member{}, Reports: []*checkin.Report{&report}}})
			if k := series.Chart(trace, standing(contract.Static, 0)).Score(e).K(); k != want {
				t.Errorf("with samples %v s apart, a response at %.2f s has the pay factor %.2f", period, crossing, k)
			}
		}
	}
}

func TestTheScoreFollowsAContractThatChangesInTheEvent(t *testing.T) {
	const mw = unit.Megawatt
	for name, c := range map[string]struct {
		first, then unit.Watts // sold, before and from 2 s after the crossing
		gave, later unit.Watts // before and from 3 s after it
		k           float64
	}{
		"it grows, and the fleet follows":   {mw, 2 * mw, mw, 2 * mw, 1},
		"it grows, and the fleet does not":  {mw, 2 * mw, mw, mw, 0},
		"it grows, and the fleet passes it": {mw, 2 * mw, mw, 3 * mw, 0},
		"it grows after a shortfall":        {mw, 10 * mw, mw.Percent(90), 10 * mw, 0},
		"it shrinks, and the fleet follows": {2 * mw, mw, 2 * mw, mw, 1},
		"it shrinks, and responses run on":  {2 * mw, mw, 2 * mw, 2 * mw, 1},
		"it shrinks, and the fleet stops":   {2 * mw, mw, 2 * mw, 0, 0},
		"it begins, and the fleet does not": {0, mw, 0, 0, 0},
	} {
		chart := NewSeries(theDip).Chart(dip.sampled(Tick), sale(contract.Static, 0, c.first, 0, 0),
			sale(contract.Static, 0, c.then, theDip.Crossing.Add(2*time.Second), theDip.Crossing.Add(4*time.Second)))
		for i := range chart.Response {
			switch since := chart.Time(i).Sub(theDip.Crossing); {
			case since > 3*time.Second:
				chart.Response[i] = c.later
			case since > 500*time.Millisecond:
				chart.Response[i] = c.gave
			}
		}
		if k := chart.Score(theDip).K(); k != c.k {
			t.Errorf("%s: K is %.2f, want %.0f", name, k, c.k)
		}
	}
}

// Frequency is back above the trigger at 23.9 s, and passes the release at 36.2 s. A plan that is taken between them waits.
func TestAStaticShareThatIsAddedAboveTheTriggerIsNotOwed(t *testing.T) {
	const mw = unit.Megawatt
	plateau := corners(0, 50, 20, 50, 22, 49.6, 23, 49.6, 24, 49.83, 36, 49.83, 38, 50, 50, 50)
	twice := corners(0, 50, 20, 50, 22, 49.6, 23, 49.6, 24, 49.83, 30, 49.83, 31, 49.6, 36, 49.6, 38, 50, 50, 50)
	for name, c := range map[string]struct {
		trace      Trace
		from       float64
		then, gave unit.Watts // sold from then, and given from 25 s; a megawatt before
		owed       unit.Watts // at 35 s
		k          float64
	}{
		"it grows":                        {plateau, 25, 2 * mw, mw, mw, 1},
		"it grows, and the fleet stops":   {plateau, 25, 2 * mw, 0, mw, 0},
		"it grows as frequency rises":     {plateau, 23, 2 * mw, mw, 2 * mw, 1},
		"it grows, and frequency falls":   {twice, 25, 2 * mw, mw, 2 * mw, 0},
		"it shrinks, and the fleet stops": {plateau, 25, mw / 2, 0, mw / 2, 0},
	} {
		event := metered(c.trace).Events[0]
		chart := NewSeries(event).Chart(c.trace.sampled(Tick), standing(contract.Static, 0), sale(contract.Static, 0, c.then, at(c.from), at(c.from+2)))
		for i := range chart.Response {
			switch now := chart.Time(i); {
			case now > at(25):
				chart.Response[i] = c.gave
			case now > at(21.5):
				chart.Response[i] = mw
			}
		}
		if k, owed := chart.Score(event).K(), chart.Owed[at(35).Sub(chart.From)/Tick]; k != c.k || owed != c.owed {
			t.Errorf("%s: K is %.2f and %d W are owed, want %.0f and %d", name, k, owed, c.k, c.owed)
		}
	}
}

func TestAResponseIsOwedForTheSustainTimeAndNoLonger(t *testing.T) {
	const mw, sustain = unit.Megawatt, 10 * time.Second // frequency crosses the trigger at 21 s
	long := corners(0, 50, 20, 50, 22, 49.6, 44, 49.6, 46, 50, 60, 50)
	twice := corners(0, 50, 20, 50, 22, 49.6, 34, 49.6, 35, 49.9, 38, 49.9, 39, 49.6, 44, 49.6, 46, 50, 60, 50)
	for name, c := range map[string]struct {
		trace    Trace
		stops, k float64
	}{
		"the fleet stops after it":          {long, 32, 1},
		"the fleet goes on":                 {long, 60, 1},
		"the fleet stops before it":         {long, 30, 0},
		"a second activation is not served": {twice, 32, 0},
	} {
		event := metered(c.trace).Events[0]
		chart := NewSeries(event).Chart(c.trace.sampled(Tick), standing(contract.Static, sustain))
		for i := range chart.Response {
			if now := chart.Time(i); now > at(21.5) && now < at(c.stops) {
				chart.Response[i] = mw
			}
		}
		if k := chart.Score(event).K(); k != c.k {
			t.Errorf("%s: K is %.2f, want %.0f", name, k, c.k)
		}
	}
}

// payFactor scores a fleet against the only event of a meter.
func payFactor(t *testing.T, m *Meter, product contract.Product, sustain time.Duration, gives func(unit.UTC) unit.Watts) float64 {
	t.Helper()
	if len(m.Events) != 1 {
		t.Fatalf("the meter has %d events, want one", len(m.Events))
	}
	e := m.Events[0]
	return scored(m, e, product, sustain, gives).Score.K()
}

// scored makes a revision as the settler does, of a fleet that has sold a megawatt.
func scored(m *Meter, e Event, product contract.Product, sustain time.Duration, gives func(unit.UTC) unit.Watts) *Revision {
	r := &Revision{
		Event: e, Terms: asOne(standing(product, sustain)),
		Unmeasured: m.Trace.Unmeasured(e), Since: m.Spell(e).Since, Prelude: m.Prelude(e), Around: m.Surroundings(e.Shown()),
	}
	chart := r.Chart(NewSeries(r.Event), m.Trace.Around(e.Shown()))
	for i := range chart.Response {
		chart.Response[i] = gives(chart.Time(i))
	}
	chart.draw()
	r.Score, r.Unscored = chart.Score(e), chart.Unscored
	return r
}

// aMegawatt is a fleet that gives its whole share between two times.
func aMegawatt(from, to float64) func(unit.UTC) unit.Watts {
	return func(now unit.UTC) unit.Watts {
		if now < at(from) || now > at(to) {
			return 0
		}
		return unit.Megawatt
	}
}

func (tr Trace) silenced(from, to float64) Trace {
	return slices.DeleteFunc(slices.Clone(tr), func(s Sample) bool { return at(from) < s.At && s.At < at(to) })
}

// lateDip rests between the release and the trigger, and crosses the trigger at 27.07 s.
var lateDip = corners(0, 50, 10, 50, 11, 49.83, 27, 49.83, 27.5, 49.6, 40, 49.6, 41, 50, 60, 50).sampled(Tick)

func TestASilenceInsideAnEventIsNotScored(t *testing.T) {
	fleet := aMegawatt(27.4, 42)
	if k := payFactor(t, metered(lateDip), contract.Static, 0, fleet); k != 1 {
		t.Fatalf("with the whole trace, K is %.2f", k)
	}
	if k := payFactor(t, metered(lateDip.silenced(20, 28)), contract.Static, 0, fleet); k != 1 {
		t.Errorf("the silence costs a sound fleet its pay: K is %.2f", k)
	}
}

func TestASpikeInARecordingMakesNothingOwed(t *testing.T) {
	fleet := aMegawatt(27.4, 42)
	if k := payFactor(t, metered(lateDip), contract.Static, 0, fleet); k != 1 {
		t.Fatalf("without the spike, K is %.2f", k)
	}
	m := metered(lateDip.spiked(18, 1, 49.7))
	k := payFactor(t, m, contract.Static, 0, fleet)
	if crossing := m.Events[0].Crossing; crossing < at(27) {
		t.Fatalf("the sample was not taken for a wild one: the crossing is at %v", crossing.Sub(zero))
	}
	if k != 1 {
		t.Errorf("the spike costs a sound fleet its pay: K is %.2f", k)
	}
}

// Frequency crosses the trigger at 20.25 s, and the fleet stops just after its sustain time.
func TestTheSustainTimeRunsFromACrossingThatTheMeterMissed(t *testing.T) {
	const sustain = 30 * time.Second
	trace, fleet := corners(0, 50, 20, 50, 20.5, 49.6, 80, 49.6, 81, 50, 100, 50).sampled(Tick), aMegawatt(20.6, 51)
	if k := payFactor(t, metered(trace), contract.Static, sustain, fleet); k != 1 {
		t.Fatalf("with the whole trace, K is %.2f", k)
	}
	if k := payFactor(t, metered(trace.silenced(19, 39)), contract.Static, sustain, fleet); k != 1 {
		t.Errorf("power is owed after the sustain time: K is %.2f", k)
	}
}

func TestADipLateInALongStayKeepsItsScore(t *testing.T) {
	trace := corners(0, 50, 10, 50, 11, 49.83, 1903, 49.83, 1905, 49.55, 1913, 49.75, 1917, 49.55, 1928, 49.83, 1930, 50, 2000, 50).sampled(Tick)
	droop := plan.Curve{Watts: unit.Megawatt, Shape: plan.Line}
	fleet := func(now unit.UTC) unit.Watts { return droop.At(trace.At(now.Add(-350 * time.Millisecond))) }
	m := metered(trace)
	if k := payFactor(t, m, contract.Droop, 0, fleet); k != 1 {
		t.Fatalf("at once, K is %.2f", k)
	}
	m.Add(corners(2000, 50, 2800, 50).sampled(Tick))
	if r := scored(m, m.Events[0], contract.Droop, 0, fleet); r.Score.K() != 1 || !r.Scored() {
		t.Errorf("K is %.2f once the trace is old, and %d times are not scored", r.Score.K(), len(r.Unscored))
	}
}

func TestADipHoursIntoAStayIsScored(t *testing.T) {
	for _, hours := range []float64{5, 7} {
		s := hours * 3600
		m := metered(corners(0, 50, 10, 50, 12, 49.84, s, 49.84, s+2, 49.6, s+27, 49.6, s+30, 50, s+60, 50).sampled(time.Second))
		if k := payFactor(t, m, contract.Static, 15*time.Minute, func(unit.UTC) unit.Watts { return 0 }); k != 0 {
			t.Fatalf("%v hours into a stay, a fleet that gives nothing has a K of %.2f", hours, k)
		}
	}
}
