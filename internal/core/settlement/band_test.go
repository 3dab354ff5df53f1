package settlement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Frequency falls by 4 mHz a second, so sensors that are 4 mHz out cross a second before the meter does, at 35 s.
func TestASoundFleetIsPaidForASlowFall(t *testing.T) {
	m := metered(corners(0, 50, 10, 49.9, 40, 49.78, 50, 49.78, 51, 50, 70, 50).sampled(Tick))
	if k := payFactor(t, m, contract.Static, 0, aMegawatt(34, 52)); k != 1 {
		t.Errorf("the pay factor is %.2f", k)
	}
}

// The south's timed product keeps the event open. Frequency passes the release at 40 s, by 3 mHz a second, and the
// north's sensors are 6 mHz out, so they release 2 s after the meter would.
func TestAStaticRegionIsPaidAlikeBesideATimedProduct(t *testing.T) {
	sold := contract.Contract{
		Shares:   map[string]unit.Watts{"north": unit.Megawatt, "south": unit.Megawatt},
		Products: map[string]contract.Product{"south": contract.NordicFFR},
	}
	m := &Meter{Watches: Watches{WatchOf(0, sold, 0)}}
	m.Add(corners(0, 50, 20, 50, 20.5, 49.6, 29, 49.6, 30, 49.82, 90, 50, 150, 50).sampled(Tick))
	e := m.Events[0]
	r := Revision{Event: e, Terms: termsUnder(sold), Around: m.Surroundings(e.Shown())}
	chart := r.Chart(NewSeries(e), m.Trace.Around(e.Shown()))
	north, gives := chart.parts[0], aMegawatt(20.6, 42+plan.ReleaseDwell.Seconds())
	for i := range north.Response {
		north.Response[i] = gives(north.Time(i))
	}
	if k := r.ScoreParts(chart)[0].Score.K(); k != 1 {
		t.Errorf("the north's pay factor is %.2f", k)
	}
	var file strings.Builder
	if err := chart.WriteCSV(&file, plan.Low); err != nil || strings.Contains(file.String(), ",0,") {
		t.Errorf("the series says that the fleet was not available (%v)", err)
	}
}

// A payCase is a fleet that has sold a megawatt, and its pay factor in the last event of a trace.
type payCase struct {
	// gives lists seconds, each with the percent of the share that is given from then on.
	gives []float64
	k     float64
}

// checkPay scores each case under some steps. The product beside decides how long events last.
func checkPay(t *testing.T, steps []sales.Step, beside contract.Product, trace Trace, cases map[string]payCase) {
	t.Helper()
	r, product := Revision{Terms: asOne(steps...)}, steps[0].Duties[0].Product
	sold := contract.Contract{Terms: contract.Terms{Product: beside}, Shares: map[string]unit.Watts{"south": 1}}
	m := &Meter{Watches: Watches{WatchOf(max(product.Rules.Band(), plan.UsualBand), sold, 0)}}
	m.Add(trace.sampled(Tick))
	e := m.Events[len(m.Events)-1]
	r.Event, r.Since, r.Around = e, m.Spell(e).Since, m.Surroundings(e.Shown())
	r.Prelude = m.Prelude(e)
	chart := r.Chart(NewSeries(e), m.Trace.Around(e.Shown()))
	for name, c := range cases {
		for i := range chart.Response {
			chart.Response[i] = 0
			for j := 0; j < len(c.gives) && at(c.gives[j]) <= chart.Time(i); j += 2 {
				chart.Response[i] = unit.Megawatt.Percent(int(c.gives[j+1]))
			}
		}
		chart.draw()
		if k := chart.Score(e).K(); k != c.k || len(chart.Unscored) > 0 {
			t.Errorf("%v, %s: the pay factor is %.2f, want %.0f; %v is unscored", product, name, k, c.k, chart.Unscored)
		}
	}
}

const usualSustain = 15 * time.Minute

func selling(p contract.Product) []sales.Step { return []sales.Step{standing(p, usualSustain)} }

// Frequency falls by 4 mHz a second, and crosses at 35 s.
func TestAStepIsOwedWithinASensorsAccuracyOfItsTrigger(t *testing.T) {
	checkPay(t, selling(contract.Static), contract.Static, corners(0, 50, 10, 49.9, 45, 49.76, 50, 49.76, 51, 50, 70, 50), map[string]payCase{
		"8 mHz early":  {[]float64{33, 100}, 1},
		"8 mHz late":   {[]float64{37.4, 100}, 1},
		"14 mHz early": {[]float64{31.5, 100}, 0},
		"14 mHz late":  {[]float64{38.9, 100}, 0},
		"short":        {[]float64{35, 92}, 0},
		"over":         {[]float64{35, 108}, 0},
	})
}

func TestASensorsAccuracyDoesNotWidenALinesTolerance(t *testing.T) {
	checkPay(t, selling(contract.Droop), contract.Droop, corners(0, 50, 10, 50, 10.5, 49.65, 50, 49.65, 50.3, 50, 70, 50), map[string]payCase{
		"on the line": {[]float64{10.5, 50}, 1},
		"short":       {[]float64{10.5, 43}, 0},
		"over":        {[]float64{10.5, 57}, 0},
	})
}

// The dip stops 4 mHz short of the trigger at 11 s, and passes it at 30.5 s.
func TestATimedResponseMayRunFromANearMissOrFromTheCrossing(t *testing.T) {
	trace := corners(0, 50, 10, 50, 11, 49.704, 13, 49.704, 14, 49.78, 30, 49.78, 31, 49.62, 33, 49.62, 34, 50, 150, 50)
	checkPay(t, selling(contract.NordicFFR), contract.NordicFFR, trace, map[string]payCase{
		"from the near miss": {[]float64{11.3, 100, 41.3, 0}, 1},
		"from the crossing":  {[]float64{30.9, 100, 61, 0}, 1},
		"half from each":     {[]float64{11.3, 50, 30.9, 100, 41.3, 50, 61, 0}, 1},
		"too briefly":        {[]float64{11.3, 100, 38, 0}, 0},
		"late":               {[]float64{32, 100}, 0},
	})
}

// The first event stops 4 mHz short of the trigger from 11 s to 13 s.
func TestATimedResponseMayRunFromAnEarlierEventsNearMiss(t *testing.T) {
	then := func(s, hz float64) Trace {
		return corners(0, 50, 10, 50, 11, 49.704, 13, 49.704, 14, 50, s, 50, s+1, hz, s+3, hz, s+4, 50, 2500, 50)
	}
	p := contract.NordicFFR
	checkPay(t, selling(p), p, then(30, 49.6), map[string]payCase{
		"half from each": {[]float64{11.3, 50, 31.2, 100, 41.3, 50, 61.3, 0}, 1},
		"too briefly":    {[]float64{11.3, 100, 38, 0}, 0},
	})
	checkPay(t, selling(p), p, then(50, 49.6), map[string]payCase{"the first had ended": {[]float64{51.2, 100, 65, 0}, 0}})
	p = contract.GBStaticFFR
	checkPay(t, selling(p), p, then(600, 49.78), map[string]payCase{"it runs on": {[]float64{11.3, 60}, 1}})
	checkPay(t, selling(p), p, then(1860, 49.78), map[string]payCase{"it is coming back": {[]float64{11.3, 60}, 1}})
	checkPay(t, selling(p), p, then(1900, 49.78), map[string]payCase{"for too long": {[]float64{11.3, 60}, 0}})
}

// Frequency passes the release at 20.7 s, and a timed product keeps the event open.
func TestTheWayBackAfterAProductsOwnReleaseIsNoError(t *testing.T) {
	for _, p := range []contract.Product{contract.Static, contract.Droop} {
		checkPay(t, selling(p), contract.GBStaticFFR, corners(0, 50, 10, 50, 10.5, 49.4, 20.4, 49.4, 20.8, 50, 1900, 50), map[string]payCase{
			"in a ramp": {[]float64{10.5, 100, 40, 50, 66, 0}, 1},
			"too late":  {[]float64{10.5, 100, 100, 0}, 0},
			"over":      {[]float64{10.5, 100, 30, 110, 40, 0}, 0},
			"unasked":   {[]float64{10.5, 100, 40, 0, 500, 20, 510, 0}, 0},
		})
	}
}

// Frequency crosses at 100.25 s.
func TestPlansOfAFormerSaleCountUntilTheirLeaseEnds(t *testing.T) {
	trace := corners(0, 50, 100, 50, 100.5, 49.6, 150, 49.6, 151, 50, 300, 50)
	after := func(p contract.Product, percent int, until float64) []sales.Step {
		return []sales.Step{sale(p, usualSustain, unit.Megawatt.Percent(percent), 0, 0), sale(contract.Static, usualSustain, unit.Megawatt, at(50), at(until))}
	}
	checkPay(t, after(contract.Static, 150, 120), contract.Static, trace, map[string]payCase{
		"between the two": {[]float64{100.6, 130}, 1},
		"over both":       {[]float64{100.6, 161}, 0},
		"under both":      {[]float64{100.6, 90}, 0},
		"late":            {[]float64{101.6, 130}, 0},
	})
	checkPay(t, after(contract.Static, 150, 99), contract.Static, trace, map[string]payCase{"after the lease": {[]float64{100.6, 130}, 0}})
	checkPay(t, after(contract.Static, 50, 120), contract.Static, trace, map[string]payCase{
		"it grows within the lease": {[]float64{100.6, 60, 119, 100}, 1},
		"it never does":             {[]float64{100.6, 60}, 0},
	})
	checkPay(t, after(contract.Droop, 100, 200), contract.Static, trace, map[string]payCase{
		"still on the line": {[]float64{100.6, 67}, 1},
		"under it":          {[]float64{100.6, 55}, 0},
	})
	twice := corners(0, 50, 60, 50, 61, 49.6, 80, 49.6, 81, 50, 100, 50, 100.5, 49.6, 170, 49.6, 171, 50, 300, 50)
	checkPay(t, after(contract.Static, 150, 70), contract.Static, twice, map[string]payCase{
		"its load is coming back": {[]float64{100.3, 130, 125, 100}, 1},
		"its load stays off":      {[]float64{100.3, 130}, 0},
	})
}

// Frequency crosses at 100.25 s. Three megawatts of droop ask for just one at 49.7 Hz, and their plans last until 120 s.
func TestForALeaseAfterAChangeTheToleranceIsTheLargerSales(t *testing.T) {
	trace := corners(0, 50, 100, 50, 100.5, 49.7, 150, 49.7, 151, 50, 300, 50)
	for _, from := range []float64{95, 100.4} {
		steps := []sales.Step{sale(contract.Droop, usualSustain, 3*unit.Megawatt, 0, 0), sale(contract.Static, usualSustain, unit.Megawatt, at(from), at(120))}
		checkPay(t, steps, contract.Static, trace, map[string]payCase{
			"a little under, for the lease": {[]float64{100.6, 92, 119, 100}, 1},
			"and after it":                  {[]float64{100.6, 92}, 0},
			"far under":                     {[]float64{100.6, 78, 119, 100}, 0},
			"old responses a little over":   {[]float64{100.6, 108}, 1},
			"far over":                      {[]float64{100.6, 122}, 0},
		})
	}
}

// Frequency crosses at 100.25 s, under plans for 15 minutes.
func TestNoLaterSaleShortensAResponseThatHasBegun(t *testing.T) {
	trace := corners(0, 50, 100, 50, 100.5, 49.6, 250, 49.6, 251, 50, 400, 50)
	short := func(p contract.Product, percent int) sales.Step {
		return sale(p, 30*time.Second, unit.Megawatt.Percent(percent), at(110), at(230))
	}
	for _, later := range [][]sales.Step{
		{short(contract.Static, 100)},
		{short(contract.Static, 100), sale(contract.Static, usualSustain, unit.Megawatt, at(112), at(232))},
		{short(contract.Static, 200)},
		{short(contract.NordicFFR, 100)},
	} {
		checkPay(t, append(selling(contract.Static), later...), contract.Static, trace, map[string]payCase{
			"it runs on":            {[]float64{100.6, 100}, 1},
			"most homes lose power": {[]float64{100.6, 100, 140, 36, 150, 100}, 0},
			"it stops":              {[]float64{100.6, 100, 240, 0}, 0},
		})
	}
	checkPay(t, append(selling(contract.Static), short(contract.Static, 50)), contract.Static, trace, map[string]payCase{
		"the watts are lowered": {[]float64{100.6, 100, 140, 50}, 1},
		"under those":           {[]float64{100.6, 100, 140, 36}, 0},
	})
}

// Frequency crosses at 100.25 s, and again at 300.25 s if a timed product keeps the event open.
func TestAnActivationIsOwedForTheSustainTimeOfItsPlans(t *testing.T) {
	changed := func(from, to time.Duration, due, until float64) []sales.Step {
		return []sales.Step{standing(contract.Static, from), sale(contract.Static, to, unit.Megawatt, at(due), at(until))}
	}
	const short, long = 30 * time.Second, 15 * time.Minute
	once := corners(0, 50, 100, 50, 100.5, 49.6, 250, 49.6, 251, 50, 400, 50)
	checkPay(t, changed(short, long, 90, 150), contract.Static, once, map[string]payCase{
		"the shorter":  {[]float64{100.6, 100, 131, 0}, 1},
		"some of each": {[]float64{100.6, 100, 131, 40}, 1},
		"the longer":   {[]float64{100.6, 100}, 1},
		"neither":      {[]float64{100.6, 100, 125, 0}, 0},
	})
	checkPay(t, changed(short, long, 30, 90), contract.Static, once, map[string]payCase{"after the lease": {[]float64{100.6, 100, 131, 0}, 0}})
	twice := corners(0, 50, 100, 50, 100.5, 49.6, 150, 49.6, 151, 50, 300, 50, 300.5, 49.6, 400, 49.6, 401, 50, 2400, 50)
	checkPay(t, changed(long, short, 200, 260), contract.GBStaticFFR, twice, map[string]payCase{
		"shorter for the second dip": {[]float64{100.6, 100, 152, 0, 300.6, 100, 331, 0}, 1},
		"for the first too":          {[]float64{100.6, 100, 131, 0, 300.6, 100, 331, 0}, 0},
	})
	checkPay(t, changed(short, long, 120, 180), contract.GBStaticFFR, twice, map[string]payCase{
		"longer for the second dip": {[]float64{100.6, 100, 131, 0, 300.6, 100, 402, 0}, 1},
		"for neither":               {[]float64{100.6, 100, 131, 0, 300.6, 100, 331, 0}, 0},
	})
}

func TestAProductThatBeginsInAnEventHasItsOwnTerms(t *testing.T) {
	r := append(selling(contract.Static), sale(contract.NordicFFR, 0, unit.Megawatt, at(200), at(260)))
	trace := corners(0, 50, 10, 50, 10.5, 49.6, 20, 49.6, 21, 50, 400, 50, 400.5, 49.6, 500, 49.6, 501, 50, 2400, 50)
	checkPay(t, r, contract.GBStaticFFR, trace, map[string]payCase{
		"its tolerance and its endurance": {[]float64{10.6, 100, 22, 0, 400.7, 115, 431, 0}, 1},
		"that tolerance too soon":         {[]float64{10.6, 115, 22, 0, 400.7, 100, 431, 0}, 0},
		"too briefly":                     {[]float64{10.6, 100, 22, 0, 400.7, 100, 425, 0}, 0},
	})
}

// A deep dip is released at 22 s, and a shallow one at 52 s. Load may then stay off until 127 s.
func TestEachReleaseBeginsTheWayBackAgain(t *testing.T) {
	dips := func(second, hz float64) Trace {
		return corners(0, 50, 10, 50, 11, 49.5, 20, 49.5, 21, 50, second, 50, second+1, hz, second+10, hz, second+11, 50,
			second+65, 50, second+66, 49.88, second+110, 49.88, second+111, 50, 2000, 50)
	}
	p := contract.StaticFCRDUp
	for _, hz := range []float64{49.88, 49.904} {
		checkPay(t, selling(p), p, dips(40, hz), map[string]payCase{
			"in time":  {[]float64{0, 40, 126, 5}, 1},
			"too late": {[]float64{0, 40, 130, 5}, 0},
		})
	}
	checkPay(t, selling(p), p, dips(40, 49.915), map[string]payCase{"no sound sensor saw a second dip": {[]float64{0, 40, 126, 5}, 0}})
	checkPay(t, selling(p), p, dips(90, 49.88), map[string]payCase{"it was due back before the second release": {[]float64{0, 40, 176, 5}, 0}})

	oneEvent := corners(0, 50, 10, 50, 10.5, 49.4, 20.4, 49.4, 20.8, 50, 60, 50, 61, 49.79, 65, 49.79, 66, 50, 1900, 50)
	checkPay(t, selling(p), contract.GBStaticFFR, oneEvent, map[string]payCase{
		"in time, in one event":  {[]float64{10.5, 100, 22, 60, 141, 0}, 1},
		"too late, in one event": {[]float64{10.5, 100, 22, 60, 145, 0}, 0},
	})
}

// The first dip's response is over by 43 s, and the second dip crosses the trigger at 50.75 s.
func TestATimedResponseIsOwedOnceAnEarlierEventsHasEnded(t *testing.T) {
	p := contract.NordicFFR
	for _, first := range []Trace{
		corners(11, 49.6, 12, 49.6, 13, 49.78, 35, 49.78, 36, 50, 50, 50),       // it recovers slowly
		corners(11, 49.704, 13, 49.704, 14, 50, 40, 50, 41, 49.84, 50.4, 49.84), // the second event begins before that end
	} {
		trace := slices.Concat(corners(0, 50, 10, 50), first, corners(51, 49.6, 53, 49.6, 54, 50, 200, 50))
		checkPay(t, selling(p), p, trace, map[string]payCase{
			"in full": {[]float64{51.2, 100, 82, 0}, 1},
			"short":   {[]float64{51.2, 50, 82, 0}, 0},
			"late":    {[]float64{60, 100, 91, 0}, 0},
		})
	}
}
